#include "config/hostlist.h"

#include <algorithm>
#include <cctype>
#include <optional>

#include "base/parse_number.h"
#include "torus/shape.h"

namespace toruscast {
namespace {

using Names = std::vector<std::string>;

constexpr std::string_view kSpaces = " \t\r\n";
constexpr size_t kMaxNameBytes = 253;

enum class Order { kSlurm, kAscending };

std::optional<uint32_t> to_number(std::string_view digits) {
  uint32_t number = 0;
  return parse_number(digits, number) ? std::optional(number) : std::nullopt;
}

using CharacterTest = bool (*)(unsigned char);

bool is_name_character(unsigned char c) {
  return std::isalnum(c) || c == '-' || c == '.' || c == '_';
}

bool is_address_character(unsigned char c) { return is_name_character(c) || c == ':'; }

std::string_view trim(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kSpaces), text.size()));
  return text.substr(0, text.find_last_not_of(kSpaces) + 1);
}

// At the separators that are not inside brackets. White space around one belongs to it.
std::vector<std::string_view> split(std::string_view list, std::string_view separators) {
  std::vector<std::string_view> items;
  bool inside = false;
  size_t begin = 0;
  for (size_t i = 0; i <= list.size(); ++i) {
    if (i == list.size() || (!inside && separators.find(list[i]) != separators.npos)) {
      items.push_back(trim(list.substr(begin, i - begin)));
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
  for (const std::string_view range : split(ranges, ",")) {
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

// An item's texts and brackets, each as the strings that can stand in its place.
struct Piece {
  Names choices;
  bool is_bracket = false;
};

Result<std::vector<Piece>> read_pieces(std::string_view item, CharacterTest is_allowed) {
  std::vector<Piece> pieces;
  size_t names = 1;
  size_t longest = 0;
  for (std::string_view rest = item; !rest.empty();) {
    size_t taken = std::min(rest.find('['), rest.size());
    if (taken == 0) {
      if (rest.find(']') == rest.npos) return fail("a bracket in \"{}\" is not closed", item);
      taken = rest.find(']') + 1;
      Result<Names> numbers = expand_ranges(rest.substr(1, taken - 2));
      TRY(numbers);
      pieces.push_back({std::move(*numbers), true});
    } else {
      const std::string_view text = rest.substr(0, taken);
      if (const auto* odd = std::ranges::find_if_not(text, is_allowed); odd != text.end()) {
        return fail("\"{}\" has {}, which no host name has", item,
                    std::isprint(uint8_t(*odd)) ? fmt::format("the character '{}'", *odd)
                                                : "a character outside printable ASCII");
      }
      pieces.push_back({{std::string(text)}});
    }
    names *= pieces.back().choices.size();
    longest += std::ranges::max(pieces.back().choices, {}, &std::string::size).size();
    if (names > kMaxNodes) return fail("it names too many hosts");
    if (longest > kMaxNameBytes) return fail("a name is too long");
    rest.remove_prefix(taken);
  }
  return pieces;
}

// The places of the brackets among the pieces, from the one that runs fastest to the slowest.
std::vector<size_t> brackets_by_speed(const std::vector<Piece>& pieces, Order order) {
  std::vector<size_t> places;
  for (size_t place = pieces.size(); place-- > 0;) {
    if (pieces[place].is_bracket) places.push_back(place);
  }
  if (order == Order::kSlurm && !places.empty()) std::reverse(places.begin() + 1, places.end());
  return places;
}

bool looks_like_range(std::string_view item) {
  return item.find_first_not_of("0123456789-") == item.npos;
}

bool is_bare_range(std::string_view item) {
  return looks_like_range(item) && item.find('-') != item.npos;
}

// With `has_range_like_names`, an item such as "2-5" is one name, and a range needs brackets.
Result<Names> expand_item(std::string_view item, Order order, CharacterTest is_allowed,
                          bool has_range_like_names) {
  if (looks_like_range(item) && !has_range_like_names) return expand_ranges(item);
  const Result<std::vector<Piece>> pieces = read_pieces(item, is_allowed);
  TRY(pieces);
  const std::vector<size_t> brackets = brackets_by_speed(*pieces, order);
  std::vector<size_t> chosen(pieces->size());
  // Turns `chosen` on like an odometer. False once it has gone round.
  const auto advance = [&] {
    for (const size_t place : brackets) {
      if (++chosen[place] < (*pieces)[place].choices.size()) return true;
      chosen[place] = 0;
    }
    return false;
  };
  Names names;
  do {
    std::string& name = names.emplace_back();
    for (size_t place = 0; place < chosen.size(); ++place) {
      name += (*pieces)[place].choices[chosen[place]];
    }
  } while (advance());
  return names;
}

Result<Names> expand(std::string_view hostlist, Order order, CharacterTest is_allowed,
                     bool has_range_like_names = false) {
  if (trim(hostlist).empty()) return fail("it is empty");
  Names names;
  for (const std::string_view between_commas : split(hostlist, ",")) {
    // Slurm passes over this, but it is also what a script makes of a variable that is not set.
    if (between_commas.empty()) return fail("a comma has no name before or after it");
    for (const std::string_view item : split(between_commas, kSpaces)) {
      if (item.empty()) continue;
      const Result<Names> more = expand_item(item, order, is_allowed, has_range_like_names);
      TRY(more);
      if (names.size() + more->size() > kMaxNodes) return fail("it names too many hosts");
      names.insert(names.end(), more->begin(), more->end());
    }
  }
  return names;
}

}  // namespace

Result<Names> expand_hostlist(std::string_view hostlist) {
  return expand(hostlist, Order::kSlurm, is_name_character);
}

Result<Names> expand_addresses(std::string_view list) {
  return expand(list, Order::kSlurm, is_address_character);
}

std::optional<BothOrders> both_orders(std::string_view hostlist) {
  if (std::ranges::count(hostlist, '[') < 3) return {};
  const Result<Names> slurm = expand(hostlist, Order::kSlurm, is_address_character);
  const Result<Names> ascending = expand(hostlist, Order::kAscending, is_address_character);
  if (!slurm || slurm == ascending) return {};
  return BothOrders{fold_hostlist(*slurm), fold_hostlist(*ascending)};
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
  hosts.ids_.reserve(nodes);
  for (const std::string& name : *names) {
    if (to_number(name)) return fail("the name {} would be taken for a node id", name);
    if (!hosts.ids_.emplace(name, hosts.ids_.size()).second) return fail("it names {} twice", name);
  }
  hosts.names_ = std::move(*names);
  return hosts;
}

Result<std::vector<NodeId>> Hosts::resolve(std::string_view hostlist) const {
  // The first test spares most requests a look at every name.
  const bool is_ambiguous = std::ranges::any_of(split(hostlist, ", \t\r\n"), is_bare_range) &&
                            std::ranges::any_of(names_, is_bare_range);
  const Result<Names> names = expand(hostlist, Order::kSlurm, is_name_character, is_ambiguous);
  if (!names) return fail("cannot read the hostlist: {}", names.error());
  // Some options take a bare number for a count. One from `wc -l` must not become a node's id.
  if (const std::string_view bare = trim(hostlist); bare != hostlist && to_number(bare)) {
    return fail("the number {0} has white space around it; remove that, or write [{0}] for a node",
                bare);
  }
  // Beside a host's name, a number is a count of slots, as in LSF's "cn11 4", or the end of another
  // name, as in "cn02,3". The node that has that id is one which the writer never meant.
  const auto is_number = [](const std::string& name) { return to_number(name).has_value(); };
  const auto number = std::ranges::find_if(*names, is_number);
  const auto host = std::ranges::find_if(*names, [&](auto& name) { return ids_.contains(name); });
  if (number != names->end() && host != names->end()) {
    return fail(
        "the hostlist has the name {} and the bare number {}; give only whole host names, without "
        "counts of slots, or only node ids",
        *host, *number);
  }
  std::vector<NodeId> nodes;
  for (const std::string& name : *names) {
    // "07" is a slip for cn07, and the node with the id 7 may well be cn08.
    if (!names_.empty() && name.size() > 1 && name.starts_with('0') && to_number(name)) {
      return fail("{} is neither a host nor an id; write the whole name, as in {}", name,
                  names_[0]);
    }
    const auto named = ids_.find(name);
    const std::optional<uint32_t> id = named != ids_.end() ? named->second : to_number(name);
    if (!id || *id >= nodes_) {
      return fail("{} is not in this cluster; use ids from 0 to {}, {}", name, nodes_ - 1,
                  names_.empty() ? "or set `hosts` in the inventory" : "or names from its `hosts`");
    }
    nodes.emplace_back(*id);
  }
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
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
