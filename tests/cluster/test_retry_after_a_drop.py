"""A topic was once dropped and made state again. The retry of a later value is acknowledged like its first try."""

import os
import signal
import unittest

from faults import configure, start, stop, wipe
from harness import succeed, wait_until
from manifests import change_manifest, controller_setting, edit_inventory
from test_renumbering import RenumberingTest


class Retry(RenumberingTest):
    def test_also_after_a_renumbering_seeding_and_a_reimage(self) -> None:
        controller = self.nodes[0]

        def restart_with_a_short_log(nodes: list) -> None:
            for node in self.nodes:
                configure(node, skip_gaps=True, log={"segment_bytes": 1 << 17, "retain_bytes": 2 << 20})
            start(nodes)
            controller.wait_ready()

        def put(key: str, *options: object) -> int:
            return controller.publish(b"1", *options, topic="routes", key=key)["seq"]

        stop(self.nodes, signal.SIGTERM)
        restart_with_a_short_log(self.nodes)
        put("dropped")
        for kept in (["policy"], ["routes", "policy"]):
            change_manifest(self, controller_setting("cn0", state_topics=kept))
        replaced = put("table", "--id", "replaced")
        last = put("table", "--id", "last")

        def is_trimmed() -> bool:
            controller.publish(os.urandom(60_000), "--wait", "all")
            return all(min(line["seq"] for line in node.dump() if line["source"] == 0) > last
                       for node in (controller, *self.neighbours(controller)))

        wait_until(is_trimmed, "retention has taken the entries around the drop")
        self.end_epoch("--wait", 27)
        stop(self.nodes, signal.SIGTERM)
        inventory = edit_inventory(self.inventory.parent, self.renumbering(list(range(27))))
        succeed("toruscast", "init", inventory, "--stopped", "--after", 3)
        for node in self.nodes:
            self.push(node)
        restart_with_a_short_log(self.nodes)
        self.assertEqual(put("table", "--id", "replaced"), replaced)

        donor = self.nodes[13]
        donor.wait_ready()
        stop([controller, donor], signal.SIGTERM)
        (controller.data / "version-marks").write_bytes((donor.data / "version-marks").read_bytes())  # as in seeding
        restart_with_a_short_log([controller, donor])
        self.assertEqual(put("table", "--id", "replaced"), replaced)

        stop([controller])
        wipe(controller)
        restart_with_a_short_log([controller])
        wait_until(lambda: controller.try_command("get", "routes", "table").returncode == 0, "it has its keys back")
        self.assertEqual(put("table", "--id", "last"), last)


if __name__ == "__main__":
    unittest.main()
