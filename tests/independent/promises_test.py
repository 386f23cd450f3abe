#!/usr/bin/env python3
"""Shows that each check can fail: a sound record passes them all, and a doctored one does not."""

import itertools
import tempfile
import unittest
import unittest.mock

import catalogue
import check
import doctored
import doctored_cuts
import doctored_data_path
import doctored_features
import doctored_jobs
import doctored_macs_and_log
import doctored_service
import doctored_spares
import planted
import record
from evidence import PROMISES, drop_hostile_claims, is_void, seq_of_fence
from promises import missing_span


# Each has a sound record of its own, for its own checks.
SUITES = (doctored_spares, doctored_data_path, doctored_macs_and_log, doctored_service, doctored_cuts,
          doctored_features, doctored_jobs)
MARKS = {"a": "a", "b": "b", "c": record.fingerprint("jobs", "job", "hash")}


def sound_record():
    """A ring of three. Node 0 publishes a, b and c, through a crash and three episodes of faults."""
    events, clock = {}, itertools.count(10)

    def add(name, kind, **fields):
        now = next(clock)
        events[name] = {"kind": kind, "t": now, "since": now - 0.5, **fields}

    def publish(name, seq, **message):
        add(f"send {name}", "send", source=0, fingerprint=MARKS[name], message={"valid": True, **message})
        add(f"ack {name}", "ack", node=0, source=0, seq=seq, fingerprint=MARKS[name])

    def status(name, node, head, state="ready", waiting=()):
        add(name, "status", node=node, state=state, heads={"0": head}, waiting=dict(waiting), alarms=[],
            bad_frames_from=[], links_down=[], peak_bytes=10, memory_bytes=64)

    def dump(when, node, marks):
        add(f"{when} {node}", "dump", node=node, when=when, error="",
            messages=[[0, seq, MARKS[name]] for seq, name in enumerate(marks, 1)])

    add("cluster", "cluster", size=3, controllers=[0], retain_bytes=0, skew_s=0)
    add("trees", "trees", source=0, parents=[[], [0, 2], [1, 0]], neighbours=[[1, 2], [0, 2], [0, 1]])
    add("subscribe", "subscribe", node=1, since=0, after={})
    status("first status", 0, 0)
    publish("a", 1, topic="state", slot="table")
    for node in range(3):
        status(f"all have a {node}", node, 1)
    add("send x", "send", source=0, fingerprint="x", message={"valid": False, "topic": "launch"})
    add("refused x", "refused", node=0, fingerprint="x", error="no")
    publish("b", 2, topic="state", slot="table")
    add("arrival", "arrival", source=0, seq=2, code=0, asked=[0, 1], confirmed=[0, 1], owed=True)
    add("torus", "torus", node=0, lying=[])
    status("healthy 0", 0, 2)
    status("healthy 1", 1, 2)
    add("two faults", "held", since=events["send b"]["t"] - 1, faulty=[2], down=[2], within_budget=True)
    add("get", "get", node=1, source=0, key="table", answered=True, seq=2, fingerprint="b", before=2, after=2)
    add("fetched", "fetched", since=0, nodes=[1], sources=[0])
    publish("c", 3, topic="jobs", expired=False)
    add("refused get", "get", node=2, source=0, key="table", answered=False)
    status("left behind", 2, 1, "behind-retention")
    add("outrun", "outrun", since=events["send c"]["t"], node=2, source=0, seq=2)
    status("starving", 1, 2, "catching-up", {"0": 3})
    add("starved", "held", since=events["send c"]["t"] - 1, starved=1, down=[])
    add("gagged", "held", gagged=0, down=[])
    dump("crashed", 0, "abc")
    add("lifted", "lifted")
    for seq, name in enumerate("abc", 1):
        add(f"deliver {name}", "deliver", node=1, since=0, source=0, seq=seq, fingerprint=MARKS[name], gap=0)
    for run, after_crash in (("first", False), ("second", True)):
        add(f"{run} apply", "apply", node=1, after_crash=after_crash)
        add(f"{run} applied", "applied", node=1, source=0, seq=3, key="job", sha256="hash")
    for node in range(3):
        status(f"last status {node}", node, 3)
        add(f"exit {node}", "exit", node=node, signal="SIGTERM", early=False, code=0)
        dump("final", node, "abc")
    return events


