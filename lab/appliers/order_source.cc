#include "lab/appliers/order_source.h"

#include "lab/appliers/apply_audit.h"
#include "wire/targets.h"

namespace toruscast::lab {

void OrderSource::publish_any() {
  const Source source = random_.pick(world_.sources());
  if (random_.one_in(4)) {
    const std::string key = fmt::format("table-{}-{}", source, random_.below(2));
    return publish(source, {.topic = kValueTopic, .key = key, .data = next_data()});
  }
  // A client that has lost its answer tries again, perhaps on the other controller.
  if (last_with_id_ && random_.one_in(6)) return publish(source, *last_with_id_);
  const Draft order = draft_order();
  if (!order.id.empty()) last_with_id_ = order;
  publish(source, order);
}

void OrderSource::publish_plain_order(std::optional<Source> source) {
  publish(source ? *source : random_.pick(world_.sources()),
          {.topic = kOrderTopic, .data = next_data()});
}

void OrderSource::publish_with_id(Source source) {
  last_with_id_ = {.topic = kOrderTopic, .data = next_data()};
  last_with_id_->id = std::to_string(drafts_);
  publish_again(source);
}

void OrderSource::publish_filler(Source source) {
  const std::array nobody{NodeId(source.value)};
  for (size_t bytes = 0; bytes < 320 * KiB; bytes += 16 * KiB) {
    Draft order{.topic = kOrderTopic,
                .targets = Targets::encode(world_.controller(source).settings().epoch, nobody)};
    while (order.data.size() < 16 * KiB) order.data += static_cast<char>(random_.next());
    publish(source, order);
    world_.run_for(20ms);
  }
}

void OrderSource::publish_backlog(Source source) {
  publish(source,
          {.topic = kValueTopic, .key = fmt::format("table-{}-0", source), .data = next_data()});
  for (size_t bytes = 0; bytes < 9 * MiB; bytes += kMaxDataBytes) {
    Draft order{.topic = kOrderTopic, .data = next_data()};
    order.data.resize(kMaxDataBytes);
    publish(source, order);
    world_.run_for(5ms);
  }
}

bool OrderSource::is_decided(Source source) {
  const auto [seq, nonce] = admitted_[source];
  return nonce != world_.controller(source).settings().nonce ||
         seq <= world_.ledger().last_seq(source);
}

OrderSource::Draft OrderSource::draft_order() {
  Draft order{.topic = kOrderTopic, .data = next_data()};
  if (random_.one_in(3)) order.id = std::to_string(drafts_);
  if (random_.one_in(2)) {
    std::vector<NodeId> nodes = random_.sample(appliers_, random_.between(1, appliers_.size()));
    std::ranges::sort(nodes);
    order.targets = Targets::encode(world_.machine(nodes[0]).settings().epoch, nodes);
  }
  if (random_.one_in(4)) order.after = pick_prerequisites();
  // Most keys never have an order that waits, so that their orders must keep their places.
  if (random_.one_in(2))
    order.key = fmt::format("job-{}", order.after.empty() ? random_.below(3) : 0);
  if (random_.one_in(10)) {
    const WallTime expiry = world_.clock().wall() + random_.spread(1ms, 2s);
    order.expires_unix_ms = expiry.time_since_epoch() / 1ms;
  }
  return order;
}

Bytes OrderSource::pick_prerequisites() {
  std::vector<MessageName> names;
  for (size_t left = random_.between(1, 2); left > 0; --left) {
    const Source source = random_.pick(world_.sources());
    const uint64_t last = world_.ledger().last_seq(source).value;
    const uint64_t back = random_.spread(1, 8) - 1;
    if (back < last && !is_change_of_manifest(source, Seq(last - back)))
      names.emplace_back(source, Seq(last - back));
  }
  return encode_prerequisites(names);
}

// No `apply` takes those, so an order would wait for one for ever.
bool OrderSource::is_change_of_manifest(Source source, Seq seq) const {
  EntryPtr entry = world_.ledger().last_entry(source);
  while (entry && entry->header().first_seq > seq)
    entry = world_.ledger().entry(source, entry->index() - 1);
  if (!entry || seq >= entry->header().next_seq()) return false;
  const auto place = static_cast<ptrdiff_t>(seq - entry->header().first_seq);
  return (*std::ranges::next(entry->messages().begin(), place)).topic == kManifestTopic;
}

void OrderSource::publish(Source source, const Draft& draft) {
  Machine& controller = world_.controller(source);
  if (!controller.running() || controller.is_paused()) return;
  Node& node = controller.replica().node();
  if (!node.own_source()) return;
  const auto seq = node.publish({.topic = draft.topic,
                                 .key = draft.key,
                                 .publish_id = draft.id,
                                 .expires_unix_ms = draft.expires_unix_ms,
                                 .data = as_bytes(draft.data),
                                 .targets = draft.targets,
                                 .after = draft.after});
  if (!seq) return;
  node.hurry_seal();
  if (is_decided(source) || *seq > admitted_[source].first)
    admitted_[source] = {*seq, controller.settings().nonce};
  std::string after;
  for (const auto names = decode_prerequisites(draft.after); const auto& [other, its_seq] : *names)
    after += fmt::format(" --after {}:{}", other, its_seq);
  world_.clock().trace("{}:{} is published: --topic {} --key '{}' --id '{}'{}{}", source, *seq,
                       draft.topic, draft.key, draft.id, draft.targets.empty() ? "" : " --to",
                       after);
}

std::string OrderSource::next_data() {
  std::string data = fmt::format("{} ", ++drafts_);
  for (size_t left = random_.spread(1, largest_data_); left > 0; --left)
    data += static_cast<char>(random_.next());
  return data;
}

}  // namespace toruscast::lab
