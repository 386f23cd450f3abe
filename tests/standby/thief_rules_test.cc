// A controller with a changed program seals whatever it likes. Each entry that passes the rules of
// validity goes to a node's table, which must never give an unapproved or older value.
#include "broadcast/approval_rules.h"
#include "tests/standby/approval_fixture.h"

namespace toruscast::lab {
namespace {

class RandomThief : public Approvals, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr std::array kKeys{"first", "second", "third", "fourth", "fifth"};
  struct Change {
    std::string key;
    Value value;
    Signed approvals;
  };
  struct NoSigner : Signer {
    Bytes sign(ByteSpan) const override { return {0}; }
  };

  void SetUp() override {
    Approvals::SetUp();
    last = at(a).log().newest(a);
    keeper.apply(*last);
    since = settings().approved_topics.find(kShared, world.version())->required_since;
  }
  const Settings& settings() { return at(a).settings(); }
  bool cheats() { return random.one_in(20); }

  // The thief has every approval that was ever made, and the key of one approver.
  Change choose_change() {
    if (approved.empty() || random.one_in(3)) {
      const std::string key = random.pick(kKeys);
      const Value value = random.one_in(5) ? Value() : std::to_string(approved.size());
      return approved.emplace_back(key, value, approve(key, value));
    }
    Change change = random.one_in(2) ? approved.back() : random.pick(approved);
    if (cheats()) change.key = random.pick(kKeys);
    if (cheats()) change.value = random.one_in(2) ? Value() : "evil";
    if (cheats()) change.approvals.front() = approve(change.key, change.value, {1}).front();
    if (cheats()) change.approvals = approve(change.key, change.value, {1, 1});
    if (cheats()) change.approvals = approve(change.key, change.value, {1, 9});
    if (cheats()) change.approvals = approve(change.key, change.value, {1});
    if (cheats()) std::ranges::for_each(change.approvals, postdate);
    if (cheats()) change.approvals.clear();
    return change;
  }
  static void postdate(Approval& approval) { approval.signature.signed_unix_us += 1'000'000; }

  EntryPtr seal(state::Table& table) {
    Header header = last->header();
    header = {a, header.index + 1, header.incarnation, header.next_seq()};
    header.manifest = last->header().manifest;
    if (cheats()) table.keep_only({{kShared, header.index}});  // It begins again without keys.
    const auto& term = *settings().approved_topics.find(kShared, header.manifest);
    state::Stamp stamp = state::decode_stamp(last->stamp());
    RankMarks marks = rank_marks_in(stamp.approval_roots, term, header.manifest);
    Bytes body;
    const auto append = [&](const MessageView& message) {
      append_stored(body, uncompressed(message));
      table.put({header.index, header.first_seq + header.count++, uncompressed(message)}, false);
    };
    const auto tree = [&]() -> const ApprovalTree& {
      return table.approvals().tree(kShared, since);
    };
    for (uint64_t changes = random.between(1, 2); changes > 0; --changes) {
      auto [key, value, approvals] = choose_change();
      ApprovalRecord record{since, state::slot_of(kShared, key)};
      record.content = value ? sha256(as_bytes(*value)) : kDeletedContent;
      record.deleted_key = value ? "" : key;
      record.is_inherited = approvals.empty() || cheats();
      for (const Approval& each : approvals) record.signatures.push_back(each.signature);
      ApprovalProof proof = (cheats() ? random.pick(earlier_trees) : tree()).prove(record.subject);
      if (cheats()) proof.end.rank = 0;
      if (cheats()) proof.end = {};
      const std::string records_key = approval_key(as_text(record.subject));
      if (!cheats()) {
        append({.topic = kShared,
                .key = records_key,
                .data = ApprovalMessage{record, proof}.encode()});
        marks.note(record, proof == ApprovalProof(), *settings().controller(a), header.manifest);
      }
      if (cheats()) value = random.pick(approved).value;
      for (uint64_t copies = cheats() ? random.below(3) : 1; copies > 0; --copies) {
        append({.topic = kShared,
                .key = key,
                .expires_unix_ms = value && cheats(),
                .data = value ? as_bytes(*value) : ByteSpan(),
                .change = {.is_deletion = !value}});
      }
      if (cheats()) append({.topic = kShared, .key = records_key, .change = {.is_deletion = true}});
    }
    append({.topic = "routes"});
    set_rank_marks(stamp.approval_roots, term, marks);
    stamp.topics = table.topics();
    stamp.fingerprint = table.fingerprint();
    stamp.approval_roots[approval_tree_id(kShared, since)] =
        (cheats() ? random.pick(earlier_trees) : tree()).root();
    if (tree().root() != Digest()) falsify(stamp, header.index);
    append_stamp(body, state::encode_stamp(stamp));
    return Entry::seal(header, body, settings().cluster, NoSigner());
  }
  void falsify(state::Stamp& stamp, Index index) {
    if (cheats()) stamp.approval_roots.clear();
    if (cheats()) stamp.topics.clear();
    if (cheats()) stamp.topics[kShared] = index;
    if (cheats()) stamp.repeated_from = kFirstManifest;
  }

