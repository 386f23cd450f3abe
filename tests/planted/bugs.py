"""The bugs to plant. Each is a list of (file under src/, text that occurs once, its replacement)."""

BUGS = {
    "majority-of-three": [
        ("broadcast/tally.cc", "majority_(trees / 2 + 1)", "majority_((trees + 1) / 2)"),
        ("wire/erasure_coder.cc", "majority(trees / 2 + 1)", "majority((trees + 1) / 2)"),
    ],
    "commit-to-a-vanished-segment": [
        ("log/commit.cc", "TRY(check_in_place(writer->segment()));", ""),
    ],
    "copy-from-a-non-parent": [
        ("broadcast/tree_family.cc", "count(routes_.in[port.value], copy,",
         "count(routes_.out[port.value], copy,"),
    ],
    "a-spares-root-is-believed": [
        ("broadcast/spare_family.h", "return port != trees_.root_port();", "return true;"),
    ],
    # Each spare copy also counts as the vote of the source's own tree of that number.
    "families-share-a-tally": [
        ("broadcast/stream.cc", "++context_.port_status[port.value].copies;",
         "for (const SpareFamily& spare : spares_.families()) for (Port own : context_.ports) { "
         "const Tree tree = spare.trees().routes().in[port.value]; "
         "if (spare.trees().id() == copy.family && spare.trees().is_open(port) && "
         "routes().in[own.value] == tree && !own_.tally().find(tree, copy.index)) "
         "agenda_.counted |= own_.receive(own, copy); }"),
    ],
    "undecided-copy-passed-on-in-another-family": [
        ("broadcast/stream.cc", "return was_sent(spare->trees().send_next(port));",
         "return was_sent(spare->trees().send_next(port)) || "
         "was_sent(spare->trees().relay().send_next(port, own_.tally()));"),
    ],
    "unknown-family-taken-for-a-spare": [
        ("broadcast/spare_trees.cc", "spare.trees().id() == family)",
         "spare.trees().id().value == (family.value - 1) % 3 + 1)"),
    ],
    "requests-for-spares-are-not-passed-up": [
        ("broadcast/spare_family.cc", "open(port, asked);", ""),
    ],
    "a-request-opens-every-lane": [
        ("broadcast/spare_family.cc", "open(port, asked);", "open_all(asked, now);"),
    ],
    "spares-open-without-a-wait": [
        ("broadcast/round_trips.cc", "std::clamp(across_ * 6, kShortestSpareTimeout,",
         "std::clamp<Duration>(across_ / 1000, kShortestSpareTimeout / 1000,"),
    ],
    "spares-close-although-they-help": [
        ("broadcast/spare_family.cc", "for_itself_.note_entry(won, now);",
         "for_itself_.note_entry(false, now);"),
    ],
    "spares-never-close": [
        ("broadcast/spare_family.cc", "if (!for_itself_.is_held() && ", "if (false && "),
    ],
    "spares-carry-no-heads": [
        ("broadcast/stream.cc", "if (!spare.listens_to(port)) continue;", "continue;"),
    ],
    "spare-heads-gain-no-hearsay": [
        ("broadcast/head_tracker.cc", "caught_up_ ? hearsay_ + 1 : kUnknown",
         "caught_up_ ? hearsay_ : kUnknown"),
    ],
    "windows-reopened-without-a-limit": [
        ("broadcast/relay.cc", "if (child(port).is_repeating()) {", "if (false) {"),
    ],
    "the-log-is-read-without-a-limit": [
        ("broadcast/context.h", "if (entry) reads[port.value]", "if (false) reads[port.value]"),
    ],
    "no-bound-on-the-spares": [
        ("node/node.cc", "while (held > limit)", "while (false)"),
    ],
    "no-memory-for-the-spares": [
        ("node/node.cc", "tally_bytes + kSpareReserveBytes;", "tally_bytes / 64;"),
    ],
    "entries-are-never-pulled": [
        ("broadcast/puller.cc", "return std::min(wake, request_entries());",
         "return wake;"),
    ],
    "a-current-node-declines-parity": [
        ("broadcast/puller.cc", "return context_.is_congested() ? context_", "return true ? context_"),
    ],
    "a-pulled-entry-is-not-checked": [
        ("broadcast/puller.cc", "entry && entry->id() == request->id && entry->body_matches()",
         "entry"),
    ],
    "a-pull-is-never-repeated": [
        ("broadcast/puller.cc", "request.supplier && now < due) return due;",
         "request.supplier) return std::max(due, now + 1s);"),
    ],
    "liars-stretch-the-pull-timeout": [
        ("broadcast/puller.cc", "std::max(for_load, round_",
         "std::max(std::max(for_load, times.reached_by(1)), round_"),
    ],
    "two-liars-claim-a-backlog": [
        ("broadcast/link_scheduler.cc", "is_full)) > fault_budget_)", "is_full)) >= fault_budget_)"),
    ],
    "pulls-ignore-the-round-trip": [
        ("broadcast/puller.cc", "return std::max(for_load, round_trips.reached_by(rank));",
         "return for_load;"),
    ],
    "links-ignore-their-credit": [
        ("broadcast/link_credit.h", "return sent_ - acknowledged_ < window_",
         "return sent_ - acknowledged_ < 4 * window_"),
    ],
    "one-neighbour-stretches-every-timeout": [
        ("broadcast/round_trips.cc", "rank = context_.settings.fault_budget + 1;", "rank = 1;"),
    ],
    "two-neighbours-stretch-every-timeout": [
        ("broadcast/round_trips.cc", "settings.fault_budget + 1;", "settings.fault_budget;"),
    ],
    "a-pause-counts-as-a-round-trip": [
        ("broadcast/round_trips.cc", "kMostTimesEstimate = 4;", "kMostTimesEstimate = 1000;"),
    ],
    "spares-ignore-the-round-trip": [
        ("broadcast/round_trips.cc", "kShortestSpareTimeout, kLongestSpareTimeout",
         "kShortestSpareTimeout, kShortestSpareTimeout"),
    ],
    "bare-votes-never-get-their-shards": [
        ("broadcast/child_progress.cc", "++index) offer_shard(index);", "++index) continue;"),
    ],
    "no-signature-check": [
        ("broadcast/stream.cc", "if (!controller_.has_signed(",
         "if (false && !controller_.has_signed("),
    ],
    "any-mac-is-good": [
        ("broadcast/settings.cc", " && is_seal_mac(*mac, *key.mac_key, seal)", ""),
    ],
    # One relay keeps every twelfth frame of MACs until the next comes, so none is lost.
    "some-macs-are-late": [
        ("broadcast/mac_tree.h", "uint64_t late_ = 0;", "uint64_t late_ = 0; Index held_index_; Bytes held_;"),
        ("broadcast/mac_tree.cc", "send(frame.index, frame.macs);",
         "if (!held_.empty()) send(held_index_, held_); held_.clear(); held_index_ = frame.index; "
         "if (context_.settings.self != NodeId(13) || frame.index.value % 12 != 0) return send(frame.index, frame.macs); "
         "held_.assign(frame.macs.begin(), frame.macs.end());"),
    ],
    "acceptors-check-no-signature": [
        ("consensus/acceptor.cc", "if (leader_->is_refused) return false;", "return true;"),
    ],
    "a-checked-seal-covers-any-entry": [
        ("broadcast/settings.cc", "(is_known)) return entry.is_named_by_seal();", "(is_known)) return true;"),
    ],
    "a-checked-seal-holds-for-every-key": [
        ("broadcast/settings.cc", "last.verifier == key.verifier.get() && ", ""),
    ],
    "a-stretch-of-one-may-be-spelt-out": [
        ("wire/entry.cc", "stretch.size() > 2 * sizeof(Digest)", "stretch.size() >= 2 * sizeof(Digest)"),
    ],
    "no-replacement-of-copies": [
        ("broadcast/tally.cc", "lane.bytes -= lane_cost(place->shard_bytes);", "return Verdict::kRepeated;"),
    ],
    "no-relaying-of-undecided-copies": [
        ("broadcast/relay.cc", "if (!vote || !may_pass_on(", "if (true || !may_pass_on("),
    ],
    "no-bound-on-a-lane": [
        ("broadcast/tally.cc", "if (lane.bytes <= lane_bytes_) return;", "return;"),
    ],
    "ready-before-catching-up": [
        ("broadcast/head_tracker.cc", "const Index end = std::max(end_, logged_elsewhere_);", "const Index end;"),
    ],
    "slow-links-go-unnoticed": [
        ("broadcast/head_tracker.cc", "claim.told_delay + claim.link_delay", "claim.told_delay"),
    ],
    "idle-links-are-not-pinged": [
        ("broadcast/round_trips.cc", "kIdleProbeEvery = 1s;", "kIdleProbeEvery = 1000h;"),
    ],
    "three-trees-confirm-an-arrival": [
        ("rollcall/clerk.cc", "settings_.shape.majority()", "enough(node)"),
    ],
    "delays-do-not-add-up": [
        ("broadcast/head_tracker.cc", "claim.told_delay + claim.link_delay", "claim.link_delay"),
    ],
    "silent-trees-claim-nothing": [
        ("broadcast/head_tracker.cc", "claim.hearsay < kLate ? claim.head : Index{UINT64_MAX}",
         "claim.hearsay < kLate ? claim.head : Index{}"),
        ("broadcast/head_tracker.cc", "firm_hearsay < kLate ? claim.head : Index{UINT64_MAX}",
         "firm_hearsay < kLate ? claim.head : Index{}"),
    ],
    "one-disk-backlog-for-all-sources": [
        ("log/backlog.h", "total_bytes + own / 2 >= kLogBacklogBytes", "total_bytes + 0 * own >= 3 * MiB"),
    ],
    "neighbours-enforce-no-rate": [
        ("consensus/acceptor.cc", "!stream_.within_rate() || ", ""),
    ],
    "neighbours-pay-only-for-what-they-stage": [
        ("broadcast/stream.cc", "charge(decided);", ""),
    ],
    "no-cap-on-a-neighbours-debt": [
        ("broadcast/source_limiter.cc", "now + burst_ + time_for(largest_cost_s)",
         "now + 1h + time_for(largest_cost_s)"),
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
        ("broadcast/backfill.cc", "!at_source_) {", "false) {"),
    ],
    "backfill-takes-any-entry": [
        ("broadcast/backfill.cc", "!follows(*anchor_, entry.get())", "entry->index() != wanted()"),
    ],
    "delivery-before-the-sync": [
        ("log/segmented_log.cc", "to.set_newest(entry);",
         "to.set_newest(entry); to.delivered = to.frontier();"),
    ],
    "relay-before-staging": [
        ("consensus/acceptor.cc", "stream_.charge(*entry);",
         "stream_.charge(*entry); if (vouched) stream_.vote(*entry);"),
    ],
    "accepted-before-the-sync": [
        ("consensus/acceptor.cc", " && unsynced.front().lsn <= store_.durable()", ""),
    ],
    "vote-before-the-certificate": [
        ("consensus/acceptor.cc", "const EntryId& entry = unsynced.front().entry;",
         "const EntryId& entry = unsynced.front().entry; "
         "if (auto* own = log_.find_staged(unsynced.front().entry.index)) stream_.vote(*own->entry);"),
    ],
    "acknowledged-when-three-have-staged": [
        ("consensus/attestor.cc", "settings_.shape.majority()", "(settings_.shape.links() + 1) / 2"),
        ("consensus/replicator.cc", "is_ready_for(accepted, context_.settings.shape.majority(), port)",
         "is_ready_for(accepted, (context_.ports.size() + 1) / 2, port)"),
    ],
    "reused-seq": [
        ("consensus/proposer.cc", "for (EntryPtr& entry : outcome.tail) propose(std::move(entry));", ""),
    ],
    "recovery-quorum-of-three": [
        ("consensus/recovery.cc", "quorum = quorum_size(context_.settings);",
         "quorum = quorum_size(context_.settings) - context_.settings.fault_budget;"),
    ],
    "recovery-quorum-of-four": [
        ("consensus/recovery.cc", "quorum = quorum_size(context_.settings);",
         "quorum = quorum_size(context_.settings) - (neighbours_.size() == 6);"),
    ],
    "promises-of-different-times-add-up": [
        ("consensus/recovery.cc", "if (!is_quorum_at_one_moment()) return std::nullopt;", ""),
    ],
    "statements-outlast-their-run": [
        ("consensus/attestor.cc", "if (listed[author][author] == present[author])", "(void)present;"),
    ],
    "a-later-lie-counts-from-the-start-of-its-run": [
        ("consensus/peer_poll.cc", ".heard_since = polls_made_,",
         ".heard_since = answer ? answer->heard_since : polls_made_,"),
    ],
    "a-thiefs-tip-is-adopted": [
        ("consensus/recovery.cc", "is_complete(neighbour) && !neighbour.is_unproven", "is_complete(neighbour)"),
    ],
    "longest-chain-wins": [
        ("consensus/recovery.cc", "rank(neighbour.chain.back()) > rank(best->chain.back())",
         "neighbour.chain.size() > best->chain.size()"),
    ],
    "old-incarnation-vouched-for": [
        ("consensus/acceptor.cc",
         "vouched = entry->header().incarnation == leader_->lead.incarnation &&", "vouched ="),
    ],
    "signature-without-its-leading-zero": [
        ("wire/rsa.cc", "if (signature.size() != signature_bytes_) return false;", ""),
    ],
    "controllers-copies-passed-on-unconfirmed": [
        ("broadcast/relay.cc", "> context_.settings.confirmations()", "> 0"),
    ],
    "controllers-copies-confirmed-by-one-tree": [
        ("broadcast/relay.cc", "> context_.settings.confirmations()",
         "> std::min<size_t>(1, context_.settings.confirmations())"),
    ],
    "a-lost-disk-passes-on-the-controllers-copies": [
        ("broadcast/relay.cc", "vote.certified ||",
         "vote.certified || context_.store.acceptor_state(source_).forgot ||"),
    ],
    "copies-outlast-their-link": [
        ("broadcast/tree_family.cc", "  retract(port, tally_.next());\n", ""),
    ],
    "a-retraction-is-not-passed-on": [
        ("broadcast/tree_family.cc", "  relay_.retract(tree, std::max(from, tally_.next()));\n", ""),
    ],
    "committed-entries-are-no-head": [
        ("broadcast/stream_report.cc", "range.head = std::max(range.head, known);", ""),
    ],
    "staged-entries-denied-after-a-start": [
        ("broadcast/stream_report.cc", "if (unsure_up_to_ >= next()) return true;", ""),
    ],
    "controllers-range-believed": [
        ("broadcast/stream_report.cc",
         "range.head = std::min(range.head, std::max(next() - 1, confirmed));", ""),
    ],
    "lock-dropped-without-a-release": [
        ("consensus/acceptor.cc", "is_locked_against(*entry) || ", ""),
    ],
    "release-from-the-same-incarnation": [
        ("consensus/acceptor.cc", "release.promised > locked", "release.promised >= locked"),
    ],
    "release-by-three": [
        ("consensus/attestor.cc", "settings_.release_quorum()",
         "settings_.release_quorum() - (settings_.shape.links() == 6)"),
    ],
    "no-termination": [
        ("consensus/termination.cc", "send_detour(context_, stream_, peer, peer, frame);",
         "(void)peer, (void)frame;"),
    ],
    "inherited-locks-wait-for-a-statement": [
        ("consensus/acceptor.cc", "termination_.vouch_for_inherited();", ""),
    ],
    "no-fence": [
        ("broadcast/settings.cc", "return generation_of(entry.header().incarnation) != owner;",
         "return false;"),
    ],
    "recovery-stops-short-of-the-fence": [
        ("consensus/recovery.cc", "return stream_.next() <= stream_.controller().fence() && !best();",
         "return false;"),
    ],
    "a-tip-inside-a-gap-is-ignored": [
        ("consensus/recovery.cc", "neighbour.tip_rank = rank(tip);", ""),
    ],
    "trimmed-entries-never-proposed": [
        ("consensus/replicator.cc", "return fetch_trimmed(port, index, floor);", "return nullptr;"),
    ],
    "generation-not-checked": [
        ("consensus/acceptor_recovery.cc", "if (generation_of(incarnation) == expected) return true;",
         "return true;"),
    ],
    "certificates-outlast-a-revocation": [
        ("consensus/attestor.cc", "controller_.generation(), ", ""),
    ],
    "restart-forgets-publish-ids": [
        ("consensus/dedup_cache.cc", "insert(record.id, record.seq);", "(void)record;"),
    ],
    "retention-takes-publish-ids": [
        ("log/id_snapshots.cc", "history.offer(number, record);", "(void)history;"),
    ],
    "rates-count-compressed-bytes": [
        ("broadcast/stream.h", "entry.counted_size()", "entry.bytes().size()"),
    ],
    "an-entry-expands-without-a-bound": [
        ("wire/entry.cc", "entry->uncompressed_size_ > kMaxEntryBytes", "false"),
    ],
    "a-match-may-have-offset-zero": [
        ("wire/compression.cc", "if (offset == 0 || offset > written_ || length > unwritten()) return false;",
         "if (offset > written_ || length > unwritten()) return false; "
         "if (offset == 0) return (written_ += length) > 0;"),
    ],
}

