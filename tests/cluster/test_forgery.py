"""The two locks on real daemons: the majority, and the controller's signature and topics."""

import base64
import os
import subprocess
import unittest

from faults import (FaultTest, links_up, reform, start, start_rogue, stop,
                    stream, wait_status)
from harness import BIN, message_line, run, wait_until


class Forgery(FaultTest):
    def setUp(self):
        super().setUp()
        self.victim = self.nodes[13]
        self.stolen_key = {"0": str(self.nodes[0].folder / "signing.key")}

    def turn_liars(self, gang, keys):
        stop(gang)
        for liar in gang:
            start_rogue(liar, {"kind": "lie", "stolen_keys": keys})
        for node in self.nodes:
            wait_status(node, lambda status: links_up(status) == 6, "the liars are linked")

    def test_two_liars_with_the_key_stall_nobody(self):
        gang = self.at(14, 16)
        self.turn_liars(gang, self.stolen_key)
        seen = {}
        while len(seen) < 2:  # a lie that comes after the decision is not looked at
            self.assertLess(len(self.sent[0]), 1000, "nobody met the lies")
            self.publish(20)
            self.assert_delivered(self.others(gang))
            links = [link for node in self.others(gang) for link in node.status()["links"]]
            seen = {link["neighbour"] for link in links if link["bad_copies"]} & {14, 16}

    def test_three_liars_with_the_key_stall_their_victim_which_says_why_and_resumes(self):
        for _ in range(4):  # an entry each: for the fifth, the liars forge the digest too
            self.publish(1)
        self.assert_delivered()
        gang = self.at(14, 16, 22)  # on its ports +x, +y and +z
        self.turn_liars(gang, self.stolen_key)
        self.publish(10)

        def three_against_three(status):
            waiting = stream(status)["waiting_for"]
            if not waiting or waiting["age_ms"] < 1000:
                return False
            said = {tree["port"]: tree["said"] for tree in waiting["trees"]}
            lies, truths = ({said[sign + axis] for axis in "xyz"} for sign in "+-")
            return len(lies) == len(truths) == 1 and len(lies | truths | {None}) == 3

        stalled = stream(wait_status(self.victim, three_against_three, "each tree has spoken"))
        self.assertEqual((stalled["delivered"], stalled["waiting_for"]["seq"]), (4, 5))
        self.assertGreater(stalled["undecided"], 0)
        self.assertEqual(stalled["alarm"], "")  # the signature was never asked
        self.assertRegex(self.victim.command("status").decode(),
                         r"seq 5 undecided for \d+ ms: 6 of 6 trees have spoken and 3 agree")

        reform(gang[0])  # which is back within the budget
        self.assert_delivered(self.others(gang))

    def test_without_the_key_every_other_relay_may_lie(self):
        gang = self.others(self.at(0, 13, 26))
        self.turn_liars(gang, {})
        self.publish(10, early=True)
        # The liars fool each other too, so the forgery gets its majority somewhere.
        self.wait_for_an_alarm("lacks the controller's signature")
        self.assertEqual(self.victim.dump(), [])
        for liar in gang:
            reform(liar)
        self.assert_delivered()

    def test_six_liars_without_the_key_raise_an_alarm_and_nothing_else(self):
        gang = self.neighbours(self.victim)
        self.turn_liars(gang, {})
        self.publish(10)
        wait_status(self.victim, lambda status: "signature" in stream(status)["alarm"], "it objects")
        self.assertEqual(self.victim.dump(), [])
        for liar in gang:
            reform(liar)
        self.assert_delivered()

    def widen_topics(self, nodes):
        stop(nodes)
        for node in nodes:
            node.start([BIN / "toruscast-lab", "rogue", "--extra-topic", "firmware"])
        for node in nodes:
            node.wait_ready()

    def test_a_controller_cannot_widen_its_own_topics(self):
        controller = self.nodes[0]
        order = message_line(b"halt", topic="firmware")
        self.assert_fails(controller.try_command("publish", "--jsonl", input=order), "only these")

        self.widen_topics([controller])
        publisher = self.spawn("publish", "--socket", controller.socket, "--jsonl",
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        publisher.stdin.write(order)
        publisher.stdin.close()
        for node in self.neighbours(controller):
            wait_status(node, lambda status: "a topic that the controller may not publish" in stream(status)["alarm"], "it objects")
            self.assertEqual(node.delivered(0), 0)
        self.publish(3, source=26)
        self.assert_delivered(self.others([controller]))

        # Nothing was acknowledged, so an honest start mends its stream.
        stop([controller])
        self.assertNotIn(b'"seq"', publisher.stdout.read())
        start([controller])
        controller.wait_ready()
        self.publish(3)
        self.assert_delivered()

    def leave_a_foreign_entry_with(self, count):
        """Then the controller is down."""
        controller = self.nodes[0]
        gang = [controller, *self.neighbours(controller)[:count]]
        self.widen_topics(gang)
        self.spawn("publish", "--socket", controller.socket, "--topic", "firmware", stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for node in gang[1:]:
            wait_until(lambda: any(b"firmware" in file.read_bytes() for file in node.data.glob("segment*")), "it is staged")
        stop([controller])

    def test_a_neighbour_that_has_staged_a_foreign_topic_does_not_stop_the_next_start(self):
        self.leave_a_foreign_entry_with(1)
        start(self.at(0))
        self.nodes[0].wait_ready()
        self.publish(3)
        self.assert_delivered()

    def test_nor_do_the_other_neighbours_take_that_entry_over(self):
        others = self.neighbours(self.nodes[0])[3:]
        self.leave_a_foreign_entry_with(3)
        stop(others)
        start(others)
        for node in others:
            # It is ready after 3 s without the controller, and then says this only of the stream.
            wait_status(node, lambda status: "is not valid" in stream(status)["stall"], "it refuses the entry")
            self.assertFalse(any(b"firmware" in file.read_bytes() for file in node.data.glob("segment*")))

    def test_nor_can_it_with_the_help_of_all_its_neighbours(self):
        gang = [self.nodes[0], *self.neighbours(self.nodes[0])]
        self.widen_topics(gang)
        self.nodes[0].publish_lines([message_line(b"halt", topic="firmware")], "--wait", "early")
        self.wait_for_an_alarm("a topic that the controller may not publish")
        self.publish(3, source=26)
        self.assert_delivered(self.others(gang))

    def test_one_node_cannot_pose_as_six_parents_nor_a_stranger_as_one(self):
        thief, *impostors = self.neighbours(self.victim)
        stranger = impostors[1]  # on +y, which the victim dials
        keys = {node: (node.folder / "node.key").read_text() for node in impostors}
        stop([self.victim, thief, *impostors])
        for node in impostors:
            (node.folder / "node.key").write_text((thief.folder / "node.key").read_text())
        (stranger.folder / "node.key").write_bytes(b"ed25519:" + base64.b64encode(os.urandom(32)))
        for node in (thief, *impostors):
            start_rogue(node, {"kind": "spray", "per_s": 2000, "stolen_keys": self.stolen_key})
        start([self.victim])

        def all_are_named(status):
            problem = {link["port"]: link["problem"] for link in status["links"]}
            return ("an unknown key" in problem["+y"] and status["links"][0]["copies"] > 100
                    and all("posing" in problem[port] for port in ("-x", "-y", "+z", "-z")))

        status = wait_status(self.victim, all_are_named, "it has refused them all")
        self.assertEqual([link["connects"] + link["copies"] for link in status["links"][1:]], [0] * 5)
        self.assertEqual(status["budget_left"], -3)

        stop([thief, *impostors])
        for node, key in keys.items():
            (node.folder / "node.key").write_text(key)
        start([thief, *impostors])
        self.publish(3)
        self.assert_delivered()

    def test_a_rogue_that_is_no_controller_refuses_to_flood(self):
        stop([self.victim])
        plan = self.victim.folder / "plan.json"
        plan.write_text('{"acts": [{"kind": "frame-flood", "form": "copy"}]}')
        rogue = run("toruscast-lab", "rogue", "--plan", plan, "--config", self.victim.config)
        self.assertGreater(rogue.returncode, 0)
        self.assertIn(b"only a controller can send", rogue.stderr)

    def wait_for_an_alarm(self, text):
        wait_until(lambda: any(text in stream(node.status())["alarm"] for node in self.nodes), text)


if __name__ == "__main__":
    unittest.main()
