"""Rollouts of examples/routes. A daemon and its `apply` share a network namespace, so its links follow its table."""

import json
import signal
import subprocess
import sys
import unittest

from faults import read_config, stop, wait_status, write_config
from harness import BIN, ClusterTest, wait_until
from test_rollout import LONG, SHORT, Running
from test_routes import CABLE_UP, NEW_NAMESPACE, Machine

OLD = {"10.8.0.0/16": "10.1.0.201"}
NEW = {"10.8.0.0/16": "10.1.0.202", "10.9.0.0/16": "10.1.0.203"}
# All nodes' addresses lie behind a gateway that does not exist.
CUTTING = NEW | {"10.1.1.0/24": "10.1.0.99"}


def text(table):
    return "".join(f"{destination} via {gateway}\n" for destination, gateway in table.items()).encode()


class CabledMachine(Machine):
    """Its eth0 hangs on a bridge in the namespace that `switch` enters."""

    def __init__(self, test, node, switch, number):
        self.test, self.node, self.cursor, self.log = test, node, node.folder / "cursor", node.folder / "apply.log"
        self.enter = test.hold_namespace([*switch, "unshare", "--net"], "ip link set lo up")
        subprocess.run([*switch, "ip", "link", "add", f"port{number}", "up", "master", "switch", "type", "veth",
                        "peer", "name", "eth0", "netns", self.enter[2]], check=True)
        self.ip("link", "set", "eth0", "up")
        self.ip("address", "add", f"10.1.1.{number + 1}/16", "dev", "eth0")

    def start_daemon(self):
        self.node.start([*self.enter, BIN / "toruscastd"])

    def wait_for(self, table):
        wait_until(lambda: self.routes() == table, f"{self.node.folder} has {table}")


class RoutesRollout(ClusterTest):
    CONTROLLERS = (0,)

    def hold_namespace(self, unshare, first_command):
        holder = self.enterContext(subprocess.Popen([*unshare, "sh", "-c", first_command + " && echo && exec cat"],
                                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        holder.stdout.readline()
        return ["nsenter", "--target", str(holder.pid), "--user", "--net", "--preserve-credentials"]

    def setUp(self):
        super().setUp()
        stop(self.nodes, signal.SIGTERM)
        switch = self.hold_namespace(NEW_NAMESPACE, "ip link add switch up type bridge")
        self.machines = [CabledMachine(self, node, switch, number) for number, node in enumerate(self.nodes)]
        configs = [read_config(node) for node in self.nodes]
        addresses = {config["listen"]: f"10.1.1.{config['node'] + 1}:7000" for config in configs}
        for machine, config in zip(self.machines, configs):
            config["listen"] = addresses[config["listen"]]
            for neighbour in config["neighbour"]:
                neighbour["address"] = addresses[neighbour["address"]]
            write_config(machine.node, config)
            machine.start_daemon()
        for machine in self.machines:
            machine.node.wait_ready()
            machine.start_apply()
        self.nodes[0].command("publish", "--topic", "routes", "--key", "table", "--wait", "applied", *LONG,
                              input=text(OLD))

    def assert_all_have(self, table):
        self.assertEqual([machine.routes() for machine in self.machines], [table] * len(self.machines))

    def installs(self):
        return [machine.log.read_text().count("installed table") for machine in self.machines]

    def test_a_rejected_table_stops_at_the_canary_and_a_good_one_reaches_all(self):
        result = Running(self, text({"10.8.0.0/16": "10.2.0.1"}), "--stage", "4", "--stage", "50%", *LONG).result()
        self.assertIn("invalid gateway", result["failures"][0]["error"])
        self.assert_all_have(OLD)
        self.assertEqual(self.installs(), [1, 1, 1, 1, 2, 1, 1, 1, 1])
        Running(self, text(NEW), "--stage", "4", "--stage", "50%", *LONG).result(code=0)
        self.assert_all_have(NEW)

    def test_a_canary_that_cuts_its_own_links_comes_back_by_itself(self):
        rollout = Running(self, text(CUTTING), "--stage", "4", *SHORT)
        wait_status(self.nodes[4], lambda status: status["state"] != "ready", "it is cut off")
        result = rollout.result()
        self.assertEqual([group["nodes"] for group in result["failures"]], [[4]])
        self.assertEqual(result["unconfirmed"], [])
        self.assert_all_have(OLD)
        self.assertEqual(self.installs(), [1, 1, 1, 1, 3, 1, 1, 1, 1])

    def test_so_it_does_if_its_daemon_and_apply_are_restarted_meanwhile(self):
        rollout = Running(self, text(CUTTING), "--stage", "4", *LONG)
        canary = self.machines[4]
        canary.wait_for(CUTTING)
        wait_status(canary.node, lambda status: status["state"] != "ready", "it is cut off")
        canary.kill_apply()
        canary.node.stop()
        canary.start_daemon()
        self.assertEqual(canary.node.try_command("get", "routes", "table").returncode, 1)
        canary.start_apply()
        self.assertIn("has been restarted", json.dumps(rollout.result()["failures"]))
        self.assert_all_have(OLD)

    def test_the_whole_torus_comes_back_from_a_table_that_cuts_every_link(self):
        result = Running(self, text(CUTTING), *SHORT).result()
        self.assertEqual((result["outcome"], result["tried"]), ("withdrawn", 9))
        for machine in self.machines:
            machine.wait_for(OLD)
            machine.node.wait_ready()

    def test_a_rollout_that_is_killed_half_way_leaves_the_old_table_everywhere(self):
        rollout = Running(self, text(NEW), "--stage", "50%", "--soak", "1h", *SHORT).until("soaking")
        self.assertEqual([machine.routes() for machine in self.machines].count(NEW), 5)
        rollout.kill()
        for machine in self.machines:
            machine.wait_for(OLD)
        self.assertEqual(self.installs().count(1), 4)
        Running(self, text(NEW), "--soak", 0, *LONG).result(code=0)
        self.assert_all_have(NEW)


if __name__ == "__main__":
    probe = subprocess.run([*NEW_NAMESPACE, "sh", "-c", CABLE_UP + " && ip link add switch type bridge"],
                           capture_output=True)
    if probe.returncode != 0:
        print(f"SKIPPED: this user cannot make a network namespace with a veth and a bridge: {probe.stderr.decode()}")
        sys.exit(77)
    unittest.main()
