#!/usr/bin/env python3
"""Runs a cluster on this machine through seeded faults, under load, and checks the record."""

import argparse
import math
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import check
import cluster as clusters
import sites
from faults import Faults
from faults_approvals import ApprovalFaults
from faults_backstop import BackstopFaults
from faults_changes import ChangeFaults
from faults_controllers import ControllerFaults, Revocations
from faults_cuts import CutFaults, NetworkFaults
from faults_data_path import DataPathFaults
from faults_features import FeatureFaults, ShortFeatureFaults
from faults_handovers import HandoverFaults
from faults_history import HistoryFaults
from faults_index import IndexFaults
from faults_jobs import JobFaults
from faults_macs import MacFaults
from faults_real_disk import RealDiskFaults
from faults_retries import RetryFaults
from faults_service import LongServiceFaults, ServiceFaults
from faults_skips import SkipFaults
from faults_spares import SpareFaults
from faults_transport import BulkFaults, TransportFaults
from faults_upgrade import UpgradeFaults

SUITES = {"nodes": Faults, "controllers": ControllerFaults, "revocations": Revocations, "history": HistoryFaults,
          "spares": SpareFaults, "data-path": DataPathFaults, "macs": MacFaults, "real-disk": RealDiskFaults,
          "index": IndexFaults, "service": ServiceFaults, "service-long": LongServiceFaults, "cuts": CutFaults,
          "features": FeatureFaults, "features-short": ShortFeatureFaults, "changes": ChangeFaults,
          "upgrade": UpgradeFaults, "backstop": BackstopFaults, "jobs": JobFaults, "approvals": ApprovalFaults,
          "transport": TransportFaults, "bulk": BulkFaults, "skips": SkipFaults, "handovers": HandoverFaults,
          "retries": RetryFaults}

SKIPPED = 77  # The exit code by which CTest knows that a test could not run.
UNSHARE = ["unshare", "--map-root-user"]

# The checks for which a suite, played once through, must give evidence.
NEEDED = {
    "nodes": """exact_bytes one_value in_order durable never_lost all_or_none sent_once refusals
        two_faults_stall_nothing catches_up no_majority_no_delivery no_majority_no_ack ready_is_true
        ready_takes_publishes stays_up bounded_memory no_false_blame independent_trees wait_is_true
        wait_hides_nobody get_is_newest state_returns apply_skips_nothing""",
    "controllers": """agreement outlives_its_controller controller_returns force_needs_consent
        fork_is_told floods_keep_nobody_from_ready rate_is_enforced vanished_log_stops apply_converges""",
    "revocations": "agreement revocation_is_clean controller_returns apply_converges",
    "history": "retries_outlive_retention gaps_are_narrow old_rot_stops_nothing apply_converges",
    "spares": """box_stalls_nobody box_delays_nobody ready_on_spares spares_are_shown spares_close forecast_is_true
        lying_root_forges_nothing bounded_tallies controller_returns state_returns""",
    "data-path": """entries_come_once two_faults_stall_nothing outlives_its_controller controller_returns sent_once
        durable no_majority_no_ack hung_disk_shows_nothing hung_disk_stops_no_relay hung_disk_stops_no_status
        failed_write_stops""",
    "macs": """macs_spare_checks no_mac_means_a_check forgers_raise_an_alarm acceptors_check_signatures
        two_faults_stall_nothing no_majority_no_ack controller_returns""",
    "real-disk": """commits_are_asynchronous durable sent_once two_faults_stall_nothing no_majority_no_ack
        hung_disk_shows_nothing hung_disk_stops_no_relay hung_disk_stops_no_status failed_write_stops""",
    "index": """index_is_paged far_readers_get_all damaged_pages_cost_no_entry two_faults_stall_nothing
        resident_within_bounds bounds_fit_or_are_told""",
    "service": """publishers_are_blocked small_orders_pass subscribers_keep_up crowds_lock_nobody_out
        damage_is_repaired_in_place far_readers_get_all starts_read_the_end starts_on_a_full_disk check_sees_trouble
        no_stale_answer flooders_are_held_back two_faults_stall_nothing""",
    "cuts": """get_is_fresh ready_has_all_settled settling_takes_a_quorum cut_off_nodes_say_so the_rest_goes_on
        check_is_critical no_majority_no_delivery ids_belong_to_topics answers_keep_their_order
        subscriptions_are_exact garbage_gets_goodbye rivals_have_no_winner foreign_topics_go_nowhere""",
    "features-short": """results_are_true results_hide_nobody only_targets_run large_values_are_whole
        large_values_arrive transactions_are_whole conditions_hold readings_are_current take_overs_lose_nothing
        trials_are_not_values nodes_go_back""",
    "changes": """pushes_tell_the_truth one_manifest ready_has_the_manifest wrong_wiring_gets_no_link
        strangers_get_no_link old_keys_get_no_link procedures_lose_nothing new_keys_lose_nothing one_fence
        revoked_state_is_withheld revocation_is_clean conditions_hold""",
    "upgrade": "upgrades_lose_nothing old_releases_stay_out pushes_tell_the_truth two_faults_stall_nothing",
    "backstop": "slow_liar_slows_nobody backstop_binds_the_surplus two_faults_stall_nothing",
    "jobs": """jobs_run_once copies_share_one_run publishers_fail_over no_job_is_dropped job_results_are_true
        followers_miss_nothing interruptions_are_told jobs_wait_for_tables jobs_wait_for_earlier_values
        filters_take_their_keys answers_keep_their_order origins_are_true""",
    "approvals": "flawed_changes_are_refused only_approved_values_show thieves_change_nothing approved_changes_go_on",
    "transport": "corrupting_cables_are_named answers_take_receipts origins_are_true two_faults_stall_nothing",
    "skips": "skips_go_on_and_tell gaps_are_narrow gaps_are_real state_returns",
    "handovers": "acknowledged_values_stand steps_succeed_under_load",
    "retries": """no_try_of_a_refused_id_arrives cpp_answers_are_their_own waiting_jobs_run retried_large_orders_arrive
        publishers_fail_over""",
}
NEEDED["bulk"] = NEEDED["transport"] + " false_runs_hold_nobody_up entries_come_once"
NEEDED["features"] = NEEDED["features-short"] + """ results_outlast_restarts rollouts_keep_only_good_values
    restored_hosts_repeat_nothing"""
