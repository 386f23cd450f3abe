#!/usr/bin/env python3
"""Plants errors in a real record, one at a time, and fails unless the check that each is meant for finds it.

It is for the suites jobs, approvals, transport, bulk, skips, handovers and retries.
promises_test.py plants the same in a made-up record.
"""

import argparse
import sys
from collections.abc import Callable, Iterator
from typing import NamedTuple

import check
import record as records
from evidence import PROMISES, Event, Record

Change = Event | Callable[[Event], Event] | None


class Plant(NamedTuple):
    check: str
    what: str
    kind: str
    change: Change  # The fields to set, or a function that gives them. None removes the event.
    where: Callable[[Event], object] = bool
    is_everywhere: bool = False  # Otherwise only the last such event is changed.
    is_copy: bool = False  # The event stays, and a changed copy joins it.


def on(topic: str) -> Callable[[Event], bool]:
    return lambda run: run["topic"] == topic


def results(outcome: str, code: int | None) -> Callable[[Event], Event]:
    return lambda told: {"outcomes": [[node, outcome, code, ""] for node, *_ in told["outcomes"]]}


def has_succeeded(told: Event) -> bool:
    return all(outcome == "succeeded" for _, outcome, *_ in told["outcomes"])


def given(change: Callable[[int], int | str]) -> Callable[[Event], Event]:
    return lambda reading: {"values": [[topic, key, value if isinstance(value, str) else change(value)]
                                       for topic, key, value in reading["values"]]}


def shifted(seconds: float) -> Callable[[Event], Event]:
    return lambda event: {"t": event["t"] + seconds}