# The bugs that take a scripted test rather than seeds. Each names a unit test program, and the
# GoogleTest filter for the tests that must catch it.
SCRIPTED = {
    "a-lost-disk-passes-on-the-controllers-copies":
        ("sim_test", "ReimagedAcceptor.DoesNotPassThemOn*"),
    "copies-outlast-their-link": ("sim_test", "RepairedLiar.DoesNotHelp*"),
    "a-retraction-is-not-passed-on": ("sim_test", "RepairedLiar.DoesNotHelp*"),
    "promises-of-different-times-add-up": ("sim_test", "StalePromise.Of*"),
    "statements-outlast-their-run": ("sim_test", "StaleStatement.*"),
    "a-later-lie-counts-from-the-start-of-its-run": ("sim_test", "CatchUpTest.ADenialFromAnOldDisk*"),
    "any-mac-is-good": ("sim_test", "NodeWithMacs.Refuses*"),
    "some-macs-are-late": ("sim_test", "*LoadedTorusWithMacs.*"),
    "acceptors-check-no-signature": ("sim_test", "CompromisedController.CannotSplitTheNodesWithGoodMacs*"),
    "a-checked-seal-covers-any-entry": ("sim_test", "StretchAtANode.ASealThat*"),
    "a-checked-seal-holds-for-every-key": ("sim_test", "StretchAtANode.AKeysTerm*"),
    "a-stretch-of-one-may-be-spelt-out": ("wire_test", "Stretch.OfOneEntry*"),
    "one-neighbour-stretches-every-timeout": ("sim_test", "*ShardsBesideASlowController*"),
    "two-neighbours-stretch-every-timeout": ("sim_test", "RoundTrip.IsNotRaisedByTwoLiars*"),
    "a-pause-counts-as-a-round-trip": ("sim_test", "*RoundTripAcrossAPause*"),
    "spares-ignore-the-round-trip": ("sim_test", "JitteryNetwork.OpensNo*"),
    "entries-are-never-pulled": ("sim_test", "SpoiledShards.*"),
    "a-current-node-declines-parity": ("sim_test", "ShardsWithout.*/0"),
    "a-pulled-entry-is-not-checked": ("sim_test", "PullsBesideLiars.*"),
    "a-pull-is-never-repeated": ("sim_test", "PullsBesideLiars.*"),
    "liars-stretch-the-pull-timeout": ("sim_test", "Pulls.SuppliersThatGrow*"),
    "two-liars-claim-a-backlog": ("broadcast_test", "LinkSchedulerTest.ANodeIsCongested*"),
    "pulls-ignore-the-round-trip": ("sim_test", "PullsOverLongHops.*"),
    "links-ignore-their-credit": ("broadcast_test", "LinkSchedulerTest.SendsOneWindow*"),
    "bare-votes-never-get-their-shards": ("sim_test", "Shards.FollowBareVotes*"),
    "rates-count-compressed-bytes": ("sim_test", "Flood.CompressionBuys*"),
    "an-entry-expands-without-a-bound": ("wire_test", "Entry.MustFit*"),
    "a-match-may-have-offset-zero": ("wire_test", "Compression.*"),
    "unknown-family-taken-for-a-spare": ("sim_test", "SpareForgery.AFamilyThat*"),
    "requests-for-spares-are-not-passed-up": ("sim_test", "Spares.ARequestClimbs*"),
    "a-request-opens-every-lane": ("sim_test", "ScarceMemory.ALiarThatAsks*"),
    "spares-open-without-a-wait": ("sim_test", "Spares.CostNothing*"),
    "spares-close-although-they-help": ("sim_test", "Spares.AnOutageCosts*"),
    "spares-never-close": ("sim_test", "Spares.CloseOnce*"),
    "spares-carry-no-heads": ("sim_test", "Spares.ANodeThatLives*"),
    "slow-links-go-unnoticed": ("sim_test", "Staleness.*"),
    "idle-links-are-not-pinged": ("sim_test", "*StalenessAfterALull.*"),
    "three-trees-confirm-an-arrival": ("rollcall_test", "RollCall.*ThreeLiars*"),
    "committed-entries-are-no-head": ("sim_test", "Acknowledged.ABurst*"),
    "staged-entries-denied-after-a-start": ("sim_test", "Acknowledged.SoDoThoseWhoHaveOnly*"),
    "delays-do-not-add-up": ("sim_test", "StalenessOnALongTorus.*:*StalenessAfterALull.*"),
    "spare-heads-gain-no-hearsay": ("sim_test", "Spares.ABlockThat*"),
    "windows-reopened-without-a-limit": ("sim_test", "AttackOnARelay.ClosingAndOpening*"),
    "the-log-is-read-without-a-limit": ("sim_test", "AttackOnARelay.ReopenedWindows*"),
    "no-bound-on-the-spares": ("sim_test", "ScarceMemory.IsNotExceededWhen*"),
    "no-memory-for-the-spares": ("sim_test", "ScarceMemory.*"),
    "certificates-outlast-a-revocation": ("sim_test", "CompromisedController.LeavesNoCertificate*"),
    "inherited-locks-wait-for-a-statement": ("sim_test", "ThreeHoldersAndAPromise.*IfTheyKeepRunning"),
    "recovery-stops-short-of-the-fence": ("sim_test", "CompromisedController.ItsSuccessorWaits*"),
    "old-incarnation-vouched-for": ("sim_test", "ManyRestarts.ThatDoNotFitAreEnded*"),
    "a-thiefs-tip-is-adopted": ("sim_test", "FalseTip.AMessageUnderAStolen*"),
    "a-tip-inside-a-gap-is-ignored": ("sim_test", "RecoveryAfterAGap.*"),
    "trimmed-entries-never-proposed": ("sim_test", "RestartedController.ProposesAgain*"),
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

# These run in CI. Each but the first has once been in the system.
SAMPLE = [
    "a-spares-root-is-believed",
    "signature-without-its-leading-zero",
    "no-fence",
    "generation-not-checked",
    "controllers-copies-passed-on-unconfirmed",
    "one-disk-backlog-for-all-sources",
    "no-termination",
    "a-liar-widens-a-gap",
    "controllers-range-believed",
]
