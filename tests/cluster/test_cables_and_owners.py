"""What the operator is told of a cable that corrupts, and of a state topic whose owner is down."""

import json
import signal
import subprocess
import unittest

from faults import stop
from harness import BIN, ClusterTest, FolderTest, Node, wait_until
from manifests import change_manifest, controller_setting, without_controller

OK, WARNING, CRITICAL = range(3)


def wait_for(node: Node, code: int, phrase: str, *command: str) -> None:
    def says_so() -> bool:
        done = node.try_command(*command)
        return done.returncode == code and phrase in done.stdout.decode()
    wait_until(says_so, f"{command} says {phrase}")


class CorruptingCable(FolderTest):
    SCENARIO = """
        shape = "3x3"
        controllers = [0]
        expect = "safe-only"
        log = { segment_mib = 1, retain_mib = 8 }
        traffic = { per_s = 20, mean_kb = 3, duration_s = 250 }
        fault = [{ kind = "corrupt", at_s = 0.1, links = [[4, 5]], percent = 2 }]
    """

    BESIDE_A_LIAR = """
        shape = "3x3x3"
        controllers = [0, 26]
        expect = "safe-only"
        log = { segment_mib = 1, retain_mib = 8 }
        traffic = { per_s = 20, mean_kb = 3, duration_s = 250 }
        fault = [{ kind = "corrupt", at_s = 0.1, links = [[12, 14]], percent = 2 },
                 { kind = "lie", at_s = 0.1, nodes = [13] }]
    """

    def start_lab(self, scenario):
        folder = self.make_folder()
        (folder / "scenario.toml").write_text(scenario)
        lab = self.enterContext(subprocess.Popen([BIN / "toruscast-lab", "run", folder / "scenario.toml", "--dir",
                                                  folder / "c"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self.addCleanup(lab.send_signal, signal.SIGINT)
        return lambda number: Node(folder / f"c/nodes/{number}")

    def test_a_liar_beside_both_its_ends_does_not_hide_it(self) -> None:
        controller, *ends = map(self.start_lab(self.BESIDE_A_LIAR), (0, 12, 14))
        for end in ends:
            wait_for(end, OK, "the cable corrupts", "status")
            wait_until(lambda: all(source["outvoted_lately"] for source in end.status()["sources"]), "both are forged")
        wait_until(lambda: json.loads(controller.command("torus", "--json"))["corrupting_cables"] == [[12, 14]],
                   "`torus` names the cable")
        wait_for(ends[0], WARNING, "to 14 corrupts", "check")

    def test_every_command_names_it_and_blames_no_node(self) -> None:
        controller, end = map(self.start_lab(self.SCENARIO), (0, 5))
        wait_for(end, OK, "the cable corrupts", "status")
        wait_for(end, OK, "link -x to 4 corrupts", "check")
        wait_for(end, WARNING, "link -x to 4 corrupts", "check", "--links")
        wait_for(controller, WARNING, "cable corrupts: 4 to 5", "check", "--torus")
        wait_for(controller, OK, ". .%.", "torus")
        view = json.loads(controller.command("torus", "--json"))
        self.assertEqual((view["corrupting_cables"], view["lying"], view["suspects"]), ([[4, 5]], [], []))
        damaged = [line for line in end.command("metrics").decode().splitlines()
                   if line.startswith("toruscast_link_damaged_records_total") and not line.endswith(" 0")]
        self.assertEqual(len(damaged), 1)
        self.assertIn('cable="4 to 5"', damaged[0])


class OwnerDown(ClusterTest):
    def test_it_is_critical_until_a_standby_has_taken_over(self) -> None:
        owner, standby, neighbour = self.nodes[0], self.nodes[4], self.nodes[1]
        change_manifest(self, controller_setting(0, topics=["routes", "tables"], state_topics=["routes", "tables"]),
                        controller_setting(4, standby_topics=["tables"]))
        owner.publish(b"", topic="tables")
        wait_for(neighbour, OK, 'owner_up{topic="tables"} 1', "metrics")
        stop([owner])
        wait_for(standby, CRITICAL, "tables cannot be changed", "check", "--torus")
        self.assertNotIn(b"routes", standby.try_command("check", "--torus").stdout)
        self.assertRegex(standby.command("metrics").decode(), r'torus_owner_down{[^}]*topic="tables"[^}]*} 1')
        wait_for(neighbour, OK, 'owner_up{topic="tables"} 0', "metrics")
        standby.command("take-over", "tables")
        wait_for(standby, WARNING, "dead: ", "check", "--torus")
        wait_for(neighbour, OK, 'owner_up{topic="tables"} 1', "metrics")

    def test_so_it_is_once_the_owner_has_been_retired(self) -> None:
        standby = self.nodes[4]
        change_manifest(self, controller_setting(0, topics=["tables"], state_topics=["tables"]),
                        controller_setting(4, standby_topics=["tables"]))
        self.nodes[0].publish(b"", topic="tables")
        change_manifest(self, without_controller(0), controller=standby)
        wait_for(standby, CRITICAL, "tables cannot be changed", "check", "--torus")
        self.assertRegex(standby.command("metrics").decode(), r'torus_owner_down{[^}]*topic="tables"[^}]*} 1')
        standby.command("take-over", "tables")
        wait_for(standby, OK, "nodes are well", "check", "--torus")


if __name__ == "__main__":
    unittest.main()