PLANTS = [
    Plant("jobs_run_once", "a second run", "began", {}, on("tasks"), is_copy=True),
    Plant("jobs_run_once", "a run on another node", "began", {"node": -1}, on("tasks")),
    Plant("jobs_run_once", "other bytes", "began", {"sha256": "other"}, on("tasks")),
    Plant("copies_share_one_run", "a run for each copy", "began", {}, on("tasks"), True, True),
    Plant("copies_share_one_run", "a copy without a result", "outcome", results("not-begun", None),
          lambda told: told.get("owed")),
    Plant("publishers_fail_over", "no job during an outage", "launched", None, is_everywhere=True),
    Plant("no_job_is_dropped", "a job that no node has run", "send",
          lambda send: {"message": send["message"] | {"targets": [-1]}},
          lambda send: "targets" in send["message"], True),
    Plant("job_results_are_true", "a success called a failure", "outcome", results("failed", 3), has_succeeded),
    Plant("job_results_are_true", "a success called unmet", "outcome", results("failed", 69), has_succeeded),
    Plant("job_results_are_true", "a failure called a success", "ended", {"code": 3}, on("tasks"), True),
    Plant("job_results_are_true", "an interruption without a crash", "worker_ended", None, is_everywhere=True),
    Plant("followers_miss_nothing", "a follower that misses lines", "outcome", None,
          lambda told: "session" in told and told["seq"] % 5 == 2, True),
    Plant("followers_miss_nothing", "a line twice", "outcome", {}, lambda told: "session" in told, is_copy=True),
    Plant("interruptions_are_told", "a silent interruption", "outcome", results("succeeded", 0), is_everywhere=True),
    Plant("interruptions_are_told", "no warning", "interrupted",
          lambda crash: {"checks": [[node, 1, []] for node, *_ in crash["checks"]]}),
    Plant("jobs_wait_for_tables", "tables that end 0.2 s later", "ended", shifted(0.2), on("tables"), True),
    Plant("jobs_wait_for_tables", "tables that have failed", "ended", {"code": 3}, on("tables"), True),
    Plant("jobs_wait_for_tables", "a reboot just before each job", "began",
          lambda run: {"kind": "rebooted", "nodes": [run["node"]], "t": run["t"] - 1e-6}, on("tasks"), True, True),
    Plant("jobs_wait_for_earlier_values", "values that end 0.2 s later", "ended", shifted(0.2), on("setting"), True),
    Plant("filters_take_their_keys", "another node's table", "began", {"node": 0},
          lambda run: run["key"].startswith("host-")),
    Plant("filters_take_their_keys", "a key that never comes", "ended", None,
          lambda run: run["key"] == "common/a", True),
    Plant("flawed_changes_are_refused", "an acknowledged replay", "change", {"outcome": "acknowledged"},
          lambda change: change["flaw"] == "replay"),
    Plant("only_approved_values_show", "an unapproved value", "reading", {"sha256": "other"}),
    Plant("only_approved_values_show", "a denied key", "reading", {"sha256": None}),
    Plant("only_approved_values_show", "old values", "reading", {"since": 1e10, "t": 1e10}, is_everywhere=True),
    Plant("only_approved_values_show", "a deletion", "began", {"deleted": True}, on("guarded")),
    Plant("thieves_change_nothing", "a thief's value", "change",
          lambda change: {"kind": "reading", "node": -1}, lambda change: change["by_thief"], True, True),
    Plant("thieves_change_nothing", "no alarm", "status", {"alarms": []}, is_everywhere=True),
    Plant("approved_changes_go_on", "a node that never answers", "reading", None, lambda read: read["node"] == 1, True),
    Plant("take_overs_pass_a_stranded_entry", "a take-over that times out", "taken_over", {"code": 1},
          is_everywhere=True),
    Plant("the_rest_passes_a_stranded_entry", "nodes that give no answer", "get", None, is_everywhere=True),
    Plant("false_runs_hold_nobody_up", "nodes that lack the last message", "supplied",
          lambda attack: {"heads": {source: 10**9 for source in attack["heads"]}}, lambda attack: attack["deceived"]),
    Plant("corrupting_cables_are_named", "an unnamed cable", "cables_named",
          lambda survey: {"named": survey["named"] | {"torus": []}}, lambda survey: not survey["liars"]),
    Plant("corrupting_cables_are_named", "a hidden cable", "cables_named",
          lambda survey: {"named": survey["named"] | {"torus": []}}, lambda survey: survey["liars"]),
    Plant("corrupting_cables_are_named", "a slandered cable", "cables",
          lambda spoiled: {"kinds": ["delay"] * len(spoiled["kinds"])}, is_everywhere=True),
    Plant("answers_take_receipts", "early answers given as settled", "ack", {"early": False}, is_everywhere=True),
    Plant("origins_are_true", "another user", "deliver", {"uid": 7}),
    Plant("origins_are_true", "a time that one node has changed", "deliver",
          lambda event: {"published_unix_ms": event["published_unix_ms"] - 1}),
    Plant("skips_go_on_and_tell", "a silent gap", "deliver", {"gap": 0}, lambda event: event["gap"], True),
    Plant("skips_go_on_and_tell", "a skipped order that succeeds", "skipped_unasked", results("succeeded", 0)),
    Plant("skips_go_on_and_tell", "a strict apply that goes on", "skipped_unasked", {"strict_exit": None}),
    Plant("acknowledged_values_stand", "older values", "standing", given(lambda number: number - 1)),
    Plant("acknowledged_values_stand", "denied keys", "standing", given(lambda _: 0)),
    Plant("acknowledged_values_stand", "withheld values", "standing", given(lambda _: "withheld")),
    Plant("acknowledged_values_stand", "refused values in force", "write", {"outcome": "refused"}, is_everywhere=True),
    Plant("steps_succeed_under_load", "a step that fails", "step", {"code": 1}),
    Plant("steps_succeed_under_load", "refused writes", "write", {"outcome": "refused"}, bool, True, True),
    Plant("no_try_of_a_refused_id_arrives", "a refused retry", "ack", {"kind": "turned_away", "error": ""},
          is_copy=True),
    Plant("cpp_answers_are_their_own", "the answer of the order before", "answered",
          lambda order: {"answer": str(int(order["answer"]) - 1)}, lambda order: order["answer"].isdigit()),
    Plant("cpp_answers_are_their_own", "a sound order that is refused", "answered", {"answer": "refused"}),
    Plant("waiting_jobs_run", "a job that is thrown away", "waited", {"runs": 0}),
    Plant("waiting_jobs_run", "a job that is called unmet", "waited", results("failed", 69)),
    Plant("retried_large_orders_arrive", "a blocked node", "handed_over", {"lacks": [1]}),
]
CHECKS = {plant.check for plant in PLANTS}


def planted(record: Record, plant: Plant) -> Record:
    events = list(record[plant.kind])
    places = [place for place, event in enumerate(events) if plant.where(event)]
    for place in reversed(places if plant.is_everywhere else places[-1:]):
        event = events[place]
        fields = plant.change(event) if callable(plant.change) else plant.change
        events[place:place + 1] = [event] * plant.is_copy + ([] if fields is None else [event | fields])
    others = [event for kind, group in record.items() if kind != plant.kind for event in group]
    return records.by_kind(others + events)


def trials(record: Record) -> Iterator[tuple[Plant, bool]]:
    """Whether each error was found, for the checks that this record tries and passes."""
    for promise in (promise for promise in PROMISES if promise.__name__ in CHECKS):
        count, wrong, _ = check.judge(promise, record)
        for plant in PLANTS if count and not wrong else ():
            if plant.check == promise.__name__:
                yield plant, check.judge(promise, planted(record, plant))[1] > 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", help="as `run.py --keep-record` leaves them")
    found = list(trials(records.read(parser.parse_args().folders)))
    for plant, is_found in found:
        print(f"{'found' if is_found else 'MISSED':8}{plant.check}: {plant.what}")
    return 0 if found and all(is_found for _, is_found in found) else 1


if __name__ == "__main__":
    sys.exit(main())
