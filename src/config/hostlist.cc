#include "config/hostlist.h"

#include <algorithm>
#include <cctype>
#include <optional>
#include <set>
#include <unordered_map>

#include "base/parse_number.h"
#include "torus/shape.h"

namespace toruscast {
namespace {

using Names = std::vector<std::string>;

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kMaxNameBytes = 253;

std::optional<uint32_t> to_number(std::string_view digits) {
  uint32_t number = 0;
  return parse_number(digits, number) ? std::optional(number) : std::nullopt;
}

bool is_name_character(unsigned char c) {
  return std::isalnum(c) || c == '-' || c == '.' || c == '_';
}

// At the commas that are not inside brackets.
std::vector<std::string_view> split(std::string_view list) {
  std::vector<std::string_view> items;
  bool inside = false;
  size_t begin = 0;
  for (size_t i = 0; i <= list.size(); ++i) {
    if (i == list.size() || (list[i] == ',' && !inside)) {
      items.push_back(list.substr(begin, i - begin));
      begin = i + 1;
    } else if (list[i] == '[' || list[i] == ']') {
      inside = list[i] == '[';
    }
  }
  return items;
}

// "01-03,7". The first number of a range gives its width.
Result<Names> expand_ranges(std::string_view ranges) {
  Names numbers;
  for (const std::string_view range : split(ranges)) {
    const std::string_view head = range.substr(0, range.find('-'));
    const auto first = to_number(head);
    const auto last = head == range ? first : to_number(range.substr(head.size() + 1));
    if (!first || !last || *last < *first || head.size() > 10) {
      return fail("\"{}\" is not a range; write one as 4-9", range);
    }
    if (numbers.size() + (*last - *first) >= kMaxNodes) return fail("it names too many hosts");
    for (uint64_t n = *first; n <= *last; ++n) {
      numbers.push_back(fmt::format("{:0{}}", n, head.size()));
    }
  }
  return numbers;
}

Result<Names> expand_item(std::string_view item) {
  if (item.empty()) return fail("a name is empty");
  if (item.find_first_not_of("0123456789-") == item.npos) return expand_ranges(item);
  Names names{""};
  for (std::string_view rest = item; !rest.empty();) {
    Result<Names> endings = Names{std::string(rest.substr(0, rest.find('[')))};
    size_t taken = endings->front().size();
    if (taken == 0) {
      if (rest.find(']') == rest.npos) return fail("a bracket in \"{}\" is not closed", item);
      taken = rest.find(']') + 1;
      endings = expand_ranges(rest.substr(1, taken - 2));
      TRY(endings);
    } else if (!std::ranges::all_of(endings->front(), is_name_character)) {
      return fail("\"{}\" has a character that no host name has", item);
    }
    if (names.size() * endings->size() > kMaxNodes) return fail("it names too many hosts");
    Names longer;
    for (const std::string& name : names) {
      for (const std::string& ending : *endings) {
        if (name.size() + ending.size() > kMaxNameBytes) return fail("a name is too long");
        longer.push_back(name + ending);
      }
    }
    names = std::move(longer);
    rest.remove_prefix(taken);
  }
  return names;
}

// A name around its last number. `digits` is empty if it has none.
struct Numbered {
  explicit Numbered(std::string_view name) : before(name) {
    const size_t last = name.find_last_of(kDigits);
    if (last == name.npos) return;
    const size_t first = name.find_last_not_of(kDigits, last) + 1;
    if (last - first >= 9) return;
    before = name.substr(0, first);
    digits = name.substr(first, last + 1 - first);
    after = name.substr(last + 1);
  }
  bool is_like(const Numbered& other) const {
    return !digits.empty() && !other.digits.empty() && before == other.before &&
           after == other.after;
  }
  std::string_view before, digits, after;
};

std::string fold_ranges(std::span<const Numbered> names) {
  Names ranges;
  for (size_t first = 0, last = 0; first < names.size(); first = ++last) {
    const std::string_view head = names[first].digits;
    while (last + 1 < names.size() &&
           names[last + 1].digits ==
               fmt::format("{:0{}}", *to_number(names[last].digits) + 1, head.size())) {
      ++last;
    }
    ranges.push_back(first == last ? std::string(head)
                                   : fmt::format("{}-{}", head, names[last].digits));
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

}  // namespace

Result<Names> expand_hostlist(std::string_view hostlist) {
  Names names;
  for (const std::string_view item : split(hostlist)) {
    const Result<Names> more = expand_item(item);
    TRY(more);
    if (names.size() + more->size() > kMaxNodes) return fail("it names too many hosts");
    names.insert(names.end(), more->begin(), more->end());
  }
  return names;
}

std::string fold_hostlist(const Names& names) {
  const std::vector<Numbered> parts(names.begin(), names.end());
  Names items;
  for (size_t first = 0, end = 1; first < parts.size(); first = end++) {
    const Numbered& name = parts[first];
    while (end < parts.size() && parts[end].is_like(name)) ++end;
    const bool plain = end == first + 1 && name.digits != names[first];
    items.push_back(plain ? names[first]
                          : fmt::format("{}[{}]{}", name.before, fold_ranges({&name, end - first}),
                                        name.after));
  }
  return fmt::format("{}", fmt::join(items, ","));
}

Result<Hosts> Hosts::parse(std::string_view hostlist, uint32_t nodes) {
  Hosts hosts;
  hosts.nodes_ = nodes;
  if (hostlist.empty()) return hosts;
  Result<Names> names = expand_hostlist(hostlist);
  TRY(names);
  if (names->size() != nodes) {
    return fail("it names {} hosts, and the shape has {} nodes", names->size(), nodes);
  }
  std::set<std::string_view> seen;
  for (const std::string& name : *names) {
    if (to_number(name)) return fail("the name {} would be taken for a node id", name);
    if (!seen.insert(name).second) return fail("it names {} twice", name);
  }
  hosts.names_ = std::move(*names);
  return hosts;
}

Result<std::vector<NodeId>> Hosts::resolve(std::string_view hostlist) const {
  const Result<Names> names = expand_hostlist(hostlist);
  if (!names) return fail("cannot read the hostlist: {}", names.error());
  std::unordered_map<std::string_view, uint32_t> ids;
  for (uint32_t id = 0; id < names_.size(); ++id) ids[names_[id]] = id;

  std::set<NodeId> nodes;
  for (const std::string& name : *names) {
    const std::optional<uint32_t> id = ids.contains(name) ? ids[name] : to_number(name);
    if (!id || *id >= nodes_) {
      return fail("{} is not in this cluster; use ids from 0 to {}, {}", name, nodes_ - 1,
                  names_.empty() ? "or set `hosts` in the config" : "or names from its `hosts`");
    }
    nodes.emplace(*id);
  }
  return std::vector(nodes.begin(), nodes.end());
}

std::string Hosts::name(NodeId node) const {
  return names_.empty() ? std::to_string(node.value) : names_.at(node.value);
}

std::string Hosts::fold(const std::vector<NodeId>& nodes) const {
  Names names;
  for (const NodeId node : nodes) names.push_back(name(node));
  return fold_hostlist(names);
}

}  // namespace toruscast
