// A topic that needs approvals changes hands and loses controllers, while nodes lose their disks
// and read it. Nothing is published again after a step. Each seed is another run.
#include "read/get_request.h"
#include "read/message_judge.h"
#include "tests/standby/approval_fixture.h"

namespace toruscast::lab {
namespace {

// One `get`, as the daemon answers it.
class PendingGet final : public read::ReplySink {
 public:
  explicit PendingGet(std::string asked) : key(std::move(asked)) {}

  bool is_answered(Replica& replica, Time now) {
    return requests_.answer(request::Get{.topic = kShared, .key = key}, SIZE_MAX, replica.reads(),
                            *this, now);
  }
  bool make_room() override { return true; }
  void queue(const Reply& reply) override {
    if (const auto* refused = std::get_if<reply::Refused>(&reply)) {
      answer = fail("{}", refused->reason);
    } else if (const auto* delivery = std::get_if<reply::Delivery>(&reply)) {
      answer = std::stoul(std::string(as_text(delivery->message.data)));
    }
  }

  const std::string key;
  Result<std::optional<size_t>> answer;  // the number of a change, or nothing for a denial

 private:
  read::GetRequests requests_;
};

class ApprovalChurn : public Approvals, public testing::WithParamInterface<uint64_t> {
 protected:
  // Each has newer approvals than the one before, and a value is the number of its change.
  struct Change {
    std::string key;
    bool is_deletion;
    Source source;
    bool is_lost;  // Its controller was cut off, and another has taken the topic over without it.
    Seq seq{};
    Signed approvals{};
  };

  void SetUp() override {}

  void start() {
    require({1, 2, 3});
    for (const std::string& key : keys) change(owner, key, /*is_deletion=*/false);
    keep_reading();
  }

  void change(Source source, const std::string& key, bool is_deletion, bool is_lost = false) {
    const size_t number = changes.size();
    changes.push_back({key, is_deletion, source, is_lost});
    changes[number].approvals = put(source, key, is_deletion ? Value() : std::to_string(number));
    changes[number].seq = at(source).keeper().table(source).last_seq();
    in_force.erase(key);
    if (!is_lost) in_force[key] = number;
  }
  void change_any(Source source, bool is_lost = false) {
    change(source, random.pick(keys), random.one_in(3), is_lost);
  }