NEEDED["service-long"] = NEEDED["service"] + " scrub_finds_rot agreement forgot_ends"


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", help="the folder of the programs, unless they are on PATH")
    parser.add_argument("--dir", help="where to make the run's folder, which is kept only on failure")
    parser.add_argument("--disk", default="/var/tmp", help="the same for the suite real-disk; not a tmpfs")
    parser.add_argument("--keep-record", metavar="FOLDER", help="copy the record there, whatever the verdict")
    parser.add_argument("--counts", metavar="FILE", help="write each check's counts of cases there, as JSON")
    parser.add_argument("--suite", choices=SUITES, default="nodes", help="which episodes to play")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, help="of faults; by default, each episode once")
    parser.add_argument("--rate", type=float, default=60, help="messages a second, in all")
    parser.add_argument("--shape", default="3x3x3", help="three sides, each 3 or more; the suite service also takes two")
    parser.add_argument("--controllers", type=int, default=3, help="how many")
    parser.add_argument("--peak-mix", action="store_true", help="sizes with a mean of 10 KB, and not 6")
    parser.add_argument("--retain-mib", type=int, default=0, help="trim the logs, and play the episodes for that")
    parser.add_argument("--prefer-pull", action="store_true", help="every node pulls entries, even while its links have room")
    parser.add_argument("--only", metavar="EPISODE", nargs="+", help="repeat these, for --seconds")
    arguments = parser.parse_args()
    suite = SUITES[arguments.suite]
    if arguments.only and not (arguments.seconds and all(hasattr(suite, name) for name in arguments.only)):
        parser.error("--only needs --seconds, and names of the suite's episodes")
    if arguments.suite != "nodes" and bool(arguments.retain_mib) != (arguments.suite in ("history", "skips", "real-disk")):
        parser.error("the suites history, skips and real-disk need --retain-mib, and only the suite nodes may have it too")
    if arguments.suite == "data-path" and not (arguments.prefer_pull and arguments.peak_mix):
        parser.error("the suite data-path needs --prefer-pull, and --peak-mix so that nothing compresses")
    return arguments


def episodes(faults, seconds, only):
    if seconds is None:
        yield from faults.deck()
        return
    end = time.time() + seconds
    while True:
        for episode in faults.deck():
            if time.time() > end:
                return
            if not only or episode[0].__name__ in only:
                yield episode


