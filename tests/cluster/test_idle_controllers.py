"""A controller that cannot publish says so, and one that has been removed keeps its publish ids."""

import os
import unittest

from faults import FaultTest, begin_again, stop, stream, wait_status, wipe
from harness import BIN, message_line
from manifests import change_manifest, controller_setting, without_controller


class IdleControllers(FaultTest):
    SHAPE = "3x3"
    CONTROLLERS = (0, 4)

    def test_one_whose_neighbours_answer_and_do_not_vote_names_its_stream(self):
        controller, hung, control = self.nodes[0], self.at(1, 3), self.dir / "faulty-disk"
        control.write_bytes(b"q-")
        for node in hung:
            node.stop()
            node.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so", "FAULTY_DISK": control})
            node.wait_ready()
        self.publish(1)
        with open(control, "r+b", buffering=0) as disk:
            disk.write(b"h")
            try:
                controller.try_command("publish", "--topic", "launch", "--timeout", 5)
                status = wait_status(controller, lambda status: "have not taken" in stream(status)["stall"],
                                     "it names its stream")
                check = controller.try_command("check")
            finally:
                disk.seek(0)
                disk.write(b"q")
        self.assertEqual(status["state"], "catching-up")
        self.assertNotEqual(check.returncode, 0)
        controller.wait_delivered(0, 2)
        controller.wait_ready()

    def test_a_removed_one_still_has_its_ids_after_every_holder_has_been_reimaged_in_turn(self):
        begin_again(self, skip_gaps=True, log={"segment_bytes": 128 << 10, "retain_bytes": 1 << 20})
        removed = self.nodes[4]
        first = removed.publish(b"", "--id", "job")
        removed.publish(b"", "--wait", "all")
        change_manifest(self, without_controller(4))
        for _ in range(12):
            seq = self.nodes[0].publish_lines(message_line(os.urandom(60_000)) for _ in range(3))[-1]["seq"]
            for node in self.nodes:
                node.wait_delivered(0, seq)
        stop([removed])
        removed.start()
        for node in [*self.neighbours(removed), removed]:
            stop([node])
            wipe(node)
            node.start()
            node.wait_ready()
        change_manifest(self, controller_setting(4, topics=["launch"]))
        wait_status(removed, lambda status: status["controller"] and status["state"] == "ready", "it has its ids")
        self.assertEqual(removed.publish(b"", "--id", "job"), first)


if __name__ == "__main__":
    unittest.main()