  void turn_logs_over() {
    for (int order = 0; order < 60; ++order) {
      world.publish(world.kCarrier, 50'000);
      world.run_for(20ms);
    }
  }
  void reimage_reader() {
    turn_logs_over();
    gets_.erase(kReader);
    world.kill(kReader);
    world.machine(kReader).wipe_disk();
    world.machine(kReader).start();
    world.run_for(5s);  // Beside a false stamp it never says that it is ready.
  }
  // The attacker may leave a table that no node can fetch.
  void revoke_and_replace(Source source) {
    if (random.one_in(2)) {
      steal(source, 0).falsify = [](state::Stamp& stamp) { stamp.fingerprint = {}; };
      world.publish(source);
      world.run_for(1s);
    }
    gets_.erase(world.host(source));
    revoke(source);
    if (random.one_in(2)) reimage_reader();
    world.kill(world.host(source));
    world.reimage_controller(source);
    world.controller(source).start();
    world.run_for(20s);
  }

  // As anybody can who may publish, since the approvals are in the logs.
  void replay_last_changes_of(Source source) {
    for (const std::string& key : keys) {
      size_t number = changes.size() - 1;
      while (changes[number].key != key || changes[number].source != source) --number;
      const Change& last = changes[number];
      if (!last.is_deletion) send(source, key, std::to_string(number), last.approvals);
    }
  }
  // The controller may be down meanwhile, and may later lose its disk.
  void lose_topic(Source source) {
    const NodeId host = world.host(source);
    if (random.one_in(2)) world.kill(host);
    take_topic_from(source);
    for (int start = 0; start < 2; ++start) {
      world.run_for(1s);
      if (world.machine(host).running()) world.kill(host);
      if (start > 0 && random.one_in(2)) world.machine(host).wipe_disk();
      world.machine(host).start();
      world.run_for(3s);
      world.publish(source);
    }
  }

  // Every node answers for every key, and gives those that no fault has put in doubt.
  void expect_all_in_force() {
    for (const std::string& key : keys) {
      std::map<NodeId, PendingGet> gets;
      for (const NodeId node : world.nodes()) gets.try_emplace(node, key);
      const auto is_done = [&](auto& each) {
        auto& [node, get] = each;
        if (!get.is_answered(world.machine(node).replica(), world.clock().now())) return false;
        audit(node, get);
        const auto due = in_force.find(key);
        if (due == in_force.end() || HasFailure()) return true;
        const bool is_right = changes[due->second].is_deletion
                                  ? !get.answer || !*get.answer
                                  : get.answer.value_or(std::nullopt) == due->second;
        EXPECT_TRUE(is_right) << "n" << node.value << " does not give change " << due->second
                              << ": " << (get.answer ? "" : get.answer.error());
        return true;
      };
      for (; !gets.empty(); world.run_for(2ms)) {
        for (auto each = gets.begin(); each != gets.end();)
          each = is_done(*each) ? gets.erase(each) : std::next(each);
      }
    }
  }

  Random random{GetParam()};
  const std::vector<std::string> keys{"first", "second", "third"};
  std::vector<Change> changes;
  std::map<std::string, size_t> in_force;
  Source owner = a;
  bool may_have_dropped_keys = false;

 private:
  void keep_reading() {
    world.clock().at(world.clock().now() + 10ms, [this] { keep_reading(); });
    if (!world.machine(kReader).running() || HasFailure()) return;
    Replica& replica = world.machine(kReader).replica();
    PendingGet& get = gets_.try_emplace(kReader, keys[asked_ % keys.size()]).first->second;
    if (!get.is_answered(replica, world.clock().now())) return;
    audit(kReader, get);
    audit_log(replica, get.key);
    gets_.erase(kReader);
    ++asked_;
  }

  void audit(NodeId node, const PendingGet& get) {
    if (!get.answer || HasFailure()) return;
    size_t& served = served_[{node, get.key}];
    size_t number = get.answer->value_or(served);
    const auto is_the_deletion = [&](const Change& each) {
      return each.key == get.key && each.is_deletion && !each.is_lost;
    };
    if (!*get.answer) {
      if (may_have_dropped_keys) return;
      while (number < changes.size() && !is_the_deletion(changes[number])) ++number;
      ASSERT_LT(number, changes.size()) << "n" << node.value << " denies " << get.key;
    }
    EXPECT_FALSE(changes[number].is_lost) << "n" << node.value << " gives the lost " << number;
    EXPECT_GE(number, served) << "n" << node.value << " goes back on " << get.key;
    served = number;
  }

  // A subscriber gets no gap in place of a value that is in force.
  void audit_log(Replica& replica, const std::string& key) {
    const auto due = in_force.find(key);
    if (due == in_force.end() || changes.back().seq == Seq()) return;
    const Change& change = changes[due->second];
    const state::Rows& rows = replica.keeper().table(change.source).rows();
    const auto row = rows.find(state::slot_of(kShared, key));
    if (row == rows.end() || row->second.seq != change.seq) return;
    const EntryPtr entry = replica.log().read(change.source, row->second.index);
    if (!entry) return;
    const StoredMessage message =
        *std::ranges::next(entry->messages().begin(), change.seq - entry->header().first_seq);
    const auto verdict = read::MessageJudge(*entry, replica.reads()).judge(change.seq, message);
    EXPECT_NE(verdict.kind, read::MessageJudge::Verdict::kUnapproved) << verdict.reason;
  }

  std::map<NodeId, PendingGet> gets_;
  size_t asked_ = 0;
  std::map<std::pair<NodeId, std::string>, size_t> served_;
};

TEST_P(ApprovalChurn, NoStandbyServesAnOlderOrALostValue) {
  ASSERT_TRUE(world.set_up());
  start();
  const auto any_other = [&] {
    std::vector<Source> others{a, b, c};
    std::erase(others, owner);
    return random.pick(others);
  };
  bool has_revoked = false;
  std::string steps;
  for (int step = 0; step < 10 && !HasFailure(); ++step) {
    const Source other = any_other();
    const uint64_t kind = random.below(has_revoked ? 7 : 9);
    steps += fmt::format("kind {} from {} to {}; ", kind, owner, other);
    SCOPED_TRACE(steps);
    if (kind < 2) {
      change_any(owner);
    } else if (kind < 4) {
      ASSERT_EQ(world.take_over(owner = other), "");
    } else if (kind < 6) {
      const NodeId cut_off = world.host(owner);
      world.set_cut_off(cut_off, true);
      change_any(owner, /*is_lost=*/true);
      ASSERT_EQ(world.take_over(owner = other), "");
      world.set_cut_off(cut_off, false);
      world.run_for(5s);
    } else if (kind == 6) {
      reimage_reader();
    } else {
      has_revoked = true;
      const bool is_owner = kind == 7;
      // To accept the risk is to go back to an earlier owner's table, with its late changes.
      if (is_owner) in_force.clear();
      for (Change& each : changes) each.is_lost &= !is_owner;
      revoke_and_replace(is_owner ? owner : other);
      if (is_owner && random.one_in(2)) owner = other;
      ASSERT_EQ(world.take_over(owner, /*accepts_risk=*/is_owner), "");
    }
    expect_all_in_force();
  }
}

TEST_P(ApprovalChurn, NoKeeperServesAnOlderValueOnceAnotherHasGone) {
  ASSERT_TRUE(world.add_topic());
  std::vector<Source> others{b, c};
  for (const Source source : others) {
    ASSERT_TRUE(world.change(source, [](ControllerPolicy& policy) {
      policy.topics.push_back(kShared);
      policy.state_topics = {kShared};
    }));
  }
  start();
  for (int step = 0; step < 10 && !HasFailure(); ++step) {
    const uint64_t kind = random.below(others.empty() ? 2 : 7);
    SCOPED_TRACE(fmt::format("step {} of kind {}", step, kind));
    if (kind == 0) {
      change_any(a);
    } else if (kind == 1) {
      reimage_reader();
    } else if (kind < 4) {
      change_any(others.back());
    } else {
      const Source leaver = others.back();
      others.pop_back();
      may_have_dropped_keys = true;
      // A removed controller's tree stays, and an empty one is no loss.
      const bool loses_ranks =
          kind != 4 && std::ranges::count(changes, leaver, &Change::source) > 0;
      std::erase_if(in_force, [&](const auto& each) {
        return loses_ranks || changes[each.second].source == leaver;
      });
      ASSERT_TRUE(kind != 4 || world.remove(leaver));
      if (kind == 5) lose_topic(leaver);
      if (kind == 6) revoke_and_replace(leaver);
      if (kind == 6) others.clear();  // The world signs no change after a revocation.
      world.run_for(2s);
      if (kind != 6) replay_last_changes_of(a);
    }
    expect_all_in_force();
  }
}

uint64_t approval_seeds() {
  const char* const wanted = std::getenv("TORUSCAST_APPROVAL_SEEDS");
  return wanted ? std::stoull(wanted) : 6;
}
INSTANTIATE_TEST_SUITE_P(Seeds, ApprovalChurn, testing::Range<uint64_t>(1, approval_seeds() + 1));

}  // namespace
}  // namespace toruscast::lab
