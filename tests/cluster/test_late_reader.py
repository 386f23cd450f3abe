"""The caller's pipe does not block, and the caller reads it only once it is full."""

import fcntl
import os
import select
import subprocess
import unittest

from harness import PATIENCE_S, ClusterTest, json_lines, message_line, wait_until

LINES = 2000


class LateReader(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def read_late(self, name, *arguments, stream="stdout", code=0):
        reading, writing = os.pipe()
        os.set_blocking(writing, False)
        fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096)
        command = self.spawn(name, "--socket", self.nodes[0].socket, *map(str, arguments),
                             **{"stdout": subprocess.DEVNULL, stream: writing})
        wait_until(lambda: not select.select([], [writing], [], 0)[1], "the pipe is full")
        os.close(writing)
        with open(reading, "rb") as pipe:
            output = pipe.read()
        self.assertEqual(command.wait(PATIENCE_S), code)
        return output

    def test_it_gets_every_line_of_each_command(self):
        keys = [f"{number:05}" for number in range(LINES)]
        (self.dir / "lines").write_bytes(b"".join(message_line(bytes(100), "routes", key) for key in keys))
        answers = json_lines(self.read_late("publish", "--jsonl", self.dir / "lines"))
        self.assertEqual([answer["seq"] for answer in answers], list(range(1, LINES + 1)))
        deliveries = json_lines(self.read_late("subscribe", "--jsonl", "--from-start", "--count", LINES))
        self.assertEqual([delivery["key"] for delivery in deliveries], keys)
        values = json_lines(self.read_late("get", "routes", "--prefix", "0", "--jsonl"))
        self.assertEqual([value["key"] for value in values], keys)

    def test_it_gets_all_of_a_value_and_of_an_error(self):
        for value in os.urandom(60_000), os.urandom(600_000):
            self.nodes[0].publish(value, topic="routes")
            self.assertEqual(self.read_late("get", "routes", "k"), value)
        missing = "/none" * 20_000
        self.assertIn(f"{missing}: ".encode(), self.read_late("publish", missing, stream="stderr", code=1))


if __name__ == "__main__":
    unittest.main()
