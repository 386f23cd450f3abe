// The reverse of expand_hostlist(). Its time is linear in the length of the names.
#include <algorithm>
#include <optional>
#include <span>

#include "base/parse_number.h"
#include "config/hostlist.h"

namespace toruscast {
namespace {

using Names = std::vector<std::string>;

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kMaxDigits = 9;  // so that each number and its successor fit 32 bits

// Names that are the same but for one number.
struct Pattern {
  // The number in `name`, or nothing if the name does not fit.
  std::optional<std::string_view> match(std::string_view name) const {
    if (name.size() <= before.size() + after.size()) return {};
    if (!name.starts_with(before) || !name.ends_with(after)) return {};
    name = name.substr(before.size(), name.size() - before.size() - after.size());
    if (name.size() > kMaxDigits || name.find_first_not_of(kDigits) != name.npos) return {};
    return name;
  }

  std::string_view before, after;
};

// A new bracket may only go to the left of one that is there, since the right one runs fastest.
std::optional<Pattern> common_pattern(std::string_view a, std::string_view b) {
  const size_t differs = std::ranges::mismatch(a, b).in1 - a.begin();
  const size_t begin = a.substr(0, differs).find_last_not_of(kDigits) + 1;
  const size_t end = std::min(a.find_first_not_of(kDigits, begin), a.size());
  const Pattern pattern{a.substr(0, begin), a.substr(end)};
  if (a.find('[') < begin || !pattern.match(a) || !pattern.match(b)) return {};
  return pattern;
}

// The first number of a range gives its width.
std::string fold_ranges(std::span<const std::string_view> numbers) {
  Names ranges;
  for (size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    const std::string_view head = numbers[first];
    uint32_t number = 0;
    parse_number(head, number);
    while (last + 1 < numbers.size() &&
           numbers[last + 1] == fmt::format("{:0{}}", ++number, head.size())) {
      ++last;
    }
    ranges.push_back(first == last ? std::string(head) : fmt::format("{}-{}", head, numbers[last]));
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

// Gives each run of items that differ in one number a bracket.
Names fold_once(const Names& items) {
  Names folded;
  for (size_t next = 0; next < items.size();) {
    const std::optional<Pattern> pattern =
        next + 1 < items.size() ? common_pattern(items[next], items[next + 1]) : std::nullopt;
    if (!pattern) {
      folded.push_back(items[next++]);
      continue;
    }
    std::vector<std::string_view> numbers;
    for (; next < items.size(); ++next) {
      const std::optional<std::string_view> number = pattern->match(items[next]);
      if (!number) break;
      numbers.push_back(*number);
    }
    folded.push_back(
        fmt::format("{}[{}]{}", pattern->before, fold_ranges(numbers), pattern->after));
  }
  return folded;
}

}  // namespace

std::string fold_hostlist(const Names& names) {
  Names items = fold_once(fold_once(names));
  for (std::string& item : items) {
    if (Pattern().match(item)) item = fmt::format("[{}]", item);
    // A name such as "2-5" would be read as a range, and "[2]-5" is not.
    const size_t hyphen = item.find('-');
    if (item.find_first_not_of("0123456789-") == item.npos &&
        Pattern().match(std::string_view(item).substr(0, hyphen)))
      item = fmt::format("[{}]{}", item.substr(0, hyphen), item.substr(hyphen));
  }
  return fmt::format("{}", fmt::join(items, ","));
}

}  // namespace toruscast
