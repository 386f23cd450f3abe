"""Further controllers are revoked while the fence of the first one waits."""

import unittest

from faults import FaultTest, start, stop, wipe
from harness import run, wait_until
from manifests import controller_setting, manifest_version, push, sign


class WhileAFenceWaits(FaultTest):
    CONTROLLERS = (0, 4, 10, 26)

    def try_to_push(self, change):
        return run("toruscast", "config", "push", change, "--socket", self.nodes[0].socket, "--timeout", 1)

    def assert_no_evil_order(self):
        self.assertEqual([row for row in self.nodes[0].dump() if row["topic"] == "launch" and row["source"] != 0], [])

    def assert_is_stopped(self, attacker, nodes):
        source = self.nodes.index(attacker)
        refusal = b"source %d was revoked, and this node withholds all" % source
        for node in nodes:
            wait_until(
                lambda: refusal in node.try_command("get", "routes", "k", "--source", source).stderr,
                "its state is withheld",
            )
        done = attacker.try_command("publish", "--topic", "launch", "--key", "k", "--timeout", 2, input=b"evil")
        self.assert_fails(done, "")
        self.assert_no_evil_order()

    def test_they_stop_at_once_and_stay_stopped(self):
        carrier, second, third, first = self.at(*self.CONTROLLERS)
        for attacker in (second, third):
            attacker.publish(b"evil", "--wait", "all", topic="routes")
        away = self.at(20, 23, 24)
        stop([first, *away])
        rest = self.others([first, second, third, *away])
        change = sign(self, options=("--revoke", self.nodes.index(first)))
        wait_until(lambda: b"its fence waits" in self.try_to_push(change).stderr, "the first is stopping")
        between = sign(self, controller_setting(0, max_bytes_per_s=10_000_000))
        self.assert_fails(self.try_to_push(between), "its fence waits")

        for attacker in (second, third):
            change = sign(self, options=("--revoke", self.nodes.index(attacker)))
            wait_until(lambda: b"Meanwhile it stops" in self.try_to_push(change).stderr, "it is queued")
            self.assert_is_stopped(attacker, rest)

        given_up = run("toruscast", "config", "sign", self.dir / "site/inventory.toml", "--after", 6, "--dry-run")
        self.assertIn(b"gives up the REVOCATION of source 10", given_up.stderr)

        stop([second, third, *rest])
        start([second, third, *rest])
        for attacker in (second, third):
            self.assert_is_stopped(attacker, rest)
        carrier.wait_ready()
        carrier.publish(b"the others go on")

        reimaged = self.nodes[25]
        reimaged.stop()
        wipe(reimaged)
        reimaged.start()
        reimaged.wait_delivered(10, 1)
        self.assert_is_stopped(third, [reimaged])

        start(away)
        for node in rest + away:
            wait_until(lambda: manifest_version(node) == 8, "all three have their fences, without another push")
        push(carrier, change)
        self.assert_no_evil_order()


if __name__ == "__main__":
    unittest.main()
