"""The routes example puts back what the kernel or another program takes away, or says that it cannot."""

import json
import subprocess
import time
import unittest

import test_routes
from faults import stop
from harness import BIN, PATIENCE_S, ClusterTest, message_line, wait_until
from manifests import push, sign
from test_units import ROOT, UNITS

TABLE = {"10.8.0.0/16": "10.1.0.1", "10.9.0.0/16": "10.1.0.2"}


class KeptRoutesTest(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.node = self.nodes[2]
        self.machine = test_routes.Machine(self, self.node)
        command = (UNITS["toruscast-routes"]["ExecStart"].replace("/usr/share/doc/toruscast", str(ROOT))
                   .replace("/run/toruscast-routes", str(self.dir)).removeprefix("/usr/bin/").split())
        settings = [f"TORUSCAST_SOCKET={self.node.socket}", f"PATH={BIN}:/usr/sbin:/usr/bin:/sbin:/bin"]
        with open(self.machine.log, "wb") as log:
            self.unit = subprocess.Popen([*self.machine.enter, "env", *settings, *command], stdout=log, stderr=log)
        self.addCleanup(self.unit.wait)
        self.addCleanup(self.unit.terminate)
        for key in "table", "7":
            text = "".join(f"{destination} via {gateway}\n" for destination, gateway in TABLE.items())
            self.nodes[0].publish(text.encode(), topic="routes", key=key)
        self.wait_whole()

    def wait_whole(self):
        def is_whole():
            return (self.machine.routes(), self.machine.routes("7")) == (TABLE, TABLE) and self.result() == "succeeded"

        wait_until(lambda: is_whole() and self.node.try_command("check").returncode == 0, "every route is in force")

    def result(self):
        done = self.nodes[0].try_command("applied", "--topic", "routes", "--key", "table", "--nodes", "[2]", "--json")
        return json.loads(done.stdout)["results"][0]["outcome"]


class KeptRoutes(KeptRoutesTest):
    def test_they_come_back_however_they_have_gone(self):
        for commands in (["link set eth0 down", "link set eth0 up"], ["route delete 10.9.0.0/16 table 7"],
                         ["address flush dev eth0", "address add 10.1.0.100/16 dev eth0"]):
            for command in commands:
                self.machine.ip(*command.split())
            self.wait_whole()

    def test_the_node_is_unwell_for_as_long_as_they_cannot(self):
        self.machine.ip("link", "set", "eth0", "down")
        wait_until(lambda: self.result() == "failed", "the controller hears of it")
        wait_until(lambda: self.machine.log.read_text().count("a route is not valid") >= 8, "it has tried a few times")
        self.assertIn(b"routes", self.node.try_command("check").stdout)
        self.assertEqual(self.machine.log.read_text().count("installing the tables again"), 1)
        self.machine.ip("link", "set", "eth0", "up")
        self.wait_whole()

    def test_a_table_that_has_expired_since_it_was_installed_comes_back_too(self):
        table = {"10.6.0.0/16": "10.1.0.6"}
        # An expiry cannot be waited for as an event, so it comes later until the table is in before it.
        for lifetime_s in (2, 8, 32):
            expiry = time.time() + lifetime_s
            self.nodes[0].publish_lines([message_line(b"10.6.0.0/16 via 10.1.0.6", "routes", "table",
                                                      expires_unix_ms=int(expiry * 1000))])
            wait_until(lambda: time.time() > expiry + 0.1, "it has expired")
            if self.machine.routes() == table:
                break
        self.assertEqual(self.machine.routes(), table)
        self.machine.ip("link", "set", "eth0", "down")
        self.machine.ip("link", "set", "eth0", "up")
        wait_until(lambda: (self.machine.routes(), self.machine.routes("7")) == (table, TABLE), "they are back")

    def test_a_stop_reaches_apply_and_a_smaller_table_is_no_loss(self):
        self.nodes[0].publish(b"none", "--wait", "all", topic="routes", key="table")
        wait_until(lambda: not self.machine.routes() and self.result() == "succeeded", "the table is empty")
        self.unit.terminate()
        self.assertEqual(self.unit.wait(PATIENCE_S), 0)
        self.assertEqual(self.node.status()["appliers"], [])
        self.assertNotIn("installing the tables again", self.machine.log.read_text())


class RevokedRoutes(KeptRoutesTest):
    CONTROLLERS = (0, 1)
    SHAPE = "3x3"

    def test_a_revoked_controllers_table_is_not_put_back(self):
        stop([self.nodes[0]])
        push(self.nodes[1], sign(self, options=["--revoke", 0]))
        wait_until(lambda: b"revoked" in self.node.try_command("get", "routes", "table").stderr, "it is withheld")
        self.machine.ip("route", "flush", "proto", "177")
        wait_until(lambda: "installing the tables again" in self.machine.log.read_text(), "the loss is noticed")
        time.sleep(6)  # That is three more rounds, and no event shows that nothing is put back.
        self.assertEqual(self.machine.routes(), {})


class NamedProtocols(test_routes.ScriptTest):
    """All of the script's tests again, on a host where `ip` prints names for its protocol numbers."""

    def setUp(self):
        super().setUp()
        (self.dir / "rt_protos").write_text("".join(f"{number} site{number}\n" for number in range(170, 180)))
        self.machine.enter += ["unshare", "--mount", "sh", "-ec",
                               'mount -n --bind "$0" /etc/iproute2/rt_protos; exec "$@"', self.dir / "rt_protos"]


if __name__ == "__main__":
    unittest.main()
