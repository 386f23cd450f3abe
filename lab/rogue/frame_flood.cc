#include "lab/rogue/frame_flood.h"

#include <cstring>
#include <map>

#include "lab/rogue/flood_forms.h"
#include "rollcall/report.h"
#include "state/value.h"
#include "wire/codec.h"
#include "wire/stamp.h"

namespace toruscast::lab {
namespace {

// ServiceFrame is no kind of its own.
constexpr size_t kKindsOfFrame = std::variant_size_v<Frame> - 1;
static_assert(kFloodForms[kKindsOfFrame] == "large-copy",
              "each kind of frame needs a form of flood");

// Time for the links to come up again, or for the state to be delivered.
constexpr Duration kPreparation = 300ms;
constexpr Duration kStepEvery = 250us;
// A window never moves back on one connection, so a reader of history connects anew this often.
constexpr Duration kHistoryLap = 1500ms;
constexpr Duration kHistoryPerWindow = 150ms;
constexpr size_t kMessagesPerStep = 2400;
constexpr size_t kKeysToServe = 2000;
constexpr std::string_view kTopic = "routes";
constexpr std::string_view kLargeKey = "large";

Bytes crowded_entry(const Settings& settings, Source source) {
  Header header = header_after(source, nullptr, Incarnation(1));
  Bytes body;
  for (; body.size() + 64 < Entry::kMaxBodyBytes; ++header.count) {
    append_message(body, {.topic = "t"});
  }
  const EntryPtr entry = Entry::seal(header, body, settings.cluster, *settings.signer);
  Bytes bytes(entry->bytes().begin(), entry->bytes().end());
  bytes[bytes.size() - 9] ^= 1;  // in the last message's expiry
  return bytes;
}

Proofs false_proofs() {
  static constexpr uint8_t kProof[] = {0};
  Proofs proofs;
  proofs.fill(kProof);
  return proofs;
}

template <class Maker>
Maker find(const std::map<std::string_view, Maker>& makers, std::string_view form) {
  const auto found = makers.find(form);
  return found == makers.end() ? Maker() : found->second;
}

}  // namespace

FrameFlood::FrameFlood(std::string form, const Settings& settings, Store& store, Node& node,
                       Links& below, ResetLink reset_link, Time now)
    : form_(std::move(form)),
      settings_(settings),
      store_(store),
      node_(node),
      below_(below),
      reset_link_(std::move(reset_link)),
      own_(*node.own_source()),
      zeros_(kMaxDataBytes),
      crowded_entry_(crowded_entry(settings, own_)),
      begins_at_(now + kPreparation) {
  for (const FrameMaker& maker : {broadcast_frame(), consensus_frame(), state_frame()}) {
    if (maker) make_frame_ = maker;
  }
  // An acceptor takes these only on a new connection.
  if (is_any_of({"bid", "prepare", "accept", "history"})) reset_links();
  if (state_frame() || is_any_of({"stamps", "state-keys"})) publish_state();
}

bool FrameFlood::is_any_of(std::initializer_list<std::string_view> forms) const {
  return std::ranges::count(forms, form_) > 0;
}

bool FrameFlood::withholds(const Frame& frame) const {
  return (std::holds_alternative<Lead>(frame) && is_any_of({"bid", "prepare"})) ||
         (std::holds_alternative<Accept>(frame) && form_ == "accept") ||
         (std::holds_alternative<Window>(frame) && is_any_of({"window", "history"}));
}

void FrameFlood::reset_links() {
  for (Port port; port.value < settings_.shape.links(); ++port) reset_link_(port);
}

// Its fingerprint is of no table, so every node goes on asking its neighbours for rows.
Bytes FrameFlood::stamp() const {
  const Index changing(form_ == "stamps" ? steps_ : 1);
  return state::encode_stamp({{{std::string(kTopic), Index(1)}, {"other", changing}}, {1}});
}

void FrameFlood::publish_state() {
  node_.set_stamper(*this);
  Bytes large(kMaxDataBytes);
  std::ranges::generate(large, [x = 1u]() mutable { return (x = x * 1664525 + 1013904223) >> 24; });
  std::ignore = node_.publish({.topic = kTopic, .key = kLargeKey, .data = large});
  for (size_t key = 0; key < kKeysToServe; ++key) {
    std::ignore = node_.publish({.topic = kTopic, .key = std::to_string(key)});
  }
}

Time FrameFlood::step(Time now) {
  if (now < begins_at_) return begins_at_;
  ++steps_;
  if (form_ == "reconnect") {
    for (Port port; port.value < settings_.shape.links(); ++port) {
      if (below_.has_room(port)) reset_link_(port);
    }
  } else if (form_ == "history") {
    ask_for_history(now);
  } else if (!make_frame_) {
    publish();
  } else if (steps_ % 2 == 0) {  // in the other steps, the node inside finds room for its own
    for (Port port; port.value < settings_.shape.links(); ++port) {
      for (; below_.has_room(port); ++count_) below_.send(port, make_frame_(port));
    }
  }
  return now + kStepEvery;
}

void FrameFlood::publish() {
  const size_t messages = is_any_of({"stamps", "compressed"}) ? 1 : kMessagesPerStep;
  for (size_t i = 0; i < messages; ++i, ++count_) {
    const std::string key = form_ == "state-keys" ? std::to_string(count_ % kDefaultStateKeys) : "";
    const std::string id =
        form_ == "publish-ids" ? fmt::format("{}{}", kInventedIdPrefix, count_) : "";
    const ByteSpan data = form_ == "compressed" ? ByteSpan(zeros_) : ByteSpan();
    if (!node_.publish({.topic = kTopic, .key = key, .publish_id = id, .data = data})) return;
  }
}

// Votes only, so that the neighbours read whole entries and their links never fill.
void FrameFlood::ask_for_history(Time now) {
  if (now >= begins_at_ + kHistoryLap) {
    begins_at_ = now;
    return reset_links();
  }
  const uint64_t wanted = (now - begins_at_) / kHistoryPerWindow * kWindowEntries;
  for (Port port; port.value < settings_.shape.links(); ++port) {
    if (steps_ % 16 != 0 || !below_.has_room(port)) continue;
    for (const Controller& controller : settings_.controllers) {
      const uint64_t held = store_.next(controller.source).value;
      const Index next(1 + std::min(wanted, held - std::min<uint64_t>(held, kWindowEntries)));
      for (Family family; family.value < kMaxFamilies; ++family) {
        below_.send(port, Window{controller.source, next, UINT32_MAX, family, {}, true});
      }
    }
  }
}

FrameFlood::FrameMaker FrameFlood::broadcast_frame() {
  const auto number = [this] { return static_cast<uint32_t>(count_); };
  const auto next = [this] { return store_.next(any_source()); };
  const auto lap = [this] { return count_ / settings_.controllers.size(); };
  const size_t shard_bytes = settings_.coder().shard_bytes(kMaxEntryBytes);
  const auto zeros = [this](size_t bytes) { return ByteSpan(zeros_).first(bytes); };
  return find<FrameMaker>(
      {{"copy",
        [=, this](Port) {
          return Copy{any_source(), next() + lap() % kWindowEntries, new_digest(), 200};
        }},
       {"large-copy",
        [=, this](Port) {
          return Copy{any_source(), next() + lap() % kWindowEntries, new_digest(), kMaxEntryBytes,
                      zeros(shard_bytes)};
        }},
       {"retract",
        [=, this](Port) {
          return lap() % 2 ? Frame(Retract{any_source(), next()})
                           : Frame(Copy{any_source(), next() + 1, new_digest(), 200});
        }},
       {"pull",
        [this](Port) {
          return Pull{any_source(), old_index(any_source())};
        }},
       {"pulled",
        [=, this](Port) {
          return Pulled{any_source(), next(), 0, crowded_entry_};
        }},
       {"bulk-request",
        [=, this](Port) {
          return BulkRequest{any_source(), number(), old_index(any_source()), UINT64_MAX};
        }},
       {"bulk-piece",
        [=, this](Port) {
          const auto bytes = static_cast<uint32_t>(crowded_entry_.size());
          return BulkPiece{any_source(), number() % 64, next(), bytes, 0, crowded_entry_};
        }},
       {"window",
        [=, this](Port) {
          const Index trailing = next() - std::min<uint64_t>(kWindowEntries, next().value - 1);
          return Window{any_source(), trailing, lap() / kMaxFamilies % 2 ? UINT32_MAX : 0,
                        Family(static_cast<uint8_t>(lap() % kMaxFamilies)), next()};
        }},
       {"range-advert",
        [=, this](Port) {
          return RangeAdvert{any_source(), Index(1 + lap() % 2), next() + lap() % 7, lap() % 5 > 0};
        }},
       {"seal-macs",
        [=, this](Port) {
          return SealMacs{any_source(), next(), zeros((1 + lap() % 16) * sizeof(SealMac))};
        }},
       {"backfill-request",
        [this](Port) {
          return BackfillRequest{any_source(), Index(1), old_index(any_source())};
        }},
       {"backfill-reply",
        [this](Port) {
          return BackfillReply{any_source(), Index(1), crowded_entry_};
        }},
       {"roll-call",
        [=, this](Port) {
          return RollCall{any_source(), number()};
        }},
       {"roll-answer",
        [=, this](Port) {
          return RollAnswer{any_source(), number(), 0, zeros(rollcall::Report::kBytes)};
        }},
       {"ping",
        [=](Port) {
          return Ping{number(), UINT32_MAX, UINT32_MAX};
        }},
       {"adopted", [=](Port) { return Adopted{ManifestVersion(number())}; }},
       {"pong", [=](Port) { return Pong{number()}; }}},
      form_);
}

FrameFlood::FrameMaker FrameFlood::consensus_frame() {
  const auto rising = [this] {
    return first_incarnation_of(Generation(1)) - (uint64_t{1} << 32) + count_;
  };
  const auto theirs = [this](Port port) { return store_.next(source_at(port)); };
  const ByteSpan proof = false_proofs()[0];
  // The places of a history that have no record yet all hold this one.
  const ShortDigest blank = IdRecord().digest();
  return find<FrameMaker>(
      {{"bid", [=](Port) { return Bid{rising()}; }},
       {"prepare",
        [=, this](Port) {
          return Prepare{rising(), count_};
        }},
       {"lead",
        [=](Port) {
          return Lead{Incarnation(UINT64_MAX), Index(1)};
        }},
       {"fetch",
        [this](Port) {
          return Fetch{Index(1), std::min(store_.next(own_) - 1, Index(kMaxTailEntries))};
        }},
       {"accept", [this](Port) { return Accept{crowded_entry_}; }},
       {"certificate",
        [this](Port) {
          return Certificate{Index(1), new_digest(), false_proofs()};
        }},
       {"query",
        [this](Port) {
          return Query{old_index(own_), new_digest()};
        }},
       {"release",
        [=, this](Port) {
          return Release{rising(), store_.next(own_), {}, false_proofs()};
        }},
       {"recheck", [this](Port) { return Recheck{count_}; }},
       {"rechecked", [this](Port) { return Rechecked{count_}; }},
       {"noted", [=](Port) { return Noted{rising()}; }},
       {"promise",
        [=, this](Port) {
          return Promise{count_, rising(), true, false, crowded_entry_};
        }},
       {"fetched", [this](Port) { return Fetched{crowded_entry_}; }},
       {"accepted",
        [=](Port port) {
          return Accepted{theirs(port), {}, proof};
        }},
       {"progress", [=, this](Port port) { return Progress{old_index(source_at(port))}; }},
       {"locked",
        [this](Port port) {
          return Locked{old_index(source_at(port)), new_digest()};
        }},
       {"disowned",
        [=](Port port) {
          return Disowned{rising(), theirs(port), {}, proof};
        }},
       {"detour", [this](Port port) { return detour(port); }},
       {"poll", [this](Port port) { return poll(port); }},
       {"ids-wanted",
        [=, this](Port port) {
          return IdsWanted{source_at(port), kRememberedPublishIds, blank};
        }},
       {"ids-sent",
        [this](Port port) {
          return IdsSent{source_at(port), kIdsPerFrame,
                         ByteSpan(zeros_).first(kIdsPerFrame * sizeof(IdRecord))};
        }}},
      form_);
}

FrameFlood::FrameMaker FrameFlood::state_frame() {
  const state::Slot large = state::slot_of(kTopic, kLargeKey);
  Bytes rows;
  for (uint32_t row = 0; rows.size() + 128 < kMaxEntryBytes; ++row) {
    Writer{rows}(sha256(as_bytes(std::to_string(row))), kTopic, Index(1), Seq(1), Digest{});
  }
  const Bytes value = state::encode_value(
      {Index(1), Seq(1), uncompressed({.topic = kTopic, .key = kLargeKey, .data = zeros_})});
  return find<FrameMaker>({{"rows-wanted", [this](Port) { return RowsWanted{own_}; }},
                           {"rows-sent",
                            [=, this](Port) {
                              return RowsSent{own_, rows};
                            }},
                           {"value-wanted",
                            [=, this](Port) {
                              return ValueWanted{own_, large};
                            }},
                           {"value-sent",
                            [=, this](Port) {
                              return ValueSent{own_, value};
                            }}},
                          form_);
}

// As an acceptor of a neighbouring controller, it asks the others for old entries and sends them
// false certificates. The way to the acceptor on a port begins at this node's own such port.
Frame FrameFlood::detour(Port port) {
  for (const Controller& controller : settings_.controllers) {
    const std::optional<Port> from = settings_.shape.port_to(controller.node, settings_.self);
    if (!from) continue;
    const Index index = old_index(controller.source);
    scratch_.clear();
    encode_frame(count_ % 16 ? Frame(Fetch{index, index})
                             : Frame(Certificate{index, new_digest(), false_proofs()}),
                 scratch_);
    return Detour{controller.source, *from, port, scratch_};
  }
  return Detour{own_, port, port};
}

// As if it passed that on for each of its other neighbours in turn.
Frame FrameFlood::poll(Port port) {
  const Port from(static_cast<uint8_t>(count_ % settings_.shape.links()));
  scratch_.clear();
  encode_frame(Poll{.from = from, .to = port, .proof = ByteSpan(zeros_).first(kMaxProofBytes)},
               scratch_);
  return Detour{own_, from, port, scratch_};
}

Source FrameFlood::any_source() const {
  return settings_.controllers[count_ % settings_.controllers.size()].source;
}

// The neighbour's source if it is a controller, and otherwise this node's.
Source FrameFlood::source_at(Port port) const {
  const NodeId neighbour = settings_.shape.neighbour(settings_.self, port);
  const auto found = std::ranges::find(settings_.controllers, neighbour, &Controller::node);
  return found == settings_.controllers.end() ? own_ : found->source;
}

// Scattered over the stream's history, so that no cache helps.
Index FrameFlood::old_index(Source source) const {
  return Index(1 + count_ * 7919 % store_.next(source).value);
}

Digest FrameFlood::new_digest() const {
  Digest digest{};
  std::memcpy(digest.data(), &count_, sizeof count_);
  return digest;
}

}  // namespace toruscast::lab
