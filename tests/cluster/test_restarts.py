"""Nodes and controllers that come back with less than they had."""

import json
import os
import resource
import signal
import subprocess
import time
import unittest

from faults import (FaultTest, configure, copy_folder, flip_a_bit_in, links_up, send_signal, start,
                    stop, stream, wait_status, wipe)
from harness import BIN, PATIENCE_S, json_lines, message_line


class Disks(FaultTest):
    def snapshot(self, node):
        """Returns the way back to it."""
        stop([node])
        copy_folder(node.data, node.folder / "snapshot")
        start([node])
        node.wait_ready()
        return lambda: copy_folder(node.folder / "snapshot", node.data)


class Relay(Disks):
    def test_on_an_old_and_an_empty_disk_it_is_catching_up_until_it_has(self):
        node = self.nodes[13]
        self.publish(20)
        roll_back = self.snapshot(node)
        self.publish(600)
        self.assert_delivered([node])
        half = self.at(14, 16, 22)
        for damage in (roll_back, lambda: wipe(node)):
            stop([node], signal.SIGTERM)
            damage()
            # Three parents have it all and agree, and that is no majority.
            send_signal(half, signal.SIGSTOP)
            start([node])
            status = wait_status(node, lambda status: stream(status)["undecided"] and all(
                link["copies"] for link in status["links"][1::2]), "three parents have sent it")
            self.assertEqual(status["state"], "catching-up")
            self.assertLessEqual(stream(status)["delivered"], 20)
            send_signal(half, signal.SIGCONT)
            self.assert_catching_up_until_caught_up([node])
            self.assert_delivered([node])

    def test_on_a_rotten_disk_it_is_catching_up_until_a_neighbour_has_filled_the_hole(self):
        node = self.nodes[13]
        self.publish(20)
        self.publish(600)
        self.assert_delivered([node])
        neighbours = self.neighbours(node)
        stop([node], signal.SIGTERM)
        flip_a_bit_in(node, self.sent[0][9])
        send_signal(neighbours, signal.SIGSTOP)
        start([node])
        status = node.status()
        self.assertEqual((status["state"], status["log"]["has_holes"]), ("catching-up", True))
        send_signal(neighbours[:1], signal.SIGCONT)
        self.assert_delivered([node])
        send_signal(neighbours[1:], signal.SIGCONT)
        self.assert_catching_up_until_caught_up([node])

    def test_rot_in_the_last_write_before_a_clean_stop_is_not_taken_for_a_torn_one(self):
        node = self.nodes[13]
        self.publish(1)
        self.assert_delivered([node])
        stop([node], signal.SIGTERM)
        flip_a_bit_in(node, self.sent[0][0])
        start([node])
        self.assertIn("are damaged", " ".join(node.status()["log"]["findings"]))
        self.assert_delivered([node])


