"""`apply --key` and `--prefix`, and a new key beside many old ones."""

import json
import unittest

from faults import start, stop
from harness import PATIENCE_S, message_line, wait_until
from test_orders import job, toruscast, until_there_is
from test_values_before_orders import ValuesTest, value
from test_waiting_orders import WaitingTest


class Filters(WaitingTest):
    def outcome(self, seq, until="finished"):
        return toruscast.applied(seq, self.nodes[0].socket, nodes="8", until=until, timeout=PATIENCE_S).groups[0][0]

    def test_only_those_keys_are_handed_over_at_a_start_and_later(self):
        long = "x" * 200
        others = [f"other/{number}{long * (number % 5 == 0)}" for number in range(1200)]
        self.send(*map(value, ["mine", "rack/1", *others, f"rack/{long}", "mine2"]))
        for options, keys in [(["--key", "mine"], ["mine"]),
                              (["--key", "mine", "--prefix", "rack/"], ["mine", "rack/1", f"rack/{long}"])]:
            self.notes.write_text("")
            installer = self.start_installer(*options)
            self.wait_for(keys[-1])
            stop([self.node])
            start([self.node])
            self.send(value("other/new"), value("mine", b'echo end >>"$1"'))
            self.wait_for("end")
            self.assertEqual(self.handed(), [*keys, "mine", "end"])
            installer.terminate()
            installer.wait()
            self.send(value("mine"), value(keys[-1]), value("rack/1"), value(f"rack/{long}"))

    def test_deletions_and_rollouts_of_its_keys_reach_it(self):
        self.start_installer("--key", "mine")
        self.send(value("mine"), value("other"))
        self.wait_for("mine")
        (self.dir / "new").write_text('echo "trial $TORUSCAST_TRIAL" >>"$1"')
        self.nodes[0].command("rollout", "routes", "mine", self.dir / "new", "--soak", 0.1)
        done = json.loads(self.nodes[0].command("delete", "routes", "other", "mine", "--json"))
        self.assertEqual(self.outcome(done["seq"]), "succeeded")
        self.assertEqual(self.handed(), ["mine", "mine", "trial 1", "mine"])

    def test_results_and_waiting_orders_count_only_the_programs_that_take_the_key(self):
        self.start_installer("--prefix", "tab")
        self.start_apply("--prefix", "a")
        self.cursor = self.dir / "second"
        self.start_apply("--key", "b", "--key", "")
        self.send(job("a1"), job("b"), job("c"), job("a2"), job("b"))
        self.assertEqual([self.outcome(seq) for seq in (1, 2, 4, 5)], ["succeeded"] * 4)
        self.assertEqual(self.outcome(3, "answered"), "no-apply")
        self.assertCountEqual(self.handed(), ["a1", "a2", "b", "b"])
        self.assertEqual(self.result(self.launch("a3", self.table(key="of another node"))).outcome, "succeeded")
        self.launch("a4", self.slow_table())
        self.assert_released("a4")

    def test_too_many_are_refused(self):
        self.assert_fails(self.apply(*(f"--key={number}" for number in range(200))), "4096 bytes")


class Backlog(ValuesTest):
    def test_a_new_key_does_not_wait_behind_the_old_ones(self):
        self.send(*(value(f"old {number}", until_there_is(self.go)) for number in range(2000)))
        self.start_apply()
        wait_until(self.handed, "it has begun")
        self.send(value("new"))
        # This job runs only once `apply` has heard of the new key.
        self.nodes[4].publish_lines([message_line(b":", key="job", to="8")])
        self.wait_for("job")
        self.go.touch()
        self.wait_for("new")
        self.assertLess(self.handed().index("new"), 1000)


if __name__ == "__main__":
    unittest.main()
