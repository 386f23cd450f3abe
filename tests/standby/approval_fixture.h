// A shared topic that needs two of three approvers, and a thief who has one of its controllers.
#pragma once

#include "broadcast/rank_marks.h"
#include "state/approval_writer.h"
#include "tests/standby/standby_fixture.h"
#include "wire/reserved_keys.h"

namespace toruscast::lab {

// It takes the StateDigester's place, refuses nothing, and otherwise writes what an honest one
// would.
class ThiefStamper final : public Stamper {
 public:
  ThiefStamper(Replica& replica, Source source)
      : table(replica.keeper().table(source)),
        settings_(replica.settings()),
        last_(replica.log().newest(source)),
        base_(state::decode_stamp(last_->stamp())) {}

  bool resume(const EntryPtr&, const std::deque<EntryPtr>&) override { return false; }
  void adopt(const Header&, ManifestVersion) override {}
  std::optional<Refusal> check(std::string_view, const Transaction&) const override { return {}; }
  std::optional<Refusal> admit(const StoredMessage& message, Index index, Seq seq) override {
    table.put({index, seq, message}, false);
    const auto approval =
        is_approval_key(message.key) ? ApprovalMessage::decode(message) : std::nullopt;
    const auto* term = settings_.approved_topics.find(kShared, settings_.manifest);
    if (approval && term) {
      RankMarks marks = rank_marks_in(base_.approval_roots, *term, settings_.manifest);
      marks.note(approval->record, approval->proof == ApprovalProof(),
                 *settings_.controller(last_->source()), settings_.manifest);
      set_rank_marks(base_.approval_roots, *term, marks);
    }
    return std::nullopt;
  }
  tl::expected<std::vector<MessageView>, Refusal> prepare(const MessageView&,
                                                          std::span<const MessageView>,
                                                          PublishedBy) override {
    if (!record) return {};
    const std::string_view slot = as_text(record->subject);
    written_ = {is_for_copy ? copy_approval_key(slot) : approval_key(slot),
                ApprovalMessage{*record, tree().prove(record->subject)}.encode()};
    record.reset();
    return std::vector<MessageView>{{.topic = kShared, .key = written_.key, .data = written_.data}};
  }
  Bytes stamp() const override {
    state::Stamp stamp = base_;
    stamp.fingerprint = table.fingerprint();
    if (tree().root() != Digest())
      stamp.approval_roots[approval_tree_id(kShared, since)] = tree().root();
    if (falsify) falsify(stamp);
    return state::encode_stamp(stamp, last_->term_claims());
  }

  state::Table table;
  ManifestVersion since;
  std::optional<ApprovalRecord> record;  // It goes ahead of the next publish.
  bool is_for_copy = false;
  std::function<void(state::Stamp&)> falsify;

 private:
  const ApprovalTree& tree() const { return table.approvals().tree(kShared, since); }

  const Settings& settings_;
  const EntryPtr last_;
  state::Stamp base_;
  state::WrittenApproval written_;
};

class Approvals : public StandbyWithShortLogs {
 protected:
  using Signed = std::vector<Approval>;
  using Value = std::optional<std::string>;  // nothing for a deletion

  void SetUp() override {
    ASSERT_TRUE(world.set_up());
    require({1, 2, 3});
  }

  void require(const std::vector<uint8_t>& approvers) {
    ApprovalPolicy policy{kShared, {}, 2};
    for (const uint8_t each : approvers) policy.approvers.push_back(node_public_key({each}));
    ASSERT_TRUE(world.change([&](Manifest& manifest) { manifest.site.approvals = {policy}; }));
    world.run_for(500ms);
  }
  Signed approve(const std::string& key, const Value& value,
                 const std::vector<uint8_t>& by = {1, 2}) {
    Signed all;
    for (const uint8_t each : by) {
      all.push_back({world.site().installed().first()->cluster, kShared, key,
                     value ? sha256(as_bytes(*value)) : kDeletedContent});
      all.back().sign({each}, ++unix_us_);
    }
    return all;
  }

  static std::string text_of(const Signed& approvals) {
    std::string text;
    for (const Approval& each : approvals) text += approval_to_text(each);
    return text;
  }

