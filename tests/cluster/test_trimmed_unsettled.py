"""A stream that goes on without a quorum may settle past orders that the sentinels have never had."""

import os
import signal
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from faults import begin_again, configure, copy_folder, start, stop, wipe
from harness import ClusterTest, Node, json_lines, message_line, run, wait_until
from manifests import setting
from test_retired_sources import RetiredSourceTest

SHORT_LOG = {"segment_bytes": 128 << 10, "retain_bytes": 1 << 20}


def may_hold(nodes: list[Node], seq: int) -> bool:
    """A dump fails while its log has a gap, which the next trims take away."""
    dumps = (run("toruscast", "log", "dump", "--data", node.data, "--jsonl") for node in nodes)
    return any(dump.returncode != 0 or any(line["seq"] == seq for line in json_lines(dump.stdout)) for dump in dumps)


def logged_seqs(node: Node) -> set[int]:
    return {line["seq"] for line in json_lines(run("toruscast", "log", "dump", "--data", node.data, "--jsonl").stdout)}


class ShortLogsTest(ClusterTest):
    SHAPE = "3x3x3"
    CONTROLLERS = (0,)
    LEVEL = 4

    def setUp(self):
        super().setUp()
        # The logs are small, so that they turn over soon.
        begin_again(self, setting(level=self.LEVEL), log=SHORT_LOG)
        self.controller = self.nodes[0]

    def trim_an_order_without_a_quorum(self, meanwhile=lambda: None, seq=1):
        far = self.nodes[9:]  # the controller's plane is enough to deliver
        stop(far)
        self.assert_fails(self.try_order("--id", "first"), "is not settled")
        while may_hold(self.nodes[1:9], seq):
            lines = b"".join(message_line(os.urandom(60_000)) for _ in range(50))
            self.controller.command("publish", "--jsonl", "--wait", "early", input=lines)
        meanwhile()
        start(far)
        self.await_settling()

    def assert_retry_is_unknown_after_a_start(self) -> None:
        self.controller.start()
        self.await_settling()
        self.assert_retry_is_unknown()

    def reimage_the_controller(self) -> None:
        self.controller.stop()
        wipe(self.controller)
        self.controller.start()

    def try_order(self, *options):
        return self.controller.try_command("publish", "--topic", "launch", *options)

    def await_settling(self):
        wait_until(lambda: self.try_order().returncode == 0, "the stream settles")

    def assert_retry_is_unknown(self):
        done = self.try_order("--id", "first")
        self.assertEqual(done.returncode, 1, "it has acknowledged an order that no quorum has had")
        self.assert_fails(done, "trimmed it before a quorum")


class TrimmedUnsettled(ShortLogsTest):
    def test_the_retry_is_unknown_also_after_a_restart_and_though_the_controller_still_has_the_order(self):
        self.controller.stop()
        configure(self.controller, log={"retain_bytes": 1 << 30})
        self.controller.start()
        self.controller.wait_ready()
        self.trim_an_order_without_a_quorum()
        self.assert_retry_is_unknown()
        self.controller.stop()
        self.controller.start()
        self.await_settling()
        self.assert_retry_is_unknown()

    def test_it_is_still_unknown_after_the_controller_has_lost_its_disk(self):
        self.trim_an_order_without_a_quorum()
        self.assert_fails(self.try_order("--id", "first"), "trimmed it before a quorum")
        self.reimage_the_controller()
        self.await_settling()
        self.assert_retry_is_unknown()

    def test_and_if_it_loses_that_during_the_outage(self) -> None:
        self.trim_an_order_without_a_quorum(meanwhile=self.reimage_the_controller)
        self.assert_retry_is_unknown()
        later = self.controller.publish(b"", "--id", "later")
        self.reimage_the_controller()
        self.await_settling()
        self.assert_retry_is_unknown()
        self.assertEqual(self.controller.publish(b"", "--id", "later"), later)


class TrimmedUnsettledAtLevel3(TrimmedUnsettled):
    LEVEL = 3


