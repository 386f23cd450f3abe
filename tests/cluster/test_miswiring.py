"""Hidden overlap: each wrong wiring is refused, and named in `status` with the budget left."""

import unittest

from faults import FaultTest, links_up, read_config, start, stop, wait_status, write_config
from harness import BIN, succeed
from manifests import controller_setting, give_manifest, refound, setting


class Miswiring(FaultTest):
    """Node 13 is the one that is wrong. Node 14 is on its port +x, and 16 on +y.

    The manifest puts each key on its right port, so a config can misplace only the addresses that the node dials.
    """

    def setUp(self):
        super().setUp()
        self.node = self.nodes[13]
        self.config = read_config(self.node)
        self.ports = {neighbour["port"]: neighbour for neighbour in self.config["neighbour"]}

    def swap(self, field, one, other):
        one, other = self.ports[one], self.ports[other]
        one[field], other[field] = other[field], one[field]

    def expect(self, problem, ports, told=13, program=None, edits=()):
        """Node `told` names the problem on these ports, and counts them against its budget."""
        right, manifest = read_config(self.node), (self.node.folder / "manifest").read_text()
        stop([self.node])
        if edits:
            refound(self, *edits, nodes=[self.node])
        write_config(self.node, self.config)
        self.node.start(program)

        def is_named(status):
            named = {link["port"] for link in status["links"] if problem in link["problem"]}
            return named == set(ports) and links_up(status) == 6 - len(ports)

        status = wait_status(self.nodes[told], is_named, f"node {told} names {problem}")
        self.assertEqual(status["budget_left"], 2 - len(ports))
        self.assertIn(f"with {2 - len(ports)} left", self.nodes[told].command("status").decode())

        self.publish(3)
        self.assert_delivered(self.others([self.node]))
        refused = ports if told == 13 else self.ports
        for link in self.node.status()["links"]:
            self.assertEqual(link["connects"] == 0, link["port"] in refused, link)
        if len(refused) <= 2:
            self.assert_delivered([self.node])
        else:
            self.assertEqual(succeed("toruscast", "log", "dump", "--jsonl", "--data", self.node.folder / self.config["data_dir"]), b"")

        stop([self.node])
        write_config(self.node, right)
        give_manifest(self.node, manifest)
        start([self.node])
        self.assert_delivered([self.node])
        wait_status(self.nodes[told], lambda status: status["budget_left"] == 2, "it is mended")

    def test_a_swapped_cable(self):
        self.swap("address", "+x", "+y")
        self.expect("a swapped cable", ["+x", "+y"])

    def test_two_ports_to_one_neighbour(self):
        self.ports["+y"].update(self.ports["+x"], port="+y")
        self.expect("leads to node 14, which belongs on +x", ["+y"])

    def test_a_flipped_axis(self):
        self.swap("port", "+x", "-x")
        self.expect("leads to node 12, which belongs on -x", ["+x"])

    def test_swapped_axes(self):
        self.swap("port", "+x", "+y")
        self.swap("port", "-x", "-y")
        self.expect("swapped", ["+x", "+y"])

    def test_a_duplicated_id(self):
        self.config["node"] = 14
        self.expect("a duplicated id", ["-x"], told=14)

    def test_another_shape(self):
        self.config["shape"] = "3x3x4"
        self.expect("another shape", ["-x"], told=14, edits=[setting(shape="3x3x4", addresses="127.0.0.[1-36]")])

    def test_another_cluster(self):
        self.config |= {"cluster": "next-door", "data_dir": "next-door"}
        self.expect("another cluster", ["-x"], told=14, edits=[setting(cluster="next-door")])

    def test_another_epoch(self):
        self.config |= {"epoch": 2, "data_dir": "next-epoch"}
        edits = [setting(epoch=2), *(controller_setting(host, first_epoch=2) for host in self.CONTROLLERS)]
        self.expect("a stale epoch", ["-x"], told=14, edits=edits)

    def test_another_tree_rule(self):
        self.expect("another tree rule", ["-x"], told=14,
                    program=[BIN.parent / "tests/cluster/toruscastd-other-rule"])


if __name__ == "__main__":
    unittest.main()
