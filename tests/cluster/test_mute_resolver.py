"""A daemon starts although its name server does not answer. Both run in namespaces of their own."""

import re
import subprocess
import sys
import unittest

from harness import BIN, wait_until
from test_site import SiteTest

UNSHARE = ["unshare", "--map-root-user", "--mount", "--net"]
# The daemon inherits the name server's socket, and never reads it.
BESIDE_A_MUTE_SERVER = """
import os, socket, subprocess, sys
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
subprocess.run(["mount", "-n", "--bind", sys.argv[1], "/etc/resolv.conf"], check=True)
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
server.set_inheritable(True)
os.execv(sys.argv[2], sys.argv[2:])
"""


class MuteResolver(SiteTest):
    def test_the_names_of_its_neighbours_do_not_hold_up_a_start(self):
        if subprocess.run([*UNSHARE, "test", "-e", "/etc/resolv.conf"]).returncode != 0:
            self.skipTest("this needs user namespaces, and a resolv.conf to cover")
        node, resolver = self.nodes[4], self.dir / "resolv.conf"
        resolver.write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")  # longer than the test's patience
        self.push(node)
        config, names = re.subn(r'(?m)^address = "[\d.]+\.(\d+):', r'address = "cn\1.test:', node.config.read_text())
        self.assertEqual(names, 4)
        node.config.write_text(config)
        node.start([*UNSHARE, sys.executable, "-c", BESIDE_A_MUTE_SERVER, resolver, BIN / "toruscastd"])
        wait_until(lambda: sum("has not answered" in link["problem"] for link in node.status()["links"]) == 2,
                   "the links that it dials say why they are down")


if __name__ == "__main__":
    unittest.main()
