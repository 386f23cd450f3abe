"""A publish id that was used for other content is an error, and a true retry is not."""

import signal
import subprocess
import sys
import unittest
from pathlib import Path

from faults import send_signal
from harness import PATIENCE_S, ClusterTest, json_lines, message_line, wait_until

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402


def outcomes(output):
    """A seq for each acknowledgement, and the outcome with the start of the reason for each failure."""
    return [answer.get("seq") or (answer["outcome"], answer["error"].split(",")[0]) for answer in json_lines(output)]


def used_for(seq):
    return "refused", f"this id was used for seq {seq}"


class ReusedIds(ClusterTest):
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.controller = self.nodes[0]

    def test_the_command_and_python_name_the_first_seq(self):
        for seq, name in enumerate(["plain", "after:0:bounded"], 1):
            self.assertEqual(self.controller.publish(b"first", "--id", name)["seq"], seq)
            for key, data in [("k", b"other"), ("other", b"first")]:
                options = ["--topic", "launch", "--key", key, "--id", name, "--wait", "all"]
                self.assert_fails(self.controller.try_command("publish", *options, input=data), f"used for seq {seq},")
                with toruscast.Publisher(self.controller.socket) as publisher:
                    with self.assertRaisesRegex(toruscast.Refused, f"used for seq {seq},"):
                        publisher.publish("launch", key, data, id=name)
            self.assertEqual(self.controller.publish(b"first", "--id", name), {"source": 0, "seq": seq})
        self.assertEqual(self.controller.publish(b"other", "--id", "plain", topic="policy")["seq"], 3)

    def test_a_retry_may_expire_later_and_the_first_time_stands(self):
        lines = [message_line(b"job", id="a", expires_unix_ms=time) for time in (4 << 40, 5 << 40, 0)]
        done = self.controller.try_command("publish", "--jsonl", input=b"".join(lines))
        self.assertEqual(outcomes(done.stdout), [1, 1, used_for(1)])
        got = json_lines(self.controller.command("subscribe", "--from-start", "--count", 1, "--jsonl"))
        self.assertEqual(got[0]["expires_unix_ms"], 4 << 40)

    def test_in_a_pipeline_and_while_the_first_try_is_not_yet_committed(self):
        others = self.nodes[1:]
        send_signal(others, signal.SIGSTOP)
        self.addCleanup(send_signal, others, signal.SIGCONT)
        lines = [message_line(data, id=name) for name, data in [("a", b"1"), ("a", b"2"), ("a", b"1"), ("b", b"2")]]
        first = self.spawn("publish", "--socket", self.controller.socket, "--jsonl", stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        first.stdin.write(b"".join(lines))
        first.stdin.flush()
        # The first try is admitted once an id that names its seq is no longer turned down for that.
        probe = message_line(b"", topic="not its own", id="after:1:probe")
        wait_until(lambda: b"these topics" in self.controller.try_command("publish", "--jsonl", input=probe).stdout,
                   "the first try is admitted")
        second = self.controller.try_command("publish", "--jsonl", input=lines[1])
        self.assertEqual(outcomes(second.stdout), [used_for(1)])
        self.assertEqual(self.controller.delivered(0), 0)

        send_signal(others, signal.SIGCONT)
        self.assertEqual(outcomes(first.communicate(timeout=PATIENCE_S)[0]), [1, used_for(1), 1, 2])


if __name__ == "__main__":
    unittest.main()
