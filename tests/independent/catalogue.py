"""Every promise by its id, with the checks that judge it, and the table that the page of promises shows."""

# id: (the promise, its checks). A check may serve several promises.
CATALOGUE = {
    "U1": ("Killing, pausing, cutting off or restarting a node makes no answer wrong",
           "one_value get_is_newest apply_skips_nothing apply_converges wait_is_true results_are_true"),
    "U2": ("A node on an old or empty disk catches up before it votes or answers",
           "ready_is_true ready_has_all_settled get_is_fresh forgot_ends"),
    "U3": ("An acknowledged message is never lost", "never_lost"),
    "B1": ("A node delivers only what the source sent",
           """exact_bytes lying_root_forges_nothing forgers_raise_an_alarm acceptors_check_signatures
           no_mac_means_a_check"""),
    "B2": ("What is delivered is in the node's durable log", "durable"),
    "B3": ("Each source's messages come in order, or after a reported gap", "in_order"),
    "B4": ("No seq has two contents", "one_value"),
    "B5": ("Every connected node delivers everything within 30 s after faults end", "catches_up all_or_none"),
    "B6": ("Nothing is delivered without a majority, and a stalled node names what is undecided",
           "no_majority_no_delivery"),
    "B7": ("Two faults hold no message up", "two_faults_stall_nothing slow_liar_slows_nobody"),
    "B8": ("A spray of invented ids costs neither memory nor messages", "sprays_cost_nothing"),
    "B9": ("A source's trees are independent, and wrong wiring gets no link",
           "independent_trees wrong_wiring_gets_no_link"),
    "B10": ("A rack, ring or plane that is off stalls no other node",
            "box_stalls_nobody box_delays_nobody ready_on_spares spares_are_shown spares_close"),
    "D1": ("An acknowledged message spreads while its controller and one more node are down",
           "outlives_its_controller"),
    "D2": ("An acknowledgement takes the disks of the controller and four neighbours",
           "no_majority_no_ack hung_disk_shows_nothing"),
    "D3": ("A killed controller goes on by itself, on any disk", "controller_returns force_needs_consent"),
    "D4": ("Damage to old history holds up no live delivery", "old_rot_stops_nothing"),
    "D5": ("A damaged entry is fetched again or becomes a gap, and is never served",
           "damage_is_repaired_in_place scrub_finds_rot damaged_pages_cost_no_entry"),
    "D6": ("With `skip_gaps = false`, a node behind retention stops until it is told", "stops_behind_retention"),
    "D7": ("A skip gives up nothing that a majority of the trees has", "gaps_are_narrow"),
    "D8": ("Compressed messages come out as they were sent", "text_comes_out_exact"),
    "D9": ("By default such a node skips by itself, and its readers and publishers hear of the gap",
           "skips_go_on_and_tell"),
    "D10": ("On the bulk path, no delivery depends on one supplier", "false_runs_hold_nobody_up"),
    "C1": ("A retry gets its first seq or *unknown*, and is not delivered twice",
           "sent_once retries_outlive_retention"),
    "C2": ("What is refused is never delivered, and a ready controller refuses nothing valid",
           "refusals ready_takes_publishes no_try_of_a_refused_id_arrives"),
    "C3": ("Publish ids belong to their topic, and to their content", "ids_belong_to_topics"),
    "C4": ("Pipelined publishes get one answer each, in order", "answers_keep_their_order cpp_answers_are_their_own"),
    "C5": ("Overload blocks publishers, and disconnects none", "publishers_are_blocked small_orders_pass"),
    "C6": ("A subscription begins where it asked to, and has just its topics",
           "subscriptions_are_exact far_readers_get_all"),
    "C7": ("A gap counts exactly what is missing", "gaps_are_real"),
    "C8": ("A prompt subscriber keeps up with its node", "subscribers_keep_up"),
    "C9": ("No client can crash the daemon or lock others out", "garbage_gets_goodbye crowds_lock_nobody_out"),
    "C10": ("Each message says truly who published it, and when", "origins_are_true"),
    "S1": ("`get` gives the newest message that its node has delivered, or refuses", "get_is_newest"),
    "S2": ("`get` is at most 1.25 s behind, and denies no key that was acknowledged", "get_is_fresh no_stale_answer"),
    "S3": ("State outlives retention, lost disks and its controller", "state_returns"),
    "S4": ("No winner is chosen for a key of two controllers", "rivals_have_no_winner"),
    "S5": ("`apply` converges on each key's newest value, and never goes back", "apply_converges"),
    "S6": ("`apply` hands over an ordered topic whole and in order", "apply_skips_nothing"),
    "S7": ("`apply` hands over nothing that has expired", "expired_orders_do_not_run"),
    "S8": ("`apply --key` and `--prefix` hand over just those keys", "filters_take_their_keys"),
    "J1": ("An order runs at most once, and is never skipped in silence", "jobs_run_once no_job_is_dropped"),
    "J2": ("An order that was running at a crash is reported as interrupted", "interruptions_are_told"),
    "J3": ("A publisher fails over, and a job that two controllers have published runs once",
           "publishers_fail_over copies_share_one_run"),
    "J4": ("A job with `--after` runs only once its table is installed", "jobs_wait_for_tables waiting_jobs_run"),
    "J5": ("An order waits for its controller's earlier values", "jobs_wait_for_earlier_values"),
    "M1": ("`publish --wait` confirms no node that lacks the message", "wait_is_true"),
    "M2": ("`publish --wait` hides no healthy node that has it", "wait_hides_nobody"),
    "M3": ("A node that is behind is neither `ready` nor OK",
           "ready_has_all_settled cut_off_nodes_say_so no_stale_answer"),
    "M4": ("`check` reports a dead, stuck or missing node",
           "check_is_critical check_as_worded check_sees_trouble"),
    "M5": ("No healthy node is blamed, and no alarm is false", "no_false_blame no_healthy_liar"),
    "M6": ("`check --without` names the nodes that would stall", "forecast_is_true"),
    "M7": ("A cable that corrupts is named, and no sound one is", "corrupting_cables_are_named"),
    "R1": ("A daemon ends only when told to, or for a wrong config or a log that it cannot write", "stays_up"),
    "R2": ("A failed write stops the daemon with advice, and it starts again on a full disk",
           "failed_write_stops starts_on_a_full_disk"),
    "R3": ("On a hung disk a node relays and answers, and delivers nothing new",
           "hung_disk_shows_nothing hung_disk_stops_no_relay hung_disk_stops_no_status"),
    "R4": ("A node whose log vanishes stops", "vanished_log_stops"),
    "R5": ("The log keeps within its limit on size", "log_keeps_its_limit"),
    "R6": ("Memory keeps within its bound",
           "bounded_memory resident_within_bounds bounded_tallies bounds_fit_or_are_told"),
    "R7": ("The documented procedures lose and change nothing",
           "procedures_lose_nothing new_keys_lose_nothing acknowledged_values_stand"),
    "R8": ("A controller on a history that the cluster has left says so, or takes the true one", "fork_is_told"),
    "X1": ("A compromised controller cannot split the nodes", "agreement"),
    "X2": ("No node delivers a topic that its controller may not publish", "foreign_topics_go_nowhere"),
    "X3": ("A controller is held to its rate, and starves no other", "rate_is_enforced floods_keep_nobody_from_ready"),
    "X4": ("Nothing that a revoked controller left is delivered", "revocation_is_clean"),
    "X5": ("A local user does only what is granted", "rights_hold"),
    "X6": ("A stranger gets no link, and a neighbour's flood is held back",
           "strangers_get_no_link flooders_are_held_back"),
    "X7": ("A change without the right approvals is refused, and an approved one goes through",
           "flawed_changes_are_refused approved_changes_go_on"),
    "X8": ("Not even a compromised controller has an unapproved or older value handed over",
           "only_approved_values_show thieves_change_nothing"),
    "Q1": ("A message is acknowledged only with a quorum, unless it asks for the early answer",
           "settling_takes_a_quorum answers_take_receipts"),
    "Q2": ("A controller that is cut off with its plane leaves the others `ready` and answering", "the_rest_goes_on"),
    "P1": ("Below the declared rate a slow liar holds no publisher back, even past its backstop",
           "slow_liar_slows_nobody"),
    "P2": ("Above that rate a slow node is waited for and named, and the rate still flows",
           "backstop_binds_the_surplus"),
    "A1": ("`--wait applied` gives each target's true result, and exits 0 only if all succeeded", "results_are_true"),
    "A2": ("Two faults hide no healthy node's result", "results_hide_nobody"),
    "A3": ("Results outlast a restart of the daemon or of `apply`", "results_outlast_restarts"),
    "A4": ("An order with `--to` runs only on its targets", "only_targets_run"),
    "A5": ("A host that is restored from a backup runs no order again", "restored_hosts_repeat_nothing"),
    "A6": ("A follower of results gets every order of its controller, with true results",
           "followers_miss_nothing job_results_are_true"),
    "L1": ("A large value is handed over whole or not at all", "large_values_are_whole"),
    "L2": ("An acknowledged large value reaches every node, also without its controller",
           "large_values_arrive retried_large_orders_arrive"),
    "T1": ("A transaction shows whole or not at all, and no deleted key comes back", "transactions_are_whole"),
    "T2": ("Of transactions that test the same value, at most one takes effect", "conditions_hold"),
    "T3": ("A reading of many keys has all that was acknowledged before it", "readings_are_current"),
    "H1": ("A take-over loses no value, and only the new owner then acknowledges",
           "take_overs_lose_nothing acknowledged_values_stand steps_succeed_under_load"),
    "O1": ("A rollout keeps a value only if it succeeded everywhere, and stops at a failed canary",
           "rollouts_keep_only_good_values"),
    "O2": ("A value on trial is not the key's value", "trials_are_not_values"),
    "O3": ("Nodes go back from a failed rollout, by themselves if they are cut off", "nodes_go_back"),
    "F1": ("`config push` exits 0 only for a change in force, and takes none without the site's keys",
           "pushes_tell_the_truth"),
    "F2": ("Each version of the manifest is the same on every node", "one_manifest"),
    "F3": ("A node without the version in force is not `ready`", "ready_has_the_manifest"),
    "K1": ("Keys are replaced while delivery goes on", "new_keys_lose_nothing"),
    "K2": ("A replaced node key gets no link", "old_keys_get_no_link"),
    "V1": ("All nodes stop at one fence, which leaves out nothing that was honestly acknowledged", "one_fence"),
    "V2": ("A revoked controller's state is withheld", "revoked_state_is_withheld"),
    "G1": ("A rolling upgrade, its way back, and a rise of the level lose nothing", "upgrades_lose_nothing"),
    "G2": ("After the level has risen, a release that is too old does not run", "old_releases_stay_out"),
    "E1": ("MACs spare signature checks, and pulled entries come once", "macs_spare_checks entries_come_once"),
    "E2": ("Commits are asynchronous, the index is paged, and a start reads only the log's end",
           "commits_are_asynchronous index_is_paged starts_read_the_end"),
}