class Settled(ShortLogsTest):
    def test_a_restart_doubts_no_settled_order_and_a_reimage_none_that_the_logs_hold(self) -> None:
        first = self.controller.publish(b"", "--id", "first")
        while may_hold(self.nodes, first["seq"]):
            lines = b"".join(message_line(os.urandom(60_000)) for _ in range(50))
            self.controller.command("publish", "--jsonl", "--wait", "early", input=lines)
        record = self.controller.data / "unsettled-trims"
        for _ in range(2):  # The first of these writes may have begun before the order settled.
            before = wait_until(lambda: record.exists() and record.read_bytes(), "it has a record")
            self.await_settling()
            wait_until(lambda before=before: record.read_bytes() != before, "it has saved what has settled")
        self.controller.stop()
        self.controller.start()
        self.await_settling()
        self.assertEqual(self.controller.publish(b"", "--id", "first"), first)
        later = self.controller.publish(b"", "--id", "later")
        self.await_settling()
        self.reimage_the_controller()
        self.await_settling()
        self.assertEqual(self.controller.publish(b"", "--id", "later"), later)


class SettledAtLevel3(Settled):
    LEVEL = 3


class WithoutItsFile(ShortLogsTest):
    """The stream itself says which orders were trimmed before they settled."""

    def test_the_retry_is_unknown_after_damage_to_it(self) -> None:
        self.trim_an_order_without_a_quorum()
        self.controller.stop()
        (self.controller.data / "unsettled-trims").write_bytes(b"damaged")
        self.assert_retry_is_unknown_after_a_start()

    def test_and_after_a_restore_from_before_the_upgrade(self) -> None:
        backup = self.dir / "backup"
        self.controller.publish(b"", "--wait", "all")
        self.controller.stop(signal.SIGTERM)
        copy_folder(self.controller.data, backup)
        (backup / "unsettled-trims").unlink(missing_ok=True)
        self.controller.start()
        self.controller.wait_ready()
        self.trim_an_order_without_a_quorum(seq=2)
        self.controller.stop()
        copy_folder(backup, self.controller.data)
        self.assert_retry_is_unknown_after_a_start()

    def test_the_retry_is_unknown_after_a_seeding(self) -> None:
        self.trim_an_order_without_a_quorum()
        donor, seed = self.nodes[4], self.dir / "seed"
        stop([self.controller, donor])
        copy_folder(donor.data, seed)
        for file in self.controller.data.glob("publish-ids-*"):
            (seed / file.name).write_bytes(file.read_bytes())
        copy_folder(seed, self.controller.data)
        donor.start()
        self.assert_retry_is_unknown_after_a_start()


class WithoutItsFileAtLevel3(WithoutItsFile):
    LEVEL = 3


class AbsentController(ClusterTest):
    SHAPE = "3x3x3"
    CONTROLLERS = (0,)
    # The limit on age trims the logs without the controller.
    LOG = {"segment_bytes": 1 << 20, "retain_bytes": 64 << 20, "retain_age_s": 4}
    LEVEL = 4

    def assert_retry_is_unknown_after(self, leave: Callable[[], None], come_back: Callable[[], None]) -> None:
        """The controller leaves before it can notice the outage, and is back only once that is over."""
        controller, near, far = self.nodes[0], self.nodes[1:9], self.nodes[9:]
        stop(far)
        controller.publish(b"", "--id", "first", "--wait", "early")
        controller.publish(b"", "--wait", "early")
        leave()
        for node in near:
            node.wait_delivered(0, 2)
        wait_until(lambda: not may_hold(near, 1), "the logs have trimmed it")
        start(far)
        wait_until(lambda: near[0].status()["sources"][0]["settled"] == 2, "the stream settles")
        # A node that still had the hole would fill it from the controller, and rightly count.
        for node in far:
            node.wait_delivered(0, 2)
            wait_until(lambda node=node: not node.status()["log"]["has_holes"], "it has given the order up")
        come_back()
        done = controller.try_command("publish", "--topic", "launch", "--key", "k", "--id", "first")
        self.assert_fails(done, "trimmed it before a quorum")

    def test_it_does_not_acknowledge_what_was_trimmed_during_its_pause(self) -> None:
        begin_again(self, setting(level=self.LEVEL), log=self.LOG)
        controller = self.nodes[0]
        self.addCleanup(controller.send_signal, signal.SIGCONT)
        self.assert_retry_is_unknown_after(lambda: controller.send_signal(signal.SIGSTOP),
                                           lambda: controller.send_signal(signal.SIGCONT))

    def test_nor_what_was_trimmed_while_it_was_down(self) -> None:
        def restart() -> None:
            self.nodes[0].start()
            self.nodes[0].wait_ready()

        begin_again(self, setting(level=self.LEVEL), log=self.LOG)
        self.assert_retry_is_unknown_after(self.nodes[0].stop, restart)