A, B, C = [0, 1, "a"], [0, 2, "b"], [0, 3, MARKS["c"]]


def trimmed_record():
    """The same, but node 1 has trimmed a and b before its subscriber could read b."""
    events = sound_record()
    events["cluster"]["retain_bytes"] = 1
    del events["deliver b"]
    events["deliver c"]["gap"] = 1
    events["final 1"]["messages"] = [C]
    return events


# The check that must notice, the event, and the fields to change in it. None removes the event.
DOCTORINGS = [
    ("exact_bytes", "deliver b", {"fingerprint": "forged"}),
    ("exact_bytes", "crashed 0", {"messages": [A, B, [0, 3, "forged"]]}),
    ("exact_bytes", "send b", {"source": 1}),
    ("one_value", "final 2", {"messages": [A, [0, 2, "c"], [0, 3, "b"]]}),
    ("one_value", "ack c", {"seq": 2}),
    ("in_order", "deliver b", None),
    ("in_order", "deliver a", None),
    ("in_order", "final 2", {"messages": [A, C, B]}),
    ("in_order", "final 2", {"messages": [A, B, B, C]}),
    ("durable", "crashed 0", {"messages": [A, B]}),
    ("durable", "last status 2", {"heads": {"0": 4}}),
    ("durable", "deliver c", {"seq": 4}),
    ("never_lost", "final 2", {"messages": [A, B]}),
    ("never_lost", "final 2", None),
    ("all_or_none", "crashed 0", {"messages": [A, B, C, [0, 4, "d"]]}),
    ("all_or_none", "deliver c", None),
    ("sent_once", "final 2", {"messages": [A, B, C, [0, 4, "a"]]}),
    ("sent_once", "ack c", {"fingerprint": "b"}),
    ("refusals", "refused x", {"fingerprint": "b"}),
    ("refusals", "send b", {"message": {"valid": False, "topic": "launch"}}),
    ("two_faults_stall_nothing", "healthy 1", {"heads": {"0": 1}}),
    ("two_faults_stall_nothing", "ack b", None),
    ("catches_up", "last status 2", {"state": "catching-up"}),
    ("catches_up", "last status 2", {"heads": {"0": 2}}),
    ("catches_up", "last status 2", {"t": 1000}),
    ("no_majority_no_delivery", "starving", {"heads": {"0": 3}, "waiting": {"0": 4}}),
    ("no_majority_no_delivery", "starving", {"waiting": {}}),
    ("no_majority_no_ack", "gagged", {"since": 0}),
    ("ready_is_true", "healthy 1", {"heads": {"0": 0}}),
    ("ready_takes_publishes", "send x", {"message": {"valid": True, "topic": "launch"}}),
    ("stays_up", "exit 1", {"code": 1}),
    ("stays_up", "exit 1", {"signal": "SIGKILL", "early": True}),
    ("stays_up", "final 1", {"error": "damaged"}),
    ("bounded_memory", "healthy 1", {"peak_bytes": 65}),
    ("no_false_blame", "healthy 1", {"bad_frames_from": [0]}),
    ("no_false_blame", "healthy 1", {"alarms": ["two entries"]}),
    ("independent_trees", "trees", {"parents": [[], [0, 0], [1, 1]]}),
    ("independent_trees", "trees", {"parents": [[], [2, 0], [1, 0]]}),
    ("catches_up", "last status 2", {"links_down": [0]}),
    ("wait_is_true", "healthy 1", {"heads": {"0": 1}}),
    ("wait_is_true", "arrival", {"confirmed": [0]}),
    ("wait_is_true", "two faults", {"down": [1]}),
    ("wait_hides_nobody", "arrival", {"confirmed": [0], "code": 1}),
    ("no_healthy_liar", "torus", {"lying": [1]}),
    ("get_is_newest", "get", {"seq": 1, "fingerprint": "a"}),
    ("get_is_newest", "get", {"seq": 0, "fingerprint": None}),
    ("get_is_newest", "get", {"fingerprint": "forged"}),
    ("get_is_newest", "get", {"before": 1, "after": 1}),
    ("state_returns", "get", {"answered": False}),
    ("apply_skips_nothing", "second apply", {"after_crash": False}),
    ("apply_skips_nothing", "first applied", {"sha256": "forged"}),
    ("apply_skips_nothing", "send c", {"message": {"topic": "jobs", "expired": True}}),
    ("apply_skips_nothing", "send b", {"message": {"topic": "jobs", "expired": False}}),
    ("stops_behind_retention", "left behind", {"state": "ready"}),
    ("stops_behind_retention", "left behind", {"heads": {"0": 3}}),
    ("stops_behind_retention", "refused get", {"answered": True}),
    ("gaps_are_real", "deliver c", {"gap": 1}),
]

