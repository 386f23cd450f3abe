"""A retired source's trees begin at another controller's node, which is a plain node in all else."""

import os
import unittest

from faults import configure, start, stop, stream, wait_status, wipe
from harness import message_line, wait_until
from manifests import change_manifest, controller_setting
from test_retired_sources import RetiredSourceTest

RETIRED = 26


class RootOfARetiredSource(RetiredSourceTest):
    INVENTORY = RetiredSourceTest.INVENTORY + "[log]\nretain_bytes = 10485760\nsegment_bytes = 2097152\n"

    def setUp(self):
        """The retired source still owns `locks`, and no log has the first of its messages."""
        super().setUp()
        self.root = self.nodes[0]
        change_manifest(self, controller_setting("cn26", topics=["launch", "locks"], state_topics=["locks"]),
                        controller_setting("cn0", standby_topics=["locks"]))
        held = self.nodes[RETIRED].publish(b"held", topic="locks")["seq"]
        self.last = self.nodes[RETIRED].publish(b"last", "--wait", "all")["seq"]
        self.remove(self.nodes)
        self.stop_for_renumbering(self.nodes, list(range(27)))
        self.start_next_epoch(self.nodes)

        def logs_have_turned_over():
            self.root.publish_lines(message_line(os.urandom(60_000)) for _ in range(40))
            self.root.publish(b"", "--wait", "all")
            return all((line["source"], line["seq"]) != (RETIRED, held) for node in self.nodes for line in node.dump())

        wait_until(logs_have_turned_over, "no log has the key's message")

    def test_it_skips_only_when_told(self):
        self.root.stop()
        wipe(self.root)
        configure(self.root, skip_gaps=False)
        self.root.start()
        status = wait_status(self.root, lambda status: stream(status, RETIRED)["delivered"] > 0 or
                             stream(status, RETIRED)["state"] == "behind-retention", "it has met the gap")
        self.assertEqual(stream(status, RETIRED)["delivered"], 0)
        wait_until(lambda: self.root.try_command("publish", "--topic", "launch").returncode == 0, "it has recovered")
        self.assertEqual(self.root.delivered(RETIRED), 0)
        self.root.command("skip-gap")
        self.root.wait_delivered(RETIRED, self.last)
        self.assertEqual(wait_until(lambda: self.root.try_command("get", "locks", "k").stdout, "it serves"), b"held")

    def test_it_and_one_neighbour_bring_the_state_back_to_all(self):
        losers = self.others(self.at(0, 1))
        stop(losers)
        for node in losers:
            for file in node.data.glob(f"state-{RETIRED}-*"):
                file.unlink()
        start(losers)
        for node in losers:
            self.assertEqual(wait_until(lambda: node.try_command("get", "locks", "k").stdout, "it serves"), b"held")


class RecoveringRoot(RetiredSourceTest):
    def test_its_own_restart_is_not_taken_for_the_retired_sources(self) -> None:
        self.nodes[RETIRED].publish(b"last", "--wait", "all")
        self.remove(self.nodes)
        self.stop_for_renumbering(self.nodes, list(range(27)))
        self.start_next_epoch(self.nodes)
        root = self.nodes[0]
        stop(self.at(0, 1, 3, 9))
        root.start()
        status = wait_status(root, lambda status: status["state"] == "recovering", "it waits for its neighbours")
        self.assertEqual(stream(status, RETIRED)["node"], 0)
        force = ("force-recovery", "--accept-risk", "--if-stalled", "--timeout", 1, "--source")
        self.assert_fails(root.try_command(*force, 0), "not forced")
        root.command(*force, RETIRED)


if __name__ == "__main__":
    unittest.main()
