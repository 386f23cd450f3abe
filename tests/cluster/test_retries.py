"""A retry with the same id is never sent twice, also when retention has taken the first try."""

import json
import unittest

from faults import FaultTest, configure, start, stop, wait_status, wipe
from harness import message_line, wait_until
from manifests import change_manifest, controller_setting

SHORT_RETENTION = {"segment_bytes": 128 << 10, "retain_bytes": 1 << 20}


class Retries(FaultTest):
    """Controller 0 publishes with ids, and controller 26 pushes those messages out of every log."""

    def setUp(self):
        super().setUp()
        self.controller = self.nodes[0]
        self.around = self.neighbours(self.controller)
        stop(self.nodes)
        for node in self.nodes:
            configure(node, log=SHORT_RETENTION)
        start(self.nodes)
        for source in self.CONTROLLERS:
            self.nodes[source].wait_ready()
        self.lines = [message_line(b"job", id=f"job-{number}") for number in range(20)]
        self.answers = [self.controller.publish_lines([line])[0] for line in self.lines]

    def turn_logs_over(self, nodes):
        """In step, so that none of these nodes falls behind."""
        def holds_first_try(node):
            return any(line["source"] == 0 and line["seq"] == 19 for line in node.dump())

        for node in nodes:
            node.wait_delivered(0, 20)
        while any(map(holds_first_try, nodes)):
            self.publish(4, source=26, size=60_000)
            for node in nodes:
                node.wait_delivered(26, len(self.sent[26]))

    def try_publish(self, line):
        return json.loads(self.controller.try_command("publish", "--jsonl", input=line).stdout)

    def assert_retries_get_their_first_seqs(self):
        wait_until(lambda: "seq" in self.try_publish(self.lines[0]), "the controller answers")
        self.assertEqual(self.controller.publish_lines(self.lines), self.answers)
        other = self.try_publish(message_line(b"another job", id="job-7"))
        self.assertEqual((other.get("outcome"), "used for seq 8," in other.get("error", "")), ("refused", True), other)
        self.assertEqual(self.controller.publish(b"fresh", "--id", "fresh")["seq"], 21)

    def test_after_every_node_has_trimmed_them_and_restarted(self):
        self.turn_logs_over(self.nodes)
        stop(self.nodes)
        start(self.nodes)
        self.assert_retries_get_their_first_seqs()

    def test_a_controller_that_was_down_and_lost_its_disk_comes_back_by_itself(self):
        stop([self.controller])
        wipe(self.controller)
        self.turn_logs_over(self.others([self.controller]))
        start([self.controller])
        self.assert_retries_get_their_first_seqs()

    def assert_retries_outlast_their_topic(self):
        def assert_answers():
            self.controller.wait_ready()
            self.assertEqual([self.try_publish(line) for line in self.lines], self.answers)
            self.assertEqual(self.try_publish(message_line(b"", id="fresh"))["outcome"], "refused")

        change_manifest(self, controller_setting(0, topics=["routes", "policy"]))
        assert_answers()
        stop([self.controller])
        start([self.controller])
        assert_answers()

    def test_after_its_topic_has_been_retired(self):
        self.assert_retries_outlast_their_topic()

    def test_after_its_messages_have_been_trimmed_and_their_topic_retired(self):
        self.turn_logs_over(self.nodes)
        self.assert_retries_outlast_their_topic()

    def test_when_no_node_has_the_ids_it_takes_none_until_told_to_forget_them(self):
        self.assert_fails(self.controller.try_command("forget-ids"), "nothing to forget")
        self.turn_logs_over(self.nodes)
        stop([self.controller, *self.around])
        for node in (self.controller, *self.around):
            (node.data / "publish-ids-0").unlink()
        start([self.controller, *self.around])

        wait_status(self.controller, lambda status: "forget-ids" in status["reason"], "it says so")
        self.assertEqual(self.try_publish(self.lines[0]).get("outcome"), "unknown")
        self.assertEqual(self.controller.publish(b"without an id")["seq"], 21)

        self.controller.command("forget-ids")
        self.assertEqual(self.controller.publish(b"fresh", "--id", "fresh")["seq"], 22)
        self.assertEqual(self.try_publish(message_line(b"", id="after:19:a")).get("outcome"), "unknown")
        self.assertEqual(self.try_publish(message_line(b"", id="after:22:a")).get("seq"), 23)


if __name__ == "__main__":
    unittest.main()