def play(cluster, rng, arguments):
    """Returns whether the cluster settled after every episode."""
    cluster.note_trees()
    faults = SUITES[arguments.suite](cluster, rng)
    for node in cluster.nodes.values():
        if arguments.prefer_pull:
            node.edit_config("skip_gaps = ", "prefer_pull = true\nskip_gaps = ")
        node.start()
    first = cluster.controllers[0]
    watched = {first, cluster.neighbours(first)[0], rng.choice(faults.relays), rng.choice(list(cluster.nodes))}
    if arguments.suite in ("controllers", "revocations", "approvals"):  # The last controller is the one that will be compromised.
        watched -= {cluster.controllers[-1]}
    if arguments.suite == "handovers":  # The first will be revoked.
        watched -= {first}
    if arguments.suite in ("history", "skips"):
        watched = [faults.archive.id, *watched - {faults.archive.id}]
    if arguments.suite in ("data-path", "real-disk"):
        watched |= set(faults.hung.values())
    if arguments.suite == "index":
        watched.add(faults.library.id)
    if arguments.suite.startswith("service"):
        watched = {faults.read_node.id}
    if arguments.suite == "backstop":  # Each subscriber has to decode over a gigabyte.
        watched = {rng.choice(faults.relays)}
    settled = cluster.settle()
    cluster.start_clients(arguments.rate, arguments.seed, watched, arguments.peak_mix, arguments.suite == "nodes")
    for episode, *details in episodes(faults, arguments.seconds, arguments.only):
        if not settled:
            break
        print(time.strftime("%T"), episode.__name__, *details, flush=True)
        episode(*details)
        cluster.recorder.note("lifted")
        settled = cluster.settle()
        while settled and faults.rotted and not cluster.trims:  # A start scans all of a log that is as short as those.
            faults.rotted.pop().await_scrub()
    cluster.stop_load()
    settled = settled and cluster.settle()
    if settled:
        cluster.fetch_state(cluster.nodes)
    cluster.finish()
    return settled


def enter_namespace(kind):
    """Starts this program again where it may "mount" a small disk, or cut the "net". Both go away with it."""
    if os.environ.get("TORUSCAST_OWN_NAMESPACE"):
        return
    if subprocess.run([*UNSHARE, f"--{kind}", "true"]).returncode:
        print(f"skipped: this suite needs a {kind} namespace, which this machine does not allow")
        sys.exit(SKIPPED)
    os.execvpe("unshare", [*UNSHARE, f"--{kind}", sys.executable, "-B", *sys.argv],
               os.environ | {"TORUSCAST_OWN_NAMESPACE": "1"})


def in_different_planes(rng, shape, count):
    sides = [int(side) for side in shape.split("x")]
    places = zip(*(rng.sample(range(side), count) for side in sides))
    return [sum(at * math.prod(sides[:axis]) for axis, at in enumerate(place)) for place in places]


def main():
    arguments = parse_arguments()
    suite = SUITES[arguments.suite]
    if arguments.suite.startswith("service"):
        enter_namespace("mount")
    if issubclass(suite, NetworkFaults):
        enter_namespace("net")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if arguments.bin:
        os.environ["PATH"] = os.path.abspath(arguments.bin) + os.pathsep + os.environ["PATH"]
    parent = arguments.disk if arguments.suite == "real-disk" else arguments.dir
    folder = pathlib.Path(tempfile.mkdtemp(prefix="independent-", dir=parent)).resolve()
    print(f"Seed {arguments.seed}, in {folder}", flush=True)
    rng = random.Random(arguments.seed)
    controllers = rng.sample(range(clusters.size_of(arguments.shape)), arguments.controllers)
    if issubclass(suite, NetworkFaults):
        tables = dict(zip(in_different_planes(rng, arguments.shape, arguments.controllers), suite.TABLES))
        sites.create_with(folder / "cluster", arguments.shape, clusters.size_of(arguments.shape), tables,
                          suite.RETAIN_BYTES, suite.more_inventory(folder / "cluster"))
    elif arguments.suite not in ("controllers", "revocations", "history", "transport", "bulk", "skips"):
        clusters.create(folder / "cluster", arguments.shape, controllers, arguments.retain_mib << 20)
    else:
        folder.chmod(0o755)  # Other users must reach the sockets.
        sites.create(folder / "cluster", arguments.shape, clusters.size_of(arguments.shape), controllers,
                     arguments.retain_mib << 20, arguments.rate)
    cluster = clusters.Cluster(folder / "cluster", folder / "record", stays_whole=suite is BackstopFaults)
    try:
        settled = play(cluster, rng, arguments)
    finally:
        cluster.kill()
    if arguments.keep_record:
        shutil.copytree(folder / "record", arguments.keep_record)
    once_through = arguments.seconds is None and not (arguments.suite == "nodes" and arguments.retain_mib)
    held = check.report([folder / "record"], NEEDED[arguments.suite].split() if once_through else (), arguments.counts)
    if not settled:
        print("FAILED: the cluster did not settle, so the run ended early")
    if not (held and settled):
        sys.exit(f"The record and the nodes' folders are kept in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
