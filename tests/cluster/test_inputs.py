"""Files and options as users type and save them. Each gives the right result, or a message that names the cause."""

import base64
import json
import unittest

from harness import ClusterTest, json_lines, message_line


class JsonLines(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def assert_refused(self, cases):
        done = self.nodes[0].try_command("publish", "--jsonl", input=b"".join(line for line, _ in cases))
        self.assert_fails(done, f"{len(cases)} of {len(cases)} were not acknowledged")
        for answer, (line, cause) in zip(json_lines(done.stdout), cases, strict=True):
            self.assertEqual(answer["outcome"], "refused", line)
            self.assertIn(cause, answer["error"])
        self.assertEqual(self.nodes[0].publish(b"")["seq"], 1)

    def test_no_member_is_dropped_in_silence(self):
        self.assert_refused([
            (message_line(b"", ID="job-1"), 'unknown member "ID"'),
            (message_line(b"", expiresUnixMs=1), 'unknown member "expiresUnixMs"'),
            (b'{"topic": "launch", "key": "k", "data": "", "id": "a", "id": null}\n', '"id" twice')])

    def test_an_expiry_in_another_unit_is_refused(self):
        self.assert_refused([
            (message_line(b"", expires_unix_ms=1_800_000_000), "a time in seconds"),
            (message_line(b"", expires_unix_ms=1_800_000_000 * 10**6), "a time in microseconds"),
            (message_line(b"", expires_unix_ms=1_800_000_000 * 10**9), "a time in nanoseconds")])

    def test_a_line_that_cannot_be_read_says_why(self):
        line = message_line(b"")
        self.assert_refused([
            (b"\r\n", "it is empty"),
            (line.decode().encode("utf-16-be"), "UTF-16"),
            (line.replace(b'"k"', b'"caf\xe9"'), "ill-formed UTF-8"),
            (b"[" + line.rstrip() + b"]\n", "each JSON object on a line of its own"),
            (line.rstrip() + b"\r" + line, "end it with LF"),
            (line.replace(b"}", b",}"), "column"),
            (line.replace(b'""', b'{"job": 7}'), '"data" cannot be an object')])

    def test_a_line_may_have_a_byte_order_mark_crlf_and_wrapped_base64(self):
        data = bytes(range(256))
        line = json.dumps({"topic": "launch", "key": "k", "data": base64.encodebytes(data).decode(),
                           "expires_unix_ms": 4_000_000_000_000})
        self.nodes[0].publish_lines([(line + "\r\n").encode("utf-8-sig")])
        got = json.loads(self.nodes[0].command("subscribe", "--from-start", "--count", 1, "--jsonl"))
        self.assertEqual(base64.b64decode(got["data"]), data)


if __name__ == "__main__":
    unittest.main()
