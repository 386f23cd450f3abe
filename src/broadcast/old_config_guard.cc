#include "broadcast/old_config_guard.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "broadcast/context.h"
#include "torus/trees.h"

namespace toruscast {
namespace {

// This bounds the work that a liar can cause, here and below.
constexpr Duration kSumEvery = 100ms;
constexpr size_t kItemBytes = sizeof(Source) + sizeof(NodeId);

using Item = std::pair<Source, NodeId>;

std::set<Item> decode_items(ByteSpan bytes) {
  std::set<Item> items;
  for (Reader in(bytes); !in.rest().empty();) {
    Item item;
    in(item.first, item.second);
    items.insert(item);
  }
  return items;
}

bool is_by_a_tree(const Settings& settings, Port port, NodeId root) {
  return root.value < settings.shape.nodes() && root != settings.self &&
         root != settings.shape.neighbour(settings.self, port);
}

// None if the source is unknown here. The word gets into a block that lacks any one of these.
std::vector<NodeId> roots_for(const Settings& settings, Source source) {
  const auto known = std::ranges::find(settings.controllers, source, &Controller::source);
  if (known == settings.controllers.end()) return {};
  std::vector<NodeId> roots = family_roots(settings.shape, known->node);
  for (const Controller& controller : settings.controllers) roots.push_back(controller.node);
  return roots;
}

// A liar can fill the frame, so the controllers' roots come first, and they take turns. It then
// displaces a root's first words only in its own tree of that root.
Bytes encode_items(const Settings& settings, const std::set<Source>& questions,
                   const std::set<Item>& words) {
  std::map<NodeId, size_t> turns;  // by root
  std::set<std::tuple<bool, size_t, Item>> in_order;
  for (const auto& [source, root] : words) {
    const bool is_other = std::ranges::count(settings.controllers, root, &Controller::node) == 0;
    in_order.emplace(is_other, turns[root]++, Item(source, root));
  }
  Bytes bytes;
  for (const Source source : questions) Writer{bytes}(source, UnknownSources::kAsks);
  for (const auto& [is_other, turn, word] : in_order) Writer{bytes}(word.first, word.second);
  bytes.resize(std::min(bytes.size(), OldConfigGuard::kMostItems * kItemBytes));
  return bytes;
}

}  // namespace

// An unknown source does no harm while this log has all of it, and no `get` can depend on it.
bool OldConfigGuard::shows_old_config(const Window& window) const {
  if (context_.settings.knows_of(window.source)) return false;
  Store& store = context_.store;
  if (window.next > store.next(window.source)) return true;
  const EntryPtr newest = store.newest(window.source);
  if (!newest || newest->header().last_seq() == Seq()) return false;
  // Even if it keeps no state itself, it may publish a topic that another controller keeps.
  return !newest->stamp().empty() ||
         std::ranges::any_of(context_.settings.controllers, [&](const Controller& other) {
           const EntryPtr last = store.newest(other.source);
           return last && !last->stamp().empty();
         });
}

void OldConfigGuard::note_window(Port port, const Window& window) {
  std::set<Source>& seen = links_[port.value].seen;
  if (seen.size() < kMostItems / 2 && shows_old_config(window))
    has_news_ |= seen.insert(window.source).second;
}

bool OldConfigGuard::hear(Port port, const UnknownSources& frame) {
  if (frame.items.size() % kItemBytes != 0 || frame.items.size() > kMostItems * kItemBytes)
    return false;
  links_[port.value].heard.assign(frame.items.begin(), frame.items.end());
  has_news_ = true;
  return true;
}

void OldConfigGuard::link_down(Port port) {
  Link& link = links_[port.value];
  has_news_ |= !link.seen.empty() || !link.heard.empty();
  link = {.to_tell = std::move(link.to_tell)};
}

void OldConfigGuard::step() {
  if (has_news_ && context_.has_come(next_sum_)) {
    has_news_ = false;
    next_sum_ = context_.now + kSumEvery;
    sum_up();
  }
  for (Port port : context_.ports) {
    Link& link = links_[port.value];
    if (link.told == link.to_tell || !context_.can_send(port)) continue;
    link.told = link.to_tell;
    context_.links.send(port, UnknownSources{link.told});
  }
}

void OldConfigGuard::sum_up() {
  const Settings& settings = context_.settings;
  std::array<std::set<Item>, kMaxLinks> words;  // by the port that they are to leave by
  for (Port port : context_.ports) {
    for (const auto& [source, root] : decode_items(links_[port.value].heard)) {
      if (root == UnknownSources::kAsks) {
        for (const NodeId each : roots_for(settings, source))
          words[port.value].emplace(source, each);
      }
      if (!is_by_a_tree(settings, port, root)) continue;
      const Routes routes = routes_at(settings.shape, root, settings.self);
      for (Port child : context_.ports) {
        if (routes.out[child.value] == routes.in[port.value])
          words[child.value].emplace(source, root);
      }
    }
  }
  for (Port port : context_.ports)
    links_[port.value].to_tell = encode_items(settings, links_[port.value].seen, words[port.value]);
}

std::optional<Source> OldConfigGuard::unknown_source() const {
  const Settings& settings = context_.settings;
  size_t neighbours = 0;
  std::map<Item, size_t> trees;
  for (Port port : context_.ports) {
    const Link& link = links_[port.value];
    if (!link.seen.empty() && ++neighbours > settings.fault_budget) return *link.seen.begin();
    for (const auto& [source, root] : decode_items(link.heard)) {
      if (is_by_a_tree(settings, port, root) && ++trees[{source, root}] > settings.fault_budget &&
          !settings.knows_of(source)) {
        return source;
      }
    }
  }
  return std::nullopt;
}

}  // namespace toruscast
