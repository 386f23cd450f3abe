#include "lab/sim/ledger.h"

#include <charconv>

#include "lab/sim/describe.h"
#include "lab/sim/random.h"
#include "wire/codec.h"
#include "wire/forced_jump.h"

namespace toruscast::lab {
namespace {

// Whether these messages of one entry are all that the client has asked for.
bool are_as_offered(const std::vector<StoredMessage>& messages, const MessageView& offer,
                    bool is_of_third_level) {
  const auto transaction = offer.transaction.empty()
                               ? std::nullopt
                               : std::optional(*Transaction::decode(offer.transaction));
  Bytes scratch;
  return std::ranges::equal(
      messages, transaction ? transaction->messages(offer) : std::vector{offer},
      [&](const StoredMessage& got, const MessageView& wanted) {
        return got.topic == wanted.topic && got.key == wanted.key && got.change == wanted.change &&
               same_bytes(got.blob, wanted.blob) &&
               got.origin == (is_of_third_level ? wanted.origin : Origin()) &&
               std::ranges::equal(decompress(got.data, scratch), wanted.data);
      });
}

}  // namespace

MessageView Message::view() const {
  if (!transaction.empty())
    return {.topic = "routes", .publish_id = key, .transaction = transaction, .origin = origin};
  MessageView view{.topic = "routes",
                   .key = key,
                   .publish_id = has_publish_id ? std::string_view(key) : "",
                   .data = data};
  view.blob = blob;
  view.origin = origin;
  return view;
}

const SectorPool& content_pool() {
  static const SectorPool pool(2 * kMaxDataBytes);
  return pool;
}

MessageId SimLedger::offer(Source source, size_t bytes, bool has_publish_id, Content content) {
  const MessageId id = offers_.size();
  Random random(id);
  Bytes data(bytes);
  if (content == Content::kPooled) {
    std::ranges::copy(content_pool().bytes().subspan(random.below(kMaxDataBytes), bytes),
                      data.begin());
  } else {
    for (uint8_t& byte : data) byte = static_cast<uint8_t>(random.next());
  }
  if (content == Content::kCompressible) {
    const size_t line = random.between(1, 40);
    for (size_t i = 0; i < bytes; ++i) {
      data[i] = i < line || random.one_in(16) ? '0' + data[i] % 64 : data[i - line];
    }
  }
  offers_.push_back({source, {std::to_string(id), std::move(data), has_publish_id}});
  offers_.back().message.origin = {uint32_t(random.next()),
                                   1 + random.below(Origin::kLatestUnixMs)};
  return id;
}

MessageId SimLedger::offer(Source source, const Transaction& transaction) {
  const MessageId id = offer(source, 0, /*has_publish_id=*/true);
  offers_[id].message.transaction = transaction.encode();
  return id;
}

MessageId SimLedger::offer(Source source, std::shared_ptr<const blobs::Value> value,
                           bool has_publish_id) {
  const MessageId id = offer(source, 0, has_publish_id);
  offers_[id].message.blob = value->ref.encode();
  offers_[id].message.value = std::move(value);
  return id;
}

void SimLedger::decided(NodeId node, const EntryPtr& entry) {
  const auto [first, is_new] = streams_[entry->source()].decided.emplace(entry->index(), entry);
  if (!is_new) {
    if (std::ranges::equal(first->second->bytes(), entry->bytes())) return;
    return violate("two contents: n{} decided {} after some node had decided {}", node,
                   describe(*entry), describe(*first->second));
  }
  if (entry->index() > streams_[entry->source()].fence &&
      generation_of(entry->header().incarnation) != streams_[entry->source()].generation) {
    violate("revoked: n{} decided {}, which is of another generation", node, describe(*entry));
  }
  check_messages(node, *entry);
  voted(node, entry->source(), entry->id());
  // The first to decide an entry has decided the one before, or has skipped what others had.
  if (!entry->follows(this->entry(entry->source(), entry->index() - 1).get())) {
    violate("order: n{} decided {}, which does not continue the stream", node, describe(*entry));
  }
}

// They are the proposals to which the hashes lead back, and each is judged like any decision. If
// one is missing, or the chain does not join what is decided, the check of order fails.
void SimLedger::settle_leapt_over(NodeId node, Index from, const Entry& next) {
  if (next.index() <= from || entry(next.source(), next.index() - 1)) return;
  const std::vector<EntryPtr>& known = proposals(next.source());
  const auto before =
      std::ranges::find_if(known, [&](const EntryPtr& each) { return next.follows(each.get()); });
  if (before == known.end()) return;
  settle_leapt_over(node, from, **before);
  clock_.trace("n{} has leapt over {}, which no node had decided", node, describe(**before));
  decided(node, *before);
}

// A forgery that the controller never proposed is left to the signature check.
void SimLedger::voted(NodeId node, Source source, const EntryId& entry) {
  Stream& stream = streams_[source];
  if (rival_votes_allowed_ || !stream.unrevoked.contains(entry.digest)) return;
  if (stream.votes.emplace(entry.index, entry.digest).first->second == entry.digest) return;
  violate("two votes: n{} backs {} as {}/{}, where an honest node has backed {}", node,
          describe(entry.digest), source, entry.index, describe(stream.votes[entry.index]));
}

void SimLedger::clean(Source source) {
  Stream& stream = streams_[source];
  stream.compromised = false;
  ++stream.generation;
  stream.unrevoked.clear();
  stream.votes.clear();
}

void SimLedger::fenced(Source source, Generation generation, const EntryId& last) {
  if (generation <= streams_[source].generation) return;
  clock_.trace("the fence of source {} is at entry {}", source, last.index);
  if (const Index settled = quorum_audit_.settled(source); settled > last.index)
    violate("low fence: entry {} of source {} has settled, and is void", settled, source);
  const EntryPtr decided = last_entry(source);
  if (decided && decided->index() >= last.index && decided->id() != last)
    violate("past the fence: a node has decided {}, which is void", describe(*decided));
  clean(source);
  streams_[source].fence = last.index;
}

void SimLedger::check_messages(NodeId node, const Entry& entry) {
  Seq seq = entry.header().first_seq;
  std::vector<StoredMessage> parts;  // of one offer
  for (const StoredMessage& got : entry.messages()) {
    if (Bytes scratch; left_out_.contains(got.topic) ||
                       (got.topic == kManifestTopic &&
                        manifest_audit_.note_published(decompress(got.data, scratch)))) {
      ++seq;
      continue;
    }
    parts.push_back(got);
    if (got.change.after > 0 && seq < entry.header().last_seq()) {
      ++seq;
      continue;
    }
    MessageId id = offers_.size();
    std::from_chars(got.publish_id.begin(), got.publish_id.end(), id);
    std::from_chars(got.key.begin(), got.key.end(), id);
    if (id >= offers_.size() || offers_[id].source != entry.source() ||
        !are_as_offered(std::exchange(parts, {}), message(id).view(), entry.needs_third_level())) {
      const Stream& stream = streams_[entry.source()];
      if (stream.compromised || entry.index() <= stream.fence) return;
      return violate("forgery: n{} decided {}, which no client sent", node, describe(entry));
    }
    if (offers_[id].seq != Seq()) {
      return violate("sent twice: message {} is seq {} and seq {} of source {}", id,
                     offers_[id].seq, seq, entry.source());
    }
    offers_[id].seq = seq;
    ++seq;
  }
}

void SimLedger::shown_to_subscriber(NodeId node, const Entry& shown) {
  const EntryPtr truth = entry(shown.source(), shown.index());
  if (!truth || !std::ranges::equal(truth->bytes(), shown.bytes())) {
    violate("wrong bytes: the log of n{} gave a subscriber {}", node, describe(shown));
  }
}

void SimLedger::acknowledged(Source source, MessageId id, Seq seq, bool is_state) {
  offers_[id].is_acknowledged_state = is_state;
  ++acknowledgements_;
  offers_[id].acknowledged_at = clock_.now();
  clock_.trace("source {} acknowledges message {} as seq {}", source, id, seq);
  if (offers_[id].seq != seq) {
    violate("false acknowledgement: source {} gave message {} seq {}, but it is seq {}", source, id,
            seq, offers_[id].seq);
  }
}

void SimLedger::proposed(ByteSpan bytes) {
  EntryPtr entry = Entry::decode(Bytes(bytes.begin(), bytes.end()));
  if (!entry) return violate("a controller sent a malformed entry");
  Stream& stream = streams_[entry->source()];
  stream.unrevoked.insert(entry->digest());
  std::vector<EntryPtr>& known = stream.proposals;
  const auto same = [&](const EntryPtr& other) { return other->digest() == entry->digest(); };
  if (std::any_of(known.rbegin(), known.rend(), same)) return;

  // Signing is deterministic, so under one key an honest controller makes one entry of a header.
  Bytes header;
  Writer out(header);
  header_fields(out, entry->header());
  const auto twin = [&](const EntryPtr& other) {
    return same_bytes(other->bytes().first(header.size()), header) &&
           stream.unrevoked.contains(other->digest());
  };
  // A revoked attacker may go on signing after the fence, though no node hears it.
  const bool is_honest =
      !stream.compromised && generation_of(entry->header().incarnation) >= stream.generation;
  if (is_honest && std::ranges::any_of(known, twin)) {
    violate("two signatures: a controller proposes {}, which it has signed in another way",
            describe(*entry));
  }
  known.push_back(std::move(entry));
}

StretchCounts SimLedger::stretches() const {
  StretchCounts counts = stretches_;
  for (const auto& [source, stream] : streams_) {
    std::map<Digest, size_t> undecided;  // by seal
    for (const auto& [index, entry] : stream.decided) {
      --undecided.try_emplace(entry->seal_digest(), entry->stretch_entries()).first->second;
    }
    for (const auto& [seal, entries] : undecided) counts.cut_short += entries > 0;
  }
  return counts;
}

void SimLedger::mark_everywhere() {
  quorum_audit_.forget_damage();
  manifest_audit_.forget_damage();
  for (auto& [source, stream] : streams_) {
    if (!stream.decided.empty()) stream.everywhere = stream.decided.rbegin()->first;
  }
}

EntryPtr SimLedger::entry(Source source, Index index) const {
  const auto stream = streams_.find(source);
  if (stream == streams_.end()) return nullptr;
  const auto found = stream->second.decided.find(index);
  return found == stream->second.decided.end() ? nullptr : found->second;
}

EntryPtr SimLedger::last_entry(Source source) const {
  const auto stream = streams_.find(source);
  if (stream == streams_.end() || stream->second.decided.empty()) return nullptr;
  return stream->second.decided.rbegin()->second;
}

bool SimLedger::is_forced_jump(Source source, Seq first, Seq end) const {
  if (end <= first) return false;
  const bool is_of_successors = has_unused_seqs_ && (end - first) % kSafeUnusedSeqs == 0;
  if (!is_of_successors && !(has_forced_ && has_forced_jump(end - first))) return false;
  return std::ranges::none_of(streams_.at(source).decided, [&](const auto& each) {
    const Header& header = each.second->header();
    return header.count > 0 && header.first_seq < end && header.next_seq() > first;
  });
}

Seq SimLedger::last_seq(Source source) const {
  const EntryPtr last = last_entry(source);
  return last ? last->header().last_seq() : Seq();
}

}  // namespace toruscast::lab