class Controller(Disks):
    def setUp(self):
        super().setUp()
        self.controller = self.nodes[0]
        self.rack = [self.controller, *self.neighbours(self.controller)]

    def crash_under_load(self, crash, come_back, size=500):
        """Whatever was and was not answered, a retry of everything leaves each message once."""
        payloads = [os.urandom(size) for _ in range(400)]
        first = len(self.sent[0]) + 1
        lines = [message_line(data, id=f"job-{seq}") for seq, data in enumerate(payloads, first)]
        seqs = [{"source": 0, "seq": first + place} for place in range(len(lines))]
        (self.dir / "lines").write_bytes(b"".join(lines[:300]))
        with open(self.dir / "lines", "rb") as file:
            client = self.spawn("publish", "--socket", self.controller.socket, "--jsonl", stdin=file,
                                stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        answers = [json.loads(client.stdout.readline()) for _ in range(20)]
        crash()
        answers += json_lines(client.stdout.read())
        acknowledged = [answer for answer in answers if "seq" in answer]
        self.assertEqual(acknowledged, seqs[:max(20, len(acknowledged))])

        come_back()
        self.controller.wait_ready()
        self.assertGreaterEqual(self.controller.delivered(0), acknowledged[-1]["seq"])
        self.assertEqual(self.controller.publish_lines(lines), seqs)
        self.sent[0] += payloads

    def test_on_an_old_or_empty_disk_with_its_neighbours_killed_too_it_reuses_no_seq(self):
        self.publish(5)
        roll_back = self.snapshot(self.controller)
        for damage in (roll_back, lambda: wipe(self.controller)):

            def come_back():
                damage()
                start(self.rack[:5])  # four neighbours are not enough to be sure
                wait_status(self.controller, lambda status: "4 have answered" in status["reason"],
                            "it says whom it waits for")
                self.assert_refuses_to_publish(self.controller)
                start(self.rack[5:])

            self.crash_under_load(lambda: stop(self.rack), come_back)
        self.assert_delivered()

    def test_the_whole_cluster_is_killed_and_the_controller_and_two_neighbours_are_wiped(self):
        def come_back():
            for node in self.rack[:3]:
                wipe(node)
            start(self.nodes)

        self.crash_under_load(lambda: stop(self.nodes), come_back)
        self.assert_delivered()

    def test_a_failed_write_stops_it_with_advice_and_loses_nothing_acknowledged(self):
        stop([self.controller])
        start([self.controller])
        self.controller.wait_ready()

        def fail_writes():
            resource.prlimit(self.controller.pid(), resource.RLIMIT_FSIZE, (1, 1))
            self.nodes[26].publish(b"")  # so that it has something to write
            self.sent[26].append(b"")
            self.assertEqual(self.controller.by_hand.wait(PATIENCE_S), 1)

        self.crash_under_load(fail_writes, self.controller.start)
        self.assert_delivered()

    def test_wiped_with_three_neighbours_it_waits_until_one_is_seeded(self):
        self.publish(20)
        self.assert_delivered()
        stop(self.rack[:4])
        for node in self.rack[:4]:
            wipe(node)
        start(self.rack[:4])
        status = wait_status(self.controller, lambda status: "6 have answered" in status["reason"],
                             "all its neighbours have answered")
        self.assertRegex(status["reason"], "3 lost theirs. Seed")
        self.assert_refuses_to_publish(self.controller)

        seed, seeded = self.nodes[13], self.rack[1]
        stop([seed, seeded], signal.SIGTERM)
        copy_folder(seed.data, seeded.data)
        start([seed, seeded])
        self.controller.wait_ready()
        self.publish(5)
        self.assert_delivered()


class Regions(FaultTest):
    SHAPE = "4x4x4"
    CONTROLLERS = (0,)

    def test_the_inside_of_a_block_that_was_killed(self):
        block = [node for id, node in enumerate(self.nodes) if id % 4 and id // 4 % 4 and id // 16]
        inside = [self.nodes[42], *self.neighbours(self.nodes[42])]
        self.publish(5)
        stop(block)
        self.publish(300, early=True)
        wipe(inside[0])
        start(inside)
        status = wait_status(inside[0], lambda status: links_up(status) == 6, "its links are up")
        self.assertEqual(status["state"], "catching-up")
        start(node for node in block if node not in inside)
        self.assert_catching_up_until_caught_up(block)
        self.assert_delivered()

    def test_a_plane_that_is_cut_off_says_so_and_catches_up(self):
        plane, walls = self.nodes[32:48], self.nodes[16:32] + self.nodes[48:]
        send_signal(walls, signal.SIGSTOP)
        self.publish(100, early=True)
        for node in plane:  # each still has four links, which is no reason to believe them
            wait_status(node, lambda status: status["state"] == "catching-up", "it has noticed")
        # `ready` speaks only of what was settled 2 s ago, and nothing settles without the walls.
        send_signal(plane, signal.SIGSTOP)
        send_signal(walls, signal.SIGCONT)
        wait_status(self.nodes[0], lambda status: status["sources"][0]["settled"] >= 100, "the orders have settled")
        time.sleep(2)
        send_signal(plane, signal.SIGCONT)
        self.assert_catching_up_until_caught_up(plane)
        self.assert_delivered()


class Retention(FaultTest):
    CONTROLLERS = (0,)

    def test_behind_it_a_node_skips_by_itself_unless_its_config_forbids_that(self):
        by_command, by_setting = late = self.at(13, 26)
        default = by_setting.config.read_text()
        self.publish(2)
        self.assert_delivered()
        stop(self.nodes)
        present = self.others(late)
        for node in present:
            configure(node, log={"segment_bytes": 256 << 10, "retain_bytes": 1 << 20})
        start(present)
        self.nodes[0].wait_ready()
        for _ in range(8):  # in step, so that nobody else falls behind
            self.publish(5, size=60_000)
            for node in present:
                node.wait_delivered(0, len(self.sent[0]))

        for node in late:
            configure(node, skip_gaps=False)
        for _ in range(2):  # a restart is no consent
            start(late)
            for node in late:
                status = wait_status(node, lambda status: status["state"] == "behind-retention", "so")
                self.assertIn("skip-gap", status["reason"])
                self.assertEqual(stream(status)["delivered"], 2)
        by_command.command("skip-gap")
        by_setting.config.write_text(default)
        start([by_setting])

        for node in late:
            self.assertTrue(wait_status(node, self.has_everything, "it has rejoined"))
            self.assertRegex(node.command("metrics").decode(), r"(?m)^toruscast_log_skips_total [1-9]")
            kept = len(node.dump())
            shown = json_lines(node.command("subscribe", "--from-start", "--jsonl", "--count", kept))
            gap = 42 - kept
            self.assertEqual([line["seq"] for line in shown], [1, 2, *range(3 + gap, 43)])
            self.assertEqual({line["seq"]: line["gap"] for line in shown if "gap" in line},
                             {3 + gap: gap})


if __name__ == "__main__":
    unittest.main()