# Retention excuses the start of a log and an announced gap, and no more.
DOCTORINGS_WHEN_TRIMMED = [
    ("in_order", "deliver c", {"gap": 0}),
    ("in_order", "deliver c", {"gap": 2}),
    ("in_order", "final 2", {"messages": [A, C]}),
    ("never_lost", "final 1", {"messages": [A, B]}),
    ("never_lost", "final 1", {"messages": []}),
    ("all_or_none", "deliver c", None),
    ("gaps_are_real", "final 1", {"messages": [B, C]}),
]


def judge(name, events):
    promise = next(p for p in PROMISES if p.__name__ == name)
    return check.judge(promise, drop_hostile_claims(record.by_kind(events.values())))


class PromisesTest(unittest.TestCase):
    def test_a_sound_record_gives_every_check_evidence_and_passes(self):
        for promise in PROMISES:
            with self.subTest(promise.__name__):
                last = next((own for own in SUITES if promise.__name__ in own.CHECKS), doctored)
                verdicts = [judge(promise.__name__, make()) for make in (sound_record, trimmed_record, last.sound_record)]
                self.assertTrue(any(count for count, _, _ in verdicts))
                self.assertEqual([examples for _, _, examples in verdicts], [[], [], []])

    def test_each_doctored_record_fails(self):
        cases = [(sound_record, *case) for case in DOCTORINGS]
        cases += [(own.sound_record, *case) for own in (doctored, *SUITES) for case in own.DOCTORINGS]
        for make, name, event, change in cases + [(trimmed_record, *case) for case in DOCTORINGS_WHEN_TRIMMED]:
            with self.subTest(name, event=event, change=change):
                events = make()
                if change is None:
                    del events[event]
                else:
                    events[event] |= change
                self.assertTrue(judge(name, events)[2])

    def test_each_planted_error_is_found(self):
        trials = planted.trials(record.by_kind(doctored_jobs.sound_record().values()))
        self.assertCountEqual([plant.what for plant, is_found in trials if is_found], [p.what for p in planted.PLANTS])

    def test_every_check_has_a_doctored_record(self):
        self.assertEqual({name for name, _, _ in DOCTORINGS + doctored.DOCTORINGS}
                         | {name for own in SUITES for name in own.CHECKS}, {p.__name__ for p in PROMISES})

    def test_every_check_counts_towards_a_promise(self):
        listed = {name for _, checks in catalogue.CATALOGUE.values() for name in checks.split()}
        self.assertEqual(listed ^ set(catalogue.EXPECTED_TO_FAIL), {p.__name__ for p in PROMISES})

    def test_the_table_adds_the_runs_up_and_hides_no_failure(self):
        runs = [{"never_lost": (1000, 0), "durable": (5, 0), "check_as_worded": (9, 7)},
                {"never_lost": (1, 0), "durable": (5, 1), "check_is_critical": (2, 1)}]
        results = {line.split(" | ")[0][2:]: line.split(" | ")[-1][:-2] for line in catalogue.table(runs)}
        self.assertEqual(results["U3"], "held in 1,001 cases")
        self.assertEqual(results["B2"], "**BROKEN** in 1 of 10 cases")
        self.assertEqual(results["B3"], "not exercised")
        self.assertEqual(results["M4"], "**BROKEN** in 8 of 11 cases")
        with unittest.mock.patch.dict(catalogue.EXPECTED_TO_FAIL, {"open_bug": ("M4", 45)}):
            table = "\n".join(catalogue.table([{"open_bug": (9, 7)}, runs[1]]))
        self.assertRegex(table, "M4 .*BROKEN.* known issue 45.* 7 of 9 cases.*BROKEN.* 1 of 2 cases")

    def test_only_a_controller_that_was_asked_may_log_messages_of_its_own(self):
        cases = [([0], record.OWN + "b", True), ([1], record.OWN + "b", False), ([0], "invented", False)]
        for (sources, mark, excused), name in itertools.product(cases, ("exact_bytes", "in_order", "all_or_none")):
            with self.subTest(name, sources=sources, mark=mark):
                events = sound_record() | {"asked": {"kind": "bookkeeping", "t": 1, "sources": sources}}
                del events["deliver b"]
                events["final 0"]["messages"] = [A, [0, 2, mark], C]
                self.assertEqual(not judge(name, events)[2], excused)

    def test_a_revocation_excuses_exactly_the_seqs_that_it_leaves_out(self):
        cases = [(1, 1, True), (1, 0, False), (1, 2, False), (0, 2, False)]
        for (last_seq, unused, excused), name in itertools.product(cases, ("in_order", "gaps_are_real")):
            with self.subTest(name, last_seq=last_seq, unused=unused):
                events = trimmed_record()
                events["cluster"]["retain_bytes"] = 0
                events["final 1"]["messages"] = [A, C]
                events["revoked"] = {"kind": "compromised", "since": 0, "clean_at": 1, "t": 1, "node": 0,
                                     "last_seq": last_seq, "unused": unused}
                self.assertEqual(not judge(name, events)[2], excused)

    def test_a_forced_start_excuses_only_a_jump_of_its_own_source(self):
        for seqs, source, excused in ((1 << 40, 0, True), ((1 << 40) + 1, 0, False), (1, 0, False), (1 << 40, 1, False)):
            record = {"forced": [{"source": source}], "compromised": []}
            self.assertEqual(is_void(record, 0, 2, seqs + 1), excused)

    def test_damage_excuses_only_what_came_before_it(self):
        for after, excused in (("starved", True), ("send a", False)):
            events = sound_record()
            events["crashed 0"]["messages"] = []
            events["damage"] = {"kind": "damage", "node": 0, "t": events[after]["t"]}
            self.assertEqual(not judge("durable", events)[2], excused)

    def test_only_earlier_damage_excuses_a_refusal_of_state(self):
        for after, excused in (("send a", True), ("send b", False)):
            events = sound_record()
            events["send x"]["message"] = {"valid": True, "topic": "state"}
            events["damage"] = {"kind": "damage", "node": 0, "t": events[after]["t"]}
            self.assertEqual(not judge("ready_takes_publishes", events)[2], excused)

    def test_only_an_exit_before_the_try_excuses_a_refusal(self):
        for offset, excused in ((-1e-6, True), (1e-6, False)):
            events = sound_record()
            events["send x"]["message"] = {"valid": True, "topic": "launch"}
            refusal = next(event for event in events.values() if event["kind"] == "refused")
            events["replaced"] = {"kind": "exit", "node": 0, "t": refusal["since"] + offset}
            self.assertEqual(not judge("ready_takes_publishes", events)[2], excused)

    def test_a_hole_that_status_calls_lost_needs_earlier_rot_or_a_skip(self):
        rot = {"kind": "damage", "how": "rot", "node": 2, "t": 1}
        causes = [(rot, True), ({"kind": "skip", "node": 2, "t": 1}, True), (rot | {"kind": "start"}, False),
                  (rot | {"node": 1}, False), (rot | {"how": "wipe"}, False), (rot | {"t": 1000}, False)]
        for (cause, excused), name in itertools.product(causes, ("in_order", "never_lost", "all_or_none")):
            with self.subTest(name, cause=cause):
                events = trimmed_record() | {"cause": cause}
                events["final 2"]["messages"] = [A, C]
                events["last status 2"]["lost"] = [[0, 2, 2]]
                self.assertEqual(not judge(name, events)[2], excused)

    def test_a_rotted_log_may_lack_only_what_the_record_explains(self):
        def lacks(first, last, source=0):
            return f"toruscast: source {source}: seq {first} to {last} were trimmed, skipped or damaged"

        rot = {"rotten": {"error": lacks(2, 2)}}
        lost = {"rotten but moving": {"lost": [[0, 3, 3]]}}
        # At the time of this skip the node's head was 1, and it was next ready at 2.
        skip = {"skip": {"kind": "skip", "node": 1, "t": doctored.sound_record()["retried"]["t"]}}
        retention = {"rotted": {"retain_bytes": 1}}
        cases = [({}, lacks(2, 2), False), ({}, lacks(1, 2), False),
                 (rot, lacks(2, 2), True), (rot, lacks(2, 3), False), (rot, lacks(2, 2, source=1), False),
                 (lost, lacks(3, 3), True), (lost, lacks(2, 3), False), (rot | lost, lacks(2, 3), True),
                 (skip, lacks(2, 2), True), (skip, lacks(1, 2), False), (skip, lacks(2, 3), False),
                 (retention, lacks(1, 2), True), (retention, lacks(2, 2), False)]
        for changes, line, excused in cases:
            with self.subTest(line, changes=changes):
                events = doctored.sound_record()
                events["damage"] = {"kind": "damage", "how": "rot", "node": 1, "t": events["rotten"]["since"]}
                _, first, last = missing_span(line)
                events["final 1"] |= {"error": line, "messages": [m for m in doctored.LOG if not first <= m[1] <= last]}
                for event, change in changes.items():
                    events[event] = events.get(event, {}) | change
                self.assertEqual(not judge("stays_up", events)[2], excused)

    def test_a_delivery_past_the_fence_does_not_excuse_itself(self):
        streams = [{"last_entry": "7:fence", "delivered": 2}] * 3 + [{"last_entry": "8:past", "delivered": 3}]
        for name, mark in (("exact_bytes", "planted"), ("sent_once", doctored.NEW), ("revocation_is_clean", "planted")):
            with self.subTest(name):
                events = doctored.sound_record()
                events["compromised"]["last_seq"] = seq_of_fence("7:fence", streams)
                self.assertFalse(judge(name, events)[2])
                events["final 2"]["messages"] = [*doctored.LOG[:2], [0, 3, mark], doctored.LOG[3]]
                self.assertTrue(judge(name, events)[2])
        with self.assertRaises(RuntimeError):
            seq_of_fence("7:fence", streams[1:])

    def test_a_rogue_may_be_blamed_only_by_a_process_that_met_it(self):
        for started, excused in ((1, True), (4, False)):
            events = sound_record()
            events["healthy 1"]["bad_frames_from"] = [0]
            events["attack"] = {"kind": "attack", "t": 2, "rogues": [0], "stolen": False}
            events["attack ends"] = {"kind": "lifted", "t": 3}
            events["start"] = {"kind": "start", "t": started, "node": 1}
            self.assertEqual(not judge("no_false_blame", events)[2], excused)

    def test_only_a_rogue_that_forges_its_windows_may_blame_a_healthy_node(self):
        for forges_windows, rogue, excused in ((True, 1, True), (False, 1, False), (True, 2, False)):
            events = sound_record()
            events["healthy 1"] |= {"bad_frames_from": [0], "forges_windows": forges_windows}
            events["attack"] = {"kind": "attack", "t": 2, "rogues": [rogue], "stolen": False}
            self.assertEqual(not judge("no_false_blame", events)[2], excused)

    def test_records_merge_and_a_torn_line_is_dropped(self):
        with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
            for node, folder in enumerate((other, one)):
                record.Recorder(folder, "nodes").note("start", node=node)
            with open(f"{one}/torn.0.jsonl", "w") as torn:
                torn.write('{"kind":"sta')
            self.assertEqual([event["node"] for event in record.read([one, other])["start"]], [0, 1])


if __name__ == "__main__":
    unittest.main()
