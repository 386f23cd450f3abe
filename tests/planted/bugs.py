"""The bugs to plant. Each is a list of (pattern, replacement), one for each statement under src/ that
stands below a comment `// planted: NAME`. markers.py says how a pattern is matched.
"""

WHOLE = None  # in place of a pattern: the whole statement

BUGS = {
    "a-fence-lock-does-not-bind": [("own_.lock.round > 0 ? own_.lock.ends :", "")],
    "a-fence-lock-needs-no-proof": [("ballot.lock.round > own_.lock.round &&", "false &&")],
    "a-sentinel-votes-in-a-round-that-it-has-left": [("own_.lock.round >= own_.proposal.round", "true")],
    "a-fence-ballot-is-forgotten": [(WHOLE, "saved_ = FenceBallot();")],
    "a-fence-may-lie-below-a-settled-entry": [("< settings_.sentinel_quorum", "== 0")],
    "one-sentinel-can-name-the-fence": [("<= settings_.fault_budget", "== 0")],
    "a-fence-needs-no-word-of-the-neighbours": [("settings.shape.majority()", "2")],
    "a-fence-may-lie-on-a-rival-chain": [("holder.holds(entry)", "true")],
    "one-neighbour-can-name-the-fence": [("> settings.fault_budget", "+ 1 >= settings.fault_budget")],
    "a-restart-forgets-the-last-vote": [(WHOLE, "")],
    "too-few-hold-the-last-vote": [(WHOLE, "")],
    "nobody-finishes-the-stream-up-to-its-fence": [("!key.starts_after", "true")],
    "acceptors-vote-while-the-fence-is-chosen": [(WHOLE, "")],
    "a-stopping-stream-settles": [("controller &&", "false &&")],
    "a-new-node-key-begins-no-new-run": [(WHOLE, "if (old) return old;")],
    "majority-of-three": [
        ("majority_(trees / 2 + 1)", "majority_((trees + 1) / 2)"),
        ("majority(trees / 2 + 1)", "majority((trees + 1) / 2)"),
    ],
    "commit-to-a-vanished-segment": [
        (WHOLE, ""),
    ],
    "copy-from-a-non-parent": [
        ("count(routes_.in[port.value], copy,", "count(routes_.out[port.value], copy,"),
    ],
    "a-spares-root-is-believed": [
        ("return port != trees_.root_port();", "return true;"),
    ],
    # Each spare copy also counts as the vote of the source's own tree of that number.
    "families-share-a-tally": [
        ("++context_.port_status[port.value].copies;",
         "for (const SpareFamily& spare : spares_.families()) for (Port own : context_.ports) { "
         "const Tree tree = spare.trees().routes().in[port.value]; "
         "if (spare.trees().id() == copy.family && spare.trees().is_open(port) && "
         "routes().in[own.value] == tree && !own_.tally().find(tree, copy.index)) "
         "if (own_.receive(own, copy)) ask_for_step(); }"),
    ],
    "undecided-copy-passed-on-in-another-family": [
        ("return was_sent(spare->trees().send_next(port));",
         "return was_sent(spare->trees().send_next(port)) || "
         "was_sent(spare->trees().relay().send_next(port, own_.tally()));"),
    ],
    "unknown-family-taken-for-a-spare": [
        ("spare.trees().id() == family)", "spare.trees().id().value == (family.value - 1) % 3 + 1)"),
    ],
    "requests-for-spares-are-not-passed-up": [
        (WHOLE, ""),
    ],
    "a-request-opens-every-lane": [
        ("open(port, asked);", "open_all(asked, now);"),
    ],
    "spares-open-without-a-wait": [
        ("std::clamp(wait, kShortestSpareTimeout,",
         "std::clamp<Duration>(wait / 1000, kShortestSpareTimeout / 1000,"),
    ],
    "spares-close-although-they-help": [
        ("for_itself_.note_entry(won, now);", "for_itself_.note_entry(false, now);"),
    ],
    "spares-never-close": [
        ("if (!for_itself_.is_held() && ", "if (false && "),
    ],
    "windows-reopened-without-a-limit": [
        (WHOLE, "if (false) {"),
    ],
    "the-log-is-read-without-a-limit": [
        ("if (entry) reads[port.value]", "if (false) reads[port.value]"),
    ],
    "no-bound-on-the-spares": [
        ("while (held > limit)", "while (false)"),
    ],
    "no-memory-for-the-spares": [
        ("tally_bytes + kSpareReserveBytes;", "tally_bytes / 64;"),
    ],
    "entries-are-never-pulled": [
        ("return std::min(wake, request_entries());", "return wake;"),
    ],
    "a-current-node-declines-parity": [
        ("return context_.is_congested() ? context_", "return true ? context_"),
    ],
    "a-pulled-entry-is-not-checked": [
        ("entry && entry->id() == request->id && entry->body_matches()", "entry"),
    ],
    "an-entry-is-read-for-each-vote": [("recent ?", "false && recent ?")],
    "a-run-is-not-chained": [("!empty() && entry->header()", "false && entry->header()")],
    "the-bodies-of-a-run-are-not-checked": [("!entry->body_matches()", "false")],
    "any-majority-proves-a-run": [("if (majority->digest", "if (false && majority->digest")],
    "a-run-has-no-end": [("received_ > credit_", "false")],
    "a-slow-supplier-is-kept": [("+ patience() *", "+ 1h + patience() *")],
    "the-bulk-path-is-never-left": [("+ kLongestStall", "+ 1h")],
    "a-pull-is-never-repeated": [
        ("request.supplier && now < due) return due;", "request.supplier) return std::max(due, now + 1s);"),
    ],
    "liars-stretch-the-pull-timeout": [
        ("std::max(for_load, round_", "std::max(std::max(for_load, times.reached_by(1)), round_"),
    ],
    "two-liars-claim-a-backlog": [
        ("is_full)) > fault_budget_)", "is_full)) >= fault_budget_)"),
    ],
    "pulls-ignore-the-round-trip": [
        ("return std::max(for_load, round_trips.reached_by(rank));", "return for_load;"),
    ],
    "links-ignore-their-credit": [
        ("return sent_ - acknowledged_ < window_", "return sent_ - acknowledged_ < 4 * window_"),
    ],
    "one-neighbour-stretches-every-timeout": [
        ("rank = context_.settings.fault_budget + 1;", "rank = 1;"),
    ],
    "two-neighbours-stretch-every-timeout": [
        ("settings.fault_budget + 1;", "settings.fault_budget;"),
    ],
    "a-pause-counts-as-a-round-trip": [
        ("kMostTimesEstimate = 4;", "kMostTimesEstimate = 1000;"),
    ],
    "spares-ignore-the-round-trip": [
        ("kShortestSpareTimeout, kLongestSpareTimeout", "kShortestSpareTimeout, kShortestSpareTimeout"),
    ],
    "bare-votes-never-get-their-shards": [
        ("++index) offer_shard(index);", "++index) continue;"),
    ],
    "no-signature-check": [
        (WHOLE, "return kValid;"),
    ],
    "any-mac-is-good": [
        ("is_seal_mac(mac, *key.mac_key, seal)", "!mac.empty()"),
    ],
    # Each relay keeps every twelfth frame of MACs until the next comes, so none is lost.
    "some-macs-are-late": [
        ("uint64_t late_ = 0;", "uint64_t late_ = 0; Index held_index_[2]; Bytes held_[2];"),
        ("pass_on(frame);",
         "Bytes& held = held_[frame.tree]; "
         "if (!held.empty()) pass_on({source_, held_index_[frame.tree], held, frame.tree}); "
         "held.clear(); held_index_[frame.tree] = frame.index; "
         "if (frame.index.value % 12 != 0) return pass_on(frame); "
         "held.assign(frame.macs.begin(), frame.macs.end());"),
    ],
    "acceptors-check-no-signature": [
        (WHOLE, "return true;"),
    ],
    "a-checked-seal-covers-any-entry": [
        ("(is_known)) return entry.is_named_by_seal();", "(is_known)) return true;"),
    ],
    "a-checked-seal-holds-for-every-key": [
        ("its_verifier_ == key.verifier.get() && ", ""),
    ],
    "a-stretch-of-one-may-be-spelt-out": [
        ("stretch.size() > 2 * sizeof(Digest)", "stretch.size() >= 2 * sizeof(Digest)"),
    ],
    "no-replacement-of-copies": [
        (WHOLE, "return Verdict::kRepeated;"),
    ],
    "no-relaying-of-undecided-copies": [
        ("if (!vote || !may_pass_on(", "if (true || !may_pass_on("),
    ],
    "no-bound-on-a-lane": [
        (WHOLE, "return;"),
    ],
    "ready-before-catching-up": [
        ("advance(track, now).keeps_up", "true"),
    ],
    "a-lost-entry-stays-counted": [
        (WHOLE, ""),
    ],
    "old-statements-settle": [
        ("= current", "= SentinelSet().set()"),
    ],
    "doubt-ends-while-the-old-word-counts": [
        ("last_loss() + kWordOutlastsDisk", "last_loss()"),
    ],
    "ten-sentinels-settle": [
        ("settled_, quorum,", "settled_, quorum - 1,"),
    ],
    "positions-count-without-their-digests": [
        (WHOLE, ""),
    ],
    "a-sentinel-in-doubt-makes-nodes-fresh": [
        ("trusting ?", "trusting || true ?"),
    ],
    "a-sentinel-states-what-is-not-on-disk": [
        ("store_.durable_next(source)", "store_.next(source)"),
    ],
    "a-term-begins-before-a-quorum-has-its-keys": [("< copy_->last_seq()", "< Seq()")],
    "acks-are-not-checked": [("!is_same_mac(*mac, ack.mac)", "false")],
    "old-acks-settle": [("> now - kFreshFor", "> now - 1000 * kFreshFor")],
    "ten-acks-settle": [("quorum", "quorum - 1")],
    "an-ack-counts-without-its-digest": [("text(entry,", "text(entry.size(),")],
    "an-ack-counts-under-any-manifest": [("manifest_id(settings)", "{}")],
    "an-ack-is-taken-from-any-link": [("== 0", "== 0 && false")],
    "an-ack-settles-a-hole": [("position.held < position.last.index", "false")],
    "an-ack-vouches-for-what-was-skipped": [("word.run_start <= first", "true")],
    "an-ack-vouches-for-state-that-is-lacking": [("word.has_state", "true")],
    "a-heartbeat-hides-what-was-acked": [("for (", "has_news_ = false; for (")],
    "a-run-spans-a-skip": [("entry.index() != run.next", "run.start == Seq()")],
    "a-sentinel-vouches-for-state-that-it-lacks": [(WHOLE, "")],
    "a-settled-message-is-acknowledged": [(WHOLE, "if (seq > parts_.quorum.settled_seq(parts_.own)) return false;")],
    "a-value-is-acknowledged-with-its-message": [(WHOLE, "")],
    "a-key-is-denied-on-old-statements": [("now - wait.asked_at", "kMaxValueAge")],
    "a-message-goes-ahead-of-its-value": [(WHOLE, "")],
    "a-restart-forgets-what-has-settled": [(WHOLE, "")],
    "a-leap-settles-its-hole": [
        (WHOLE, ""),
    ],
    "doubters-end-each-others-doubts": [
        ("sound == 0", "sound > 0"),
    ],
    "an-old-manifest-is-fresh": [
        (WHOLE, "return true;"),
    ],
    "a-wiped-sentinel-vouches-for-a-later-stream": [
        (WHOLE, "add_streams(false);"),
    ],
    "votes-are-not-checked": [
        ("return verifier", "return true || verifier"),
    ],
    "a-few-votes-make-a-certificate": [
        ("votes.size() < needed", "votes.empty()"),
    ],
    "a-vote-counts-twice": [
        ("std::greater_equal()", "std::greater()"),
    ],
    "false-certificates-are-checked-without-end": [
        (WHOLE, ""),
    ],
    "a-sentinel-chooses-an-unsigned-change": [
        ("apply_change(", "preview_change("),
    ],
    "a-wiped-sentinel-chooses-again": [
        ("has_lost_disk || ", ""),
    ],
    "a-restart-forgets-the-choice": [
        (WHOLE, "return true;"),
    ],
    "a-ballot-is-stated-before-it-is-durable": [
        (WHOLE, ""),
    ],
    "expired-choices-count": [
        ("heard.as_of >= now - kFreshFor && ", ""),
    ],
    "a-choice-is-a-vote": [
        (">= settings_.sentinel_quorum", "> 0"),
    ],
    "a-new-choice-while-the-old-one-counts": [
        (" + quorum::kWordOutlastsDisk", ""),
    ],
    "doubters-witness-for-each-other": [
        ("quorum.is_forced()", "true"),
    ],
    "a-change-is-in-force-before-a-quorum-has-it": [
        ("adopters >= quorum_.size()", "true"),
    ],
    "an-earlier-run-is-dated": [
        ("|| run != reading_->run || number < reading_->number", "|| (run & number & 0)"),
    ],
    "heartbeats-are-not-checked": [
        ("!= origin.heartbeat.preimage", "!= origin.heartbeat.preimage && false"),
    ],
    "statements-are-not-checked": [
        ("&& !checker_", "&& false && !checker_"),
    ],
    "enclosures-are-not-checked": [(WHOLE, "")],
    "responses-are-not-checked": [
        (WHOLE, ""),
    ],
    "restored-sentinels-vouch-for-each-other": [
        (WHOLE, "const bool is_level = true;"),
    ],
    "a-cut-off-plane-keeps-nodes-unready": [
        ("quorum.logged_beyond_plane(source)", "logged"),
    ],
    "old-statements-keep-a-node-ready": [
        ("<= kMaxReadyAge", "< kUnknownAge"),
    ],
    "a-stopped-stream-keeps-nodes-unready": [
        ("now < track.logged_at + kMaxReadyAge", "true"),
    ],
    "late-statements-go-unnoticed": [
        (">= index", "== Index(UINT64_MAX)"),
    ],
    "slow-links-go-unnoticed": [
        (" && context_.round_trips.delay(port) < kMaxLag", ""),
    ],
    "idle-links-are-not-pinged": [
        ("kIdleProbeEvery = 1s;", "kIdleProbeEvery = 1000h;"),
    ],
    "three-trees-confirm-an-arrival": [
        ("settings_.shape.majority()", "enough(node)"),
    ],
    "one-disk-backlog-for-all-sources": [
        ("total_bytes + own / 2 >= kLogBacklogBytes", "total_bytes + 0 * own >= 3 * MiB"),
    ],
    "neighbours-enforce-no-rate": [
        ("!stream_.within_rate() || ", ""),
    ],
    "neighbours-pay-only-for-what-they-stage": [
        (WHOLE, ""),
    ],
    "no-cap-on-a-neighbours-debt": [
        ("now + burst_ + time_for(largest_cost_s)", "now + 1h + time_for(largest_cost_s)"),
    ],
    "a-liar-widens-a-gap": [
        ("floors.reached_by(trees_ - majority_ + 1)",
         "floors.reached_by(std::max<size_t>(1, trees_ - majority_))"),
    ],
    "false-floor-passed-on-by-a-holder": [
        ("if (child_next > own.head)", "if (child_next > Index())"),
    ],
    "damage-moves-the-window-back": [
        ("held_.highest() + 1});", "held_.first_missing(std::max(next_, floor_))});"),
    ],
    "backfill-is-not-forwarded": [
        ("!at_source_) {", "false) {"),
    ],
    "backfill-takes-any-entry": [
        ("walk_->verify(bytes);",
         "Entry::decode_copy(bytes); if (!entry || !entry->body_matches() || entry->index() != wanted()) break;"),
    ],
    "delivery-before-the-sync": [
        ("to.set_newest(entry);", "to.set_newest(entry); to.delivered = to.frontier();"),
    ],
    "relay-before-staging": [
        ("stream_.charge(*entry);", "stream_.charge(*entry); if (vouched) stream_.vote(*entry);"),
    ],
    "accepted-before-the-sync": [
        (" && unsynced.front().lsn <= store_.durable()", ""),
    ],
    "vote-before-the-certificate": [
        ("const EntryId& entry = unsynced.front().entry;",
         "const EntryId& entry = unsynced.front().entry; "
         "if (auto* own = log_.find_staged(unsynced.front().entry.index)) stream_.vote(*own->entry);"),
    ],
    "acknowledged-when-three-have-staged": [
        ("settings_.shape.majority()", "(settings_.shape.links() + 1) / 2"),
        ("is_ready_for(accepted, context_.settings.shape.majority(), port)",
         "is_ready_for(accepted, (context_.ports.size() + 1) / 2, port)"),
    ],
    "a-restart-adopts-without-the-sentinels": [
        (WHOLE, "return true;"),
    ],
    "publishes-before-the-closing-entry-settles": [
        (WHOLE, "has_passed_ = closing > Index();"),
    ],
    "late-accept-without-the-sentinels": [
        (WHOLE, ""),
    ],
    "unsettled-entries-are-skipped": [
        (WHOLE, "const Index settled_end = to;"),
    ],
    "unsettled-holes-are-given-up": [
        ("is_settled ? 0 : context_.settings.fault_budget", "is_settled ? 0 : 0"),
    ],
    "a-controller-outruns-the-quorum": [
        ("is_full && !has_let_go_", "false"),
    ],
    "reused-seq": [
        (WHOLE, ""),
    ],
    "recovery-quorum-of-three": [
        ("quorum = quorum_size(context_.settings);",
         "quorum = quorum_size(context_.settings) - context_.settings.fault_budget;"),
    ],
    "recovery-quorum-of-four": [
        ("quorum = quorum_size(context_.settings);",
         "quorum = quorum_size(context_.settings) - (neighbours_.size() == 6);"),
    ],
    "promises-of-different-times-add-up": [
        (WHOLE, ""),
    ],
    "statements-outlast-their-run": [
        ("if (listed[author][author] == present[author])", "(void)present;"),
    ],
    "a-later-lie-counts-from-the-start-of-its-run": [
        (".heard_since = polls_made_,", ".heard_since = answer ? answer->heard_since : polls_made_,"),
    ],
    "a-lost-disk-forgets-only-the-first-controllers": [
        (WHOLE, "return;"),
    ],
    "an-entry-waits-past-its-version": [
        (WHOLE, "waits_for_manifest_ = false;"),
    ],
    "windows-go-to-neighbours-without-the-stream": [
        ("|| !is_shared_with(port)", ""),
    ],
    "entries-judged-by-the-newest-version": [
        ("entry.header().manifest", "settings_.manifest"),
    ],
    "a-thiefs-tip-is-adopted": [
        ("is_complete(neighbour) && !neighbour.is_unproven", "is_complete(neighbour)"),
    ],
    "longest-chain-wins": [
        ("rank(neighbour.chain.top()) > rank(best->chain.top())",
         "neighbour.chain.links().size() > best->chain.links().size()"),
    ],
    "old-incarnation-vouched-for": [
        ("vouched = entry->header().incarnation == leader_->lead.incarnation &&", "vouched ="),
    ],
    "signature-without-its-leading-zero": [
        (WHOLE, ""),
    ],
    "controllers-copies-passed-on-unconfirmed": [
        ("> context_.settings.confirmations()", "> 0"),
    ],
    "controllers-copies-confirmed-by-one-tree": [
        ("> context_.settings.confirmations()", "> std::min<size_t>(1, context_.settings.confirmations())"),
    ],
    "a-lost-disk-passes-on-the-controllers-copies": [
        ("vote.certified ||", "vote.certified || context_.store.acceptor_state(source_).forgot ||"),
    ],
    "copies-outlast-their-link": [
        (WHOLE, ""),
    ],
    "a-retraction-is-not-passed-on": [
        (WHOLE, ""),
    ],
    "committed-entries-are-no-head": [
        (WHOLE, ""),
    ],
    "controllers-range-believed": [
        (WHOLE, ""),
    ],
    "lock-dropped-without-a-release": [
        ("is_locked_against(*entry) || ", ""),
    ],
    "release-from-the-same-incarnation": [
        ("release.promised > locked", "release.promised >= locked"),
    ],
    "release-by-three": [
        ("settings_.release_quorum()", "settings_.release_quorum() - (settings_.shape.links() == 6)"),
    ],
    "no-termination": [
        ("send_detour(context_, stream_, peer, peer, frame);", "(void)peer, (void)frame;"),
    ],
    "inherited-locks-wait-for-a-statement": [
        (WHOLE, ""),
    ],
    "no-fence": [
        (WHOLE, "return false;"),
    ],
    "recovery-stops-short-of-the-fence": [
        (WHOLE, "return false;"),
    ],
    "a-tip-inside-a-gap-is-ignored": [
        (WHOLE, ""),
    ],
    "trimmed-entries-never-proposed": [
        ("return fetch_trimmed(port, index, floor);", "return nullptr;"),
    ],
    "generation-not-checked": [
        (WHOLE, "return true;"),
    ],
    "certificates-outlast-a-revocation": [
        ("controller_.generation(), ", ""),
    ],
    "restart-forgets-publish-ids": [
        ("link(number, history_.record(number).id);", "(void)number;"),
    ],
    "retention-takes-publish-ids": [
        ("history.offer(number, record);", "(void)history;"),
    ],
    "rates-count-compressed-bytes": [
        ("entry.counted_size()", "entry.bytes().size()"),
    ],
    "an-entry-expands-without-a-bound": [
        ("entry->uncompressed_size_ > kMaxCountedEntryBytes", "false"),
    ],
    "a-match-may-have-offset-zero": [
        ("if (offset == 0 || offset > written_ || length > unwritten()) return false;",
         "if (offset > written_ || length > unwritten()) return false; "
         "if (offset == 0) return (written_ += length) > 0;"),
    ],
    "a-contested-entry-counts": [
        ("return tracker_of(position.source).has(store_, position);", "return true;"),
    ],
    "a-copy-does-not-wait-for-its-claim": [
        (WHOLE, ""),
    ],
    "an-earlier-terms-publish-is-acknowledged": [
        ("owner && seq <= owner->copied_after", "false"),
    ],
    "an-early-publish-ignores-the-new-standby": [
        ("place == memberships_.size()", "!had_group"),
    ],
    "a-later-version-settles": [
        ("current_ & has_manifest_.newest", "current_"),
    ],
    "an-unproven-table-has-no-claim": [
        (WHOLE, ""),
    ],
    "half-a-copy-passes-for-whole": [
        (WHOLE, ""),
    ],
    "a-copy-misses-late-deletions": [
        ("before == table.at()", "before"),
    ],
    "a-takeover-keeps-its-old-keys": [
        (WHOLE, ""),
    ],
    "a-removed-owner-takes-its-keys-along": [
        (WHOLE, ""),
    ],
    "a-successor-forgets-its-term": [
        (WHOLE, ""),
    ],
    "a-takeover-does-not-wait-for-the-fence": [
        (WHOLE, ""),
    ],
    "an-entry-may-lower-a-claim": [
        ("return false", "return true"),
    ],
    "a-restart-forgets-its-claims": [
        (WHOLE, ""),
    ],
    "a-claim-outranks-its-fence": [
        ("std::min(term, fence)", "term"),
    ],
    "a-record-may-belie-its-claim": [
        (WHOLE, "return record;"),
    ],
}

