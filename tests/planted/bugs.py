"""The bugs to plant. Each is a list of (file under src/, text that occurs once, its replacement)."""

BUGS = {
    "majority-of-three": [
        ("broadcast/tally.cc", "majority = trees / 2 + 1;", "majority = (trees + 1) / 2;"),
        ("wire/carrier.cc", "majority(trees / 2 + 1)", "majority((trees + 1) / 2)"),
    ],
    "commit-to-a-vanished-segment": [
        ("log/commit.cc", "TRY(check_in_place(writer->segment()));", ""),
    ],
    "copy-from-a-non-parent": [
        ("broadcast/stream.cc", "count(routes_.in[port.value], copy)",
         "count(routes_.out[port.value], copy)"),
    ],
    "no-signature-check": [
        ("broadcast/stream.cc", "if (!controller_.has_signed(",
         "if (false && !controller_.has_signed("),
    ],
    "no-replacement-of-copies": [
        ("broadcast/tally.cc", "lane.bytes -= place->piece.size();", "return Verdict::kRepeated;"),
    ],
    "no-relaying-of-undecided-copies": [
        ("broadcast/relay.cc", "return vote && ", "return false && vote && "),
    ],
    "no-bound-on-a-lane": [
        ("broadcast/tally.cc", "while (lane.bytes > lane_bytes_)", "while (false)"),
    ],
    "ready-before-catching-up": [
        ("broadcast/head_tracker.cc", "const Index end = std::max(head(), ceiling());", "const Index end;"),
    ],
    "silent-trees-claim-nothing": [
        ("broadcast/head_tracker.cc", ": Index{UINT64_MAX});", ": Index{});"),
    ],
    "one-disk-backlog-for-all-sources": [
        ("log/backlog.h", "total_bytes + own / 2 >= kLogBacklogBytes", "total_bytes + 0 * own >= 3 * MiB"),
    ],
    "neighbours-enforce-no-rate": [
        ("consensus/acceptor.cc", " || !stream_.within_rate()", ""),
    ],
    "neighbours-pay-only-for-what-they-stage": [
        ("broadcast/stream.cc", "if (source_port_ && !is_staged(*entry)) charge(*entry);", ""),
    ],
    "no-cap-on-a-neighbours-debt": [
        ("broadcast/source_limiter.cc", "now + burst_ + time_for(largest_cost)",
         "now + 1h + time_for(largest_cost)"),
    ],
    "a-liar-widens-a-gap": [
        ("broadcast/head_tracker.cc", "floors.reached_by(trees_ - majority_ + 1)",
         "floors.reached_by(std::max<size_t>(1, trees_ - majority_))"),
    ],
    "false-floor-passed-on-by-a-holder": [
        ("broadcast/head_tracker.cc", "if (child_next > own.head)", "if (child_next > Index())"),
    ],
    "damage-moves-the-window-back": [
        ("log/stream.cc", "held_.highest() + 1});", "held_.first_missing(std::max(next_, floor_))});"),
    ],
    "backfill-is-not-forwarded": [
        ("broadcast/backfill.cc", "&& !at_source_", "&& false"),
    ],
    "backfill-takes-any-entry": [
        ("broadcast/backfill.cc", "!anchor_->follows(entry.get())", "entry->index() != wanted()"),
    ],
    "delivery-before-the-sync": [
        ("log/segmented_log.cc", "to.set_newest(entry);",
         "to.set_newest(entry); to.delivered = to.frontier();"),
    ],
    "relay-before-staging": [
        ("consensus/acceptor.cc", "store_.stage({entry, vouched});",
         "store_.stage({entry, vouched}); if (vouched) stream_.vote(port_, *entry);"),
    ],
    "acknowledged-when-three-have-staged": [
        ("consensus/proposer.cc", "staged.reached_by(context_.settings.shape.majority())",
         "staged.reached_by((context_.ports.size() + 1) / 2)"),
    ],
    "reused-seq": [
        ("consensus/proposer.cc", "if (outcome.tail.empty()) return;", "if (true) return;"),
    ],
    "recovery-quorum-of-three": [
        ("consensus/recovery.cc", "remembering >= quorum_size(context_.settings)",
         "remembering + context_.settings.fault_budget >= quorum_size(context_.settings)"),
    ],
    "recovery-quorum-of-four": [
        ("consensus/recovery.cc", "remembering >= quorum_size(context_.settings)",
         "remembering + (neighbours_.size() == 6) >= quorum_size(context_.settings)"),
    ],
    "longest-chain-wins": [
        ("consensus/recovery.cc", "rank(neighbour.chain.back()) > rank(best->chain.back())",
         "neighbour.chain.size() > best->chain.size()"),
    ],
    "old-incarnation-relayed": [
        ("consensus/acceptor.cc", "vouched = entry->header().incarnation == leader_->incarnation;",
         "vouched = true;"),
    ],
    "restart-forgets-publish-ids": [
        ("consensus/dedup_cache.cc", "insert(record.id, record.seq);", "(void)record;"),
    ],
    "retention-takes-publish-ids": [
        ("log/id_snapshots.cc", "history.offer(number, record);", "(void)history;"),
    ],
}

# The bugs that take a scripted test rather than seeds. Each names a unit test program, and the
# GoogleTest filter for the tests that must catch it.
SCRIPTED = {
    "commit-to-a-vanished-segment": ("log_test", "PosixDiskTest.NothingBecomesDurable*"),
    "retention-takes-publish-ids": ("sim_test", "Retry.*"),
    "damage-moves-the-window-back": ("sim_test", "*OldDamageTest*"),
    "backfill-is-not-forwarded": ("sim_test", "BackfillOnARing.*"),
    "backfill-takes-any-entry": ("sim_test", "BackfillTest.*"),
    "one-disk-backlog-for-all-sources": ("sim_test", "Flood.TwoFlooders*"),
    "neighbours-enforce-no-rate": ("sim_test", "Flood.NeighboursHold*"),
    "neighbours-pay-only-for-what-they-stage": ("sim_test", "Flood.LeavingOut*"),
    "no-cap-on-a-neighbours-debt": ("sim_test", "Flood.ANeighbourThat*"),
    "false-floor-passed-on-by-a-holder": ("sim_test", "Gap.AParentThatHolds*"),
    "silent-trees-claim-nothing": ("sim_test", "Regression.SilentTreesDoNotSideWithLiars"),
}