  // The place in `approved` of the change that a node would give, if it answers at all.
  std::optional<size_t> served(const std::string& key) {
    const state::ApprovalGate gate(kShared, settings(), keeper);
    if (!gate.check_is_sure()) return std::nullopt;
    const state::Slot slot = state::slot_of(kShared, key);
    Value value;
    const state::Rows& rows = keeper.table(a).rows();
    if (const auto row = rows.find(slot); row != rows.end()) {
      const StoredMessage& message = messages.at(row->second.seq);
      if (!gate.check_value(a, {row->second.index, row->second.seq, message})) return std::nullopt;
      EXPECT_EQ(message.expires_unix_ms, 0);
      Bytes scratch;
      value = as_text(decompress(message, scratch).data);
    } else if (!gate.check_absence(slot)) {
      return std::nullopt;
    }
    // All deletions of a key are alike, so an absence stands for the first since its last value.
    for (size_t place = value ? 0 : newest[key]; place < approved.size(); ++place) {
      if (approved[place].key == key && approved[place].value == value) return place;
    }
    EXPECT_TRUE(!value && !has_been_served.contains(key)) << key << ": " << value.value_or("gone");
    return std::nullopt;
  }

  Random random{GetParam()};
  SimDisk disk{1};
  state::Keeper keeper{disk};
  EntryPtr last;
  std::vector<EntryPtr> valid;
  std::map<Seq, StoredMessage> messages;  // They point into those entries.
  ManifestVersion since;
  std::vector<Change> approved;
  std::vector<ApprovalTree> earlier_trees{1};
  std::map<std::string, size_t> newest;
  std::set<std::string> has_been_served;
};

TEST_P(RandomThief, GetsNoUnapprovedOrOlderChangePastTheRules) {
  const Controller& controller = *settings().controller(a);
  for (int attempt = 0; attempt < 1500 && !HasFailure(); ++attempt) {
    state::Table table = keeper.table(a);
    const EntryPtr entry = seal(table);
    if (!has_approvals(*entry, controller, settings()) ||
        !continues_approvals(*entry, last.get(), controller, settings()))
      continue;
    valid.push_back(last = entry);
    keeper.apply(*entry);
    Seq seq = entry->header().first_seq;
    for (const StoredMessage& message : entry->messages())
      messages[std::exchange(seq, seq + 1)] = message;
    earlier_trees.push_back(table.approvals().tree(kShared, since));
    for (const std::string key : kKeys) {
      const std::optional<size_t> place = served(key);
      if (!place) continue;
      EXPECT_GE(*place, std::exchange(newest[key], *place)) << key << " at attempt " << attempt;
      has_been_served.insert(key);
    }
  }
  EXPECT_GT(valid.size(), 100);
  EXPECT_EQ(has_been_served.size(), kKeys.size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomThief, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace toruscast::lab
