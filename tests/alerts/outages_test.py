"""Which alerts each outage fires, by `promtool test rules`, at Prometheus's default intervals and at shorter ones.

Prometheus scrapes each node at a phase of its own, so every story is played with several.
"""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path

RULES = Path(__file__).resolve().parents[2] / "packaging/prometheus/alerts.yml"
NODES = "abcdefgh"
STEP_S = 5
FIRST, LATER = 120, 720  # when outages begin, in seconds
DUE_S = 240  # by when an outage must have fired

# Node a owns `routes`, node b is its neighbour, and a cable joins g and h.
WELL = {node: {"up": 1, "toruscast_up": 1, "toruscast_sentinels_working": 16, "toruscast_sentinels_needed": 11,
               "toruscast_fault_budget": 2, "toruscast_budget_left": 2, "toruscast_stuck_seconds": 0} for node in NODES}
OWNER_UP, LINK_UP = 'toruscast_owner_up{topic="routes"}', 'toruscast_link_up{cable="g to h"}'
CATCHING_UP, RECOVERING = (f'toruscast_state{{state="{state}"}}' for state in ("catching-up", "recovering"))
WELL["a"][OWNER_UP] = WELL["b"][OWNER_UP] = WELL["g"][LINK_UP] = WELL["h"][LINK_UP] = 1


def dead(nodes):
    return {node: dict.fromkeys(WELL[node]) | {"up": 0} for node in nodes}


def cut_off(node, **others):
    return {node: {"toruscast_sentinels_working": 0, "toruscast_budget_left": -4, CATCHING_UP: 1}
            | {LINK_UP: 0 for name in WELL[node] if name == LINK_UP}} | others


DEAD_OWNER = dead("a") | {"b": {OWNER_UP: 0}}
NO_QUORUM = {node: {"toruscast_sentinels_working": 9, CATCHING_UP: 1} for node in "abcd"} | dead("ef")
SPENT = {"c": {"toruscast_budget_left": 0}} | dead("ef")
STUCK = {"c": {"toruscast_budget_left": -1, "toruscast_stuck_seconds": 11}} | dead("ef")


def series(changes, node, phase_s, interval_s, end_s):
    """A value of None is a series that the node no longer has."""
    for name in {*WELL[node], *(name for change in changes.values() for name in change.get(node, {}))}:
        values = []
        for now in range(0, end_s + STEP_S, STEP_S):
            value = WELL[node].get(name)
            for began, change in sorted(changes.items()):
                if began <= now:
                    value = change.get(node, {}).get(name, value)
            values.append("_" if now % interval_s != phase_s else "stale" if value is None else str(value))
        metric, _, labels = name.rstrip("}").partition("{")
        yield {"series": f'{metric}{{job="halvard",instance="{node}",{labels}}}', "values": " ".join(values)}


class Outages(unittest.TestCase):
    def play(self, changes, firing):
        """`changes` has what the nodes say from each time on, and `firing` all alerts that fire at each time."""
        checks = [{"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": f"{now}s",
                   "exp_samples": [{"labels": f'{{alertname="Toruscast{name}"}}', "value": 1}
                                   for name in names.split()]}
                  for now, names in firing.items()]
        other_job = {"series": 'up{job="printers",instance="a"}', "values": "0x999"}
        for interval_s, phases in (60, ((0, 0), (5, 0), (5, 25), (55, 10))), (15, ((5, 5),)):
            tests = [{"name": f"every {interval_s} s, from {first_s} s, {apart_s} s apart", "interval": f"{STEP_S}s",
                      "promql_expr_test": checks,
                      "input_series": [other_job] + [
                          each for place, node in enumerate(NODES)
                          for each in series(changes, node, (first_s + place * apart_s) % interval_s, interval_s,
                                             max(firing))]}
                     for first_s, apart_s in phases]
            with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
                json.dump({"rule_files": [str(RULES)], "evaluation_interval": f"{interval_s}s", "tests": tests}, file)
                file.flush()
                done = subprocess.run(["promtool", "test", "rules", file.name], capture_output=True, text=True)
            self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def test_each_outage_fires_one_alert(self):
        for name, outage in (("Down", dead("e")), ("Down", dead(NODES)), ("OwnerDown", DEAD_OWNER),
                             ("NoQuorum", NO_QUORUM), ("BudgetSpent", SPENT), ("Stuck", STUCK),
                             ("CutOff", cut_off("g", h={LINK_UP: 0})), ("OwnerDown", cut_off("a", b={OWNER_UP: 0}))):
            with self.subTest(name):
                self.play({FIRST: outage}, {FIRST - 60: "", FIRST + DUE_S: name, LATER: name})

    def test_a_short_restart_fires_none(self):
        self.play({FIRST: SPENT, FIRST + 40: WELL}, dict.fromkeys(range(FIRST, FIRST + DUE_S, 15), ""))

    def test_no_lasting_outage_hides_a_later_one(self):
        for first, outage in (("CutOff", cut_off("d")), ("BudgetSpent", SPENT), ("Stuck", STUCK),
                              ("OwnerDown", DEAD_OWNER), ("NoQuorum", NO_QUORUM)):
            for second, later in (("Down", dead("h")), ("ControllerRecovering", {"h": {RECOVERING: 1}})):
                with self.subTest(first=first, second=second):
                    self.play({FIRST: outage, LATER: later}, {LATER - 60: first, LATER + DUE_S: f"{first} {second}"})
        self.play({FIRST: cut_off("d"), LATER: SPENT}, {LATER + DUE_S: "CutOff BudgetSpent"})
        self.play({FIRST: STUCK, LATER: {"h": {CATCHING_UP: 1}}}, {LATER + 420: "Stuck CatchingUp"})

    def test_a_node_that_is_cut_off_never_hides_a_dead_owner(self):
        for after_s in 0, 600:
            self.play({FIRST: cut_off("d"), FIRST + after_s + 1: DEAD_OWNER}, {FIRST + after_s + DUE_S: "OwnerDown"})

    def test_hosts_that_fail_in_turn_keep_the_alert_firing(self):
        self.play({FIRST + 60 * place: dead(node) for place, node in enumerate("hgfedc")},
                  dict.fromkeys(range(FIRST + DUE_S, LATER, 60), "Down"))

    def test_the_lesser_alert_fires_once_the_graver_has_ended(self):
        self.play({FIRST: SPENT, LATER: {node: WELL[node] for node in "ce"}}, {LATER + DUE_S: "Down"})


if __name__ == "__main__":
    unittest.main()