class AbsentControllerAtLevel3(AbsentController):
    LEVEL = 3


class ShortOutage(ClusterTest):
    SHAPE = "3x3x3"
    CONTROLLERS = (0,)
    LEVEL = 4

    def assert_retry_after_the_outage_is_true(self, controllers_log_bytes):
        """The quorum is away only for as long as the short logs take to turn over."""
        begin_again(self, setting(level=self.LEVEL), log=SHORT_LOG)
        controller, near = self.nodes[0], [*self.nodes[1:10], self.nodes[18]]
        far = [node for node in self.nodes[1:] if node not in near]
        controller.stop()
        configure(controller, log={"retain_bytes": controllers_log_bytes})
        controller.start()
        controller.wait_ready()
        filler = b"".join(message_line(os.urandom(60_000)) for _ in range(50))
        controller.publish(b"", "--wait", "all")
        stop(far)
        for node in far:
            configure(node, log={"retain_bytes": 64 << 20})  # They keep all that they ever get.
        controller.publish(b"", "--id", "first", "--wait", "early")
        controller.command("publish", "--jsonl", "--wait", "early", input=filler)
        while may_hold(near, 2):
            controller.command("publish", "--jsonl", "--wait", "early", input=filler)
        with ThreadPoolExecutor(len(far)) as pool:
            list(pool.map(Node.start, far))
        order = ("publish", "--topic", "launch", "--key", "k")
        wait_until(lambda: controller.try_command(*order).returncode == 0, "the stream settles")
        done = controller.try_command(*order, "--id", "first")
        if done.returncode != 0:
            self.assert_fails(done, "trimmed it before a quorum")
            return
        # Nodes 9 and 18 had only staged the order, and the others can win the race to fetch it there.
        quorum = controller.status()["quorum"]
        sentinels = [self.nodes[each["node"]] for each in quorum["sentinels"]]
        holders = [node for node in sentinels if node not in far or 2 in logged_seqs(node)]
        self.assertGreaterEqual(len(holders), quorum["needed"], "it has acknowledged an order that no quorum has had")

    def test_an_order_that_the_neighbours_shorter_logs_have_trimmed_is_not_acknowledged(self) -> None:
        self.assert_retry_after_the_outage_is_true(1 << 30)

    def test_nor_is_it_if_the_controllers_log_has_24_mib(self) -> None:
        self.assert_retry_after_the_outage_is_true(24 << 20)


class ShortOutageAtLevel3(ShortOutage):
    LEVEL = 3


class Renumbered(RetiredSourceTest):
    INVENTORY = RetiredSourceTest.INVENTORY + "[log]\nsegment_bytes = 131072\nretain_bytes = 1048576\n"

    def test_the_retry_is_still_unknown(self) -> None:
        controller, far = self.nodes[0], self.nodes[9:]
        order = ("publish", "--topic", "launch", "--key", "k")
        stop(far)
        self.assert_fails(controller.try_command(*order, "--id", "first"), "is not settled")
        while may_hold(self.nodes[1:9], 1):
            lines = b"".join(message_line(os.urandom(60_000)) for _ in range(50))
            controller.command("publish", "--jsonl", "--wait", "early", input=lines)
        start(far)
        wait_until(lambda: controller.try_command(*order).returncode == 0, "the stream settles")
        self.stop_for_renumbering(self.nodes, list(range(27)), sources=(0, 26))
        self.start_next_epoch(self.nodes)
        self.assert_fails(controller.try_command(*order, "--id", "first"), "trimmed it before a quorum")


if __name__ == "__main__":
    unittest.main()