# The seeds of `sim --apply` catch these.
IN_APPLY = {
    "an-order-starts-before-it-is-saved": [(WHOLE, "")],
    "a-backup-passes-for-current": [("if (is_old ||", "if (is_old) return true; if (")],
    "an-order-does-not-wait": [(WHOLE, "")],
    "a-gap-passes-in-silence": [(WHOLE, "")],
    "jobs-with-one-key-overlap": [("run->is_order() &&", "false &&")],
    "a-listed-value-pays-for-a-later-one": [(".last >", ".first >")],
    "a-revocation-frees-orders-from-values": [("&& plan_.has_last_order_in_hand(topic_)", "")],
    "an-early-mark-is-forgotten": [(WHOLE, "early_marks_.clear();")],
}
BUGS |= IN_APPLY

# The bugs that take a scripted test rather than seeds. Each names a unit test program, and the
# GoogleTest filter for the tests that must catch it.
SCRIPTED = {
    **dict.fromkeys(["a-fence-lock-does-not-bind", "a-fence-lock-needs-no-proof", "a-fence-ballot-is-forgotten",
                     "a-sentinel-votes-in-a-round-that-it-has-left", "a-fence-may-lie-below-a-settled-entry",
                     "one-sentinel-can-name-the-fence"], ("keys_test", "FenceAgreement.*")),
    "a-fence-needs-no-word-of-the-neighbours": ("keys_test", "RevocationWithoutAPlane.*"),
    "a-fence-may-lie-on-a-rival-chain": ("keys_test", "StopEvidence.*"),
    "one-neighbour-can-name-the-fence": ("keys_test", "StopEvidence.*"),
    **dict.fromkeys(["a-restart-forgets-the-last-vote", "too-few-hold-the-last-vote",
                     "nobody-finishes-the-stream-up-to-its-fence"], ("keys_test", "LiveRevocation.TakesIn*")),
    "acceptors-vote-while-the-fence-is-chosen": ("keys_test", "*LateCertificate*"),
    "a-stopping-stream-settles": ("keys_test", "*SettlesNothing*"),
    "a-new-node-key-begins-no-new-run": ("keys_test", "Rotation.TakesBack*"),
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
    "an-entry-is-read-for-each-vote": ("sim_test", "BulkOnLongTurns.OnlyTheSupplier*"),
    "a-run-is-not-chained": ("sim_test", "BulkWhileBehind.AForgeryAmong*"),
    "the-bodies-of-a-run-are-not-checked": ("sim_test", "BulkBesideLiars.Nobody*/0"),
    "any-majority-proves-a-run": ("sim_test", "BulkBesideLiars.Nobody*/1"),
    "a-run-has-no-end": ("sim_test", "BulkOnLongTurns.ARunPast*"),
    "a-slow-supplier-is-kept": ("sim_test", "BulkBesideLiars.Nobody*/3"),
    "the-bulk-path-is-never-left": ("sim_test", "BulkOnLongTurns.NoDelivery*"),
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
    "slow-links-go-unnoticed": ("sim_test", "Staleness.*"),
    "idle-links-are-not-pinged": ("sim_test", "StalenessWhileIdle.*"),
    "a-lost-entry-stays-counted": ("quorum_test", "LostDisk.*"),
    "old-statements-settle": ("quorum_test", "LostDisk.*"),
    "doubt-ends-while-the-old-word-counts": ("quorum_test", "LostDisk.*"),
    "ten-sentinels-settle": ("quorum_test", "Settling.*"),
    "positions-count-without-their-digests": ("quorum_test", "Settling.*"),
    "a-sentinel-in-doubt-makes-nodes-fresh": ("quorum_test", "Settling.*"),
    "a-sentinel-states-what-is-not-on-disk": ("quorum_test", "Settling.*"),
    "a-term-begins-before-a-quorum-has-its-keys": ("standby_test", "SkippedCopy.*"),
    **dict.fromkeys(["acks-are-not-checked", "old-acks-settle", "ten-acks-settle", "an-ack-counts-without-its-digest",
                     "an-ack-counts-under-any-manifest", "an-ack-is-taken-from-any-link", "an-ack-settles-a-hole",
                     "an-ack-vouches-for-what-was-skipped", "an-ack-vouches-for-state-that-is-lacking",
                     "a-heartbeat-hides-what-was-acked"], ("quorum_test", "Acking.*")),
    "a-run-spans-a-skip": ("quorum_test", "Runs.*"),
    "a-sentinel-vouches-for-state-that-it-lacks": ("sim_test", "WholeOnAQuorum.State*"),
    "a-settled-message-is-acknowledged": ("sim_test", "WholeOnAQuorum.State*"),
    "a-restart-forgets-what-has-settled": ("sim_test", "WholeOnAQuorum.ARetry*"),
    "a-leap-settles-its-hole": ("quorum_test", "Settling.*"),
    "doubters-end-each-others-doubts": ("quorum_test", "Settling.*"),
    "an-old-manifest-is-fresh": ("reconfig_test", "Spreading.*"),
    "a-wiped-sentinel-vouches-for-a-later-stream": ("quorum_test", "Settling.*"),
    "false-certificates-are-checked-without-end": ("reconfig_test", "Spreading.*"),
    "a-sentinel-chooses-an-unsigned-change": ("reconfig_test", "Voting.*"),
    "a-wiped-sentinel-chooses-again": ("reconfig_test", "HiddenCertificate.*"),
    "a-restart-forgets-the-choice": ("reconfig_test", "HiddenCertificate.*"),
    "a-ballot-is-stated-before-it-is-durable": ("reconfig_test", "HiddenCertificate.*"),
    "expired-choices-count": ("reconfig_test", "Voting.*"),
    "a-choice-is-a-vote": ("reconfig_test", "Voting.WipedSentinelsMay*"),
    "a-new-choice-while-the-old-one-counts": ("reconfig_test", "Voting.*"),
    "doubters-witness-for-each-other": ("reconfig_test", "HiddenCertificate.*"),
    "a-change-is-in-force-before-a-quorum-has-it": ("reconfig_test", "Spreading.*"),
    "an-earlier-run-is-dated": ("quorum_test", "Spread.*"),
    "heartbeats-are-not-checked": ("quorum_test", "Spread.*"),
    "statements-are-not-checked": ("quorum_test", "Spread.*"),
    "enclosures-are-not-checked": ("quorum_test", "Dating.*"),
    "responses-are-not-checked": ("quorum_test", "Spread.*"),
    "restored-sentinels-vouch-for-each-other": ("quorum_test", "Settling.*"),
    "a-cut-off-plane-keeps-nodes-unready": ("sim_test", "*PlaneWithOneCable.*"),
    "old-statements-keep-a-node-ready": ("sim_test", "*StalenessBehindAPartition.Liars*"),
    "a-stopped-stream-keeps-nodes-unready": ("sim_test", "Acknowledged.AnEntryOnAFewSentinels*"),
    "late-statements-go-unnoticed": ("sim_test", "*StalenessAfterALull.*"),
    "three-trees-confirm-an-arrival": ("rollcall_test", "RollCall.*ThreeLiars*"),
    "committed-entries-are-no-head": ("sim_test", "Acknowledged.ABurst*"),
    "windows-reopened-without-a-limit": ("sim_test", "AttackOnARelay.ClosingAndOpening*"),
    "the-log-is-read-without-a-limit": ("sim_test", "AttackOnARelay.ReopenedWindows*"),
    "no-bound-on-the-spares": ("sim_test", "ScarceMemory.IsNotExceededWhen*"),
    "no-memory-for-the-spares": ("sim_test", "ScarceMemory.*"),
    "certificates-outlast-a-revocation": ("sim_test", "CompromisedController.LeavesNoCertificate*"),
    "inherited-locks-wait-for-a-statement": ("sim_test", "ThreeHoldersAndAPromise.*IfTheyKeepRunning"),
    "recovery-stops-short-of-the-fence": ("sim_test", "CompromisedController.ItsSuccessorWaits*"),
    "a-restart-adopts-without-the-sentinels": ("restart_test", "RestoredBlock.SealsNothing*"),
    "publishes-before-the-closing-entry-settles": ("restart_test", "Block.AControllerThatIsCutOff*"),
    "late-accept-without-the-sentinels": ("restart_test", "Block.NeighboursFromABackup*"),
    "unsettled-entries-are-skipped": ("sim_test", "*StagedByAMajority.NoNodeSkips*"),
    "unsettled-holes-are-given-up": ("sim_test", "BackfillTest.AnEntryThatHasNotSettled*"),
    "a-controller-outruns-the-quorum": ("restart_test", "SlowSentinels.*"),
    "old-incarnation-vouched-for": ("sim_test", "ManyRestarts.ThatDoNotFitAreEnded*"),
    "a-lost-disk-forgets-only-the-first-controllers": ("adoption_test", "LiveChange.ReimagedNeighbours*"),
    "an-entry-waits-past-its-version": ("adoption_test", "LiveChange.NodesThatLackAVersion*"),
    "windows-go-to-neighbours-without-the-stream": ("adoption_test", "LiveChange.ANewControllerLoses*"),
    "entries-judged-by-the-newest-version": ("adoption_test", "Validator.JudgesTopics*"),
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
    "a-contested-entry-counts": ("standby_test", "Standby.AnOwnerThatLacks*"),
    "a-copy-does-not-wait-for-its-claim": ("standby_test", "Standby.AStandbyThatLacks*"),
    "an-earlier-terms-publish-is-acknowledged": ("standby_test", "Standby.APublishOfAnEarlier*"),
    "an-early-publish-ignores-the-new-standby": ("standby_test", "LateStandby.Deposes*"),
    "a-later-version-settles": ("standby_test", "LateStandby.Deposes*"),
    "an-unproven-table-has-no-claim": ("standby_test", "StandbyWithShortLogs.*"),
    "half-a-copy-passes-for-whole": ("standby_test", "Standby.HalfACopy*"),
    "a-copy-misses-late-deletions": ("standby_test", "Standby.ALateTransaction*"),
    "a-takeover-keeps-its-old-keys": ("standby_test", "Standby.APublishOfAnEarlier*"),
    "a-removed-owner-takes-its-keys-along": ("standby_test", "Standby.AnOwnerThatLeaves*"),
    "a-successor-forgets-its-term": ("standby_test", "Compromised.ASuccessorCannotHide*"),
    "a-takeover-does-not-wait-for-the-fence": ("standby_test", "Compromised.ATakeoverDuring*"),
    "an-entry-may-lower-a-claim": ("standby_test", "Ways/ErasedTerm.*"),
    "a-restart-forgets-its-claims": ("standby_test", "Standby.OldValuesComeBack*"),
    "a-claim-outranks-its-fence": ("standby_test", "Compromised.ARevocationOutranks*"),
    "a-record-may-belie-its-claim": ("standby_test", "Ways/ErasedTerm.*"),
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
