"""examples/routes, with a network namespace for each node's routing table."""

import json
import os
import subprocess
import sys
import unittest
from pathlib import Path

from faults import FaultTest, configure, links_up, read_config, start_rogue, stop, wait_status
from harness import BIN, wait_until

INSTALL_ROUTES = Path(__file__).parents[2] / "examples/routes/install-routes"
NEW_NAMESPACE = ["unshare", "--map-root-user", "--net"]
CABLE_UP = ("ip link add eth0 type veth peer name wall && ip link set wall up && "
            "ip link set eth0 up && ip address add 10.1.0.100/16 dev eth0")
TABLES = [{"10.8.0.0/16": "10.1.0.1", "10.9.0.0/16": "10.1.0.2"},
          {"10.8.0.0/16": "10.1.0.3", "10.7.0.1": "10.1.0.1", "default": "10.1.0.4"}]
os.environ["PATH"] += ":/usr/sbin:/sbin"


class Routes(FaultTest):
    CONTROLLERS = (0,)

    def start_installer(self, node):
        with open(node.folder / "installed", "wb") as output:
            process = subprocess.Popen(
                [*NEW_NAMESPACE, "sh", "-c", CABLE_UP + ' && exec "$@"', "sh",
                 BIN / "toruscast", "apply", "--socket", node.socket, "--topic", "routes",
                 "--cursor", node.folder / "cursor", "--", INSTALL_ROUTES],
                stdout=output, stderr=subprocess.STDOUT)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def routes(self, installer):
        enter = ["nsenter", "--target", str(installer.pid), "--user", "--net", "--preserve-credentials"]
        routes = json.loads(subprocess.check_output([*enter, "ip", "-json", "route"]))
        return {route["dst"]: route["gateway"] for route in routes if "gateway" in route}

    def test_the_controllers_tables_are_installed_and_the_liars_is_not(self):
        liars = self.at(1, 3)
        stolen = {"0": str(self.nodes[0].folder / "signing.key")}
        stop(liars)
        for liar in liars:  # a liar forges the first topic in its config
            controllers = read_config(liar)["controller"]
            controllers[0]["topics"].sort(key=lambda topic: topic != "routes")
            self.assertEqual(controllers[0]["topics"][0], "routes")
            configure(liar, controller=controllers)
            start_rogue(liar, {"kind": "lie", "stolen_keys": stolen})
        healthy = self.others(liars)
        for node in healthy:
            wait_status(node, lambda status: links_up(status) == 6, "the liars are linked")
        installers = {node: self.start_installer(node) for node in healthy}

        wanted = ""
        for seq, table in enumerate(TABLES, 1):
            text = "".join(f"{destination} via {via}\n" for destination, via in table.items())
            self.nodes[0].publish(text.encode(), topic="routes", key="table")
            wanted += f"installed table 0:{seq}\n"
            for node, installer in installers.items():
                output = node.folder / "installed"
                wait_until(lambda: len(output.read_text()) >= len(wanted) or installer.poll(), "it has run")
                self.assertEqual(output.read_text(), wanted)
                self.assertEqual(self.routes(installer), table)
        outvoted = sum(link["bad_copies"] for node in healthy for link in node.status()["links"])
        self.assertGreater(outvoted, 0, "the liars sent no forgery")


if __name__ == "__main__":
    probe = subprocess.run(" ".join(NEW_NAMESPACE) + f" sh -c '{CABLE_UP}'", shell=True, capture_output=True)
    if probe.returncode != 0:
        print(f"SKIPPED: this user cannot make a network namespace with a veth: {probe.stderr.decode()}")
        sys.exit(77)
    unittest.main()