# These checks show open bugs. Each has its promise, and the number of its issue in docs/known-issues.md.
EXPECTED_TO_FAIL: dict[str, tuple[str, int]] = {
    "take_overs_pass_a_stranded_entry": ("H1", 102),
    "the_rest_passes_a_stranded_entry": ("Q2", 102),
}


def cases(count):
    return f"{count:,} case" + "s" * (count != 1)


def table(runs):
    """The lines of a Markdown table. Each of `runs` is {check: (its cases, those that were wrong)}."""
    def total(checks):
        return [sum(run[check][part] for run in runs for check in checks.split() if check in run) for part in (0, 1)]

    yield "| | promise | result |"
    yield "|---|---|---|"
    for name, (words, checks) in CATALOGUE.items():
        count, wrong = total(checks)
        result = f"held in {cases(count)}" if count else "not exercised"
        if wrong:
            result = f"**BROKEN** in {wrong:,} of {cases(count)}"
        for check, (broken, issue) in EXPECTED_TO_FAIL.items():
            if broken == name:
                count, wrong = total(check)
                found = f"in {wrong:,} of {cases(count)}" if count else "though this run drew no such case"
                result = f"**BROKEN** by known issue {issue}, {found}. Otherwise {result}"
        yield f"| {name} | {words} | {result} |"