  // The reason if the controller refuses it, and otherwise empty.
  std::string send(Source source, const std::string& key, const Value& value,
                   const Signed& approvals = {}, uint64_t expires_unix_ms = 0) {
    const std::string text = text_of(approvals);
    const Bytes deletion = Transaction{{{true, key}}}.encode();
    MessageView message{.topic = kShared, .transaction = deletion};
    if (value) message = {kShared, key, "", expires_unix_ms, as_bytes(*value)};
    message.approvals = as_bytes(text);
    tl::expected<Seq, Refusal> seq;
    world.run_until(
        [&] {
          seq = at(source).node().publish(message);
          return seq || seq.error().kind == Refusal::kInvalid;
        },
        5s);
    world.run_for(500ms);
    return seq ? "" : seq.error().reason;
  }
  Signed put(Source source, const std::string& key, const Value& value) {
    const Signed approvals = approve(key, value);
    EXPECT_EQ(send(source, key, value, approvals), "");
    return approvals;
  }

  // As the daemon answers `get`.
  std::string get(std::string_view key, NodeId node = kReader, bool as_history = false) {
    Replica& replica = world.machine(node).replica();
    state::Question question{.topic = kShared,
                             .slot = state::slot_of(kShared, key),
                             .wants_certain_absence = true,
                             .is_for_history = as_history};
    if (replica.owners().has_group(kShared)) {
      const auto owner = replica.owners().owner(kShared);
      if (!owner) return "refused: " + owner.error();
      EXPECT_TRUE(address_to(*owner, question));
    }
    const auto found = state::look_up(question, replica.node().status(world.clock().now()),
                                      replica.settings(), replica.keeper());
    if (!found) return "refused: " + found.error();
    if (!*found) return "absent";
    Bytes scratch;
    return std::string(
        as_text(decompress(state::decode_value((*found)->value)->message, scratch).data));
  }
  // The values of that source's log that a subscriber is given.
  std::vector<std::string> subscribe(Source source) {
    Replica& replica = world.machine(kReader).replica();
    const state::ApprovalGate gate(kShared, replica.settings(), replica.keeper());
    std::vector<std::string> values;
    for (Index index(1); index < replica.log().next(source); ++index) {
      const EntryPtr entry = replica.log().read(source, index);
      Seq next = entry->header().first_seq;
      for (const StoredMessage& message : entry->messages()) {
        const Seq seq = std::exchange(next, next + 1);
        Bytes scratch;
        if (message.topic == kShared && !is_reserved_key(message.key) &&
            gate.check_logged(*entry, seq, message))
          values.emplace_back(as_text(decompress(message, scratch).data));
      }
    }
    return values;
  }

  // That node then finds nothing wrong with any entry's approvals, and vouches for it.
  void corrupt(NodeId node) {
    const_cast<Settings&>(world.machine(node).replica().settings()).approved_topics = {};
  }
  ThiefStamper& steal(Source source, size_t neighbours = 1) {
    thief_ = std::make_unique<ThiefStamper>(at(source), source);
    const auto* term = at(source).settings().approved_topics.find(kShared, world.version());
    thief_->since = term ? term->required_since : world.version() + 1;
    at(source).node().set_stamper(*thief_);
    for (const Port port : world.ports()) {
      const NodeId neighbour = world.options().shape.neighbour(world.host(source), port);
      if (port.value < neighbours) corrupt(neighbour);
    }
    return *thief_;
  }
  ApprovalRecord record_of(const Signed& approvals) const {
    const Approval& first = approvals.front();
    ApprovalRecord record{thief_->since, state::slot_of(kShared, first.key), first.content};
    if (first.content == kDeletedContent) record.deleted_key = first.key;
    for (const Approval& each : approvals) {
      if (each.key == first.key) record.signatures.push_back(each.signature);
    }
    record.others = {others_of(first, approvals)};
    return record;
  }
  void reimage(NodeId node) {
    world.kill(node);
    world.machine(node).wipe_disk();
    world.machine(node).start();
    ASSERT_TRUE(world.becomes_ready());
    world.run_for(2s);
  }

 private:
  uint64_t unix_us_ = 0;
  inline static std::unique_ptr<ThiefStamper> thief_;  // It must outlive the world.
};

}  // namespace toruscast::lab
