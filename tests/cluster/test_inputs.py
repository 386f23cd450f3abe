"""Files and options as users type and save them. Each gives the right result, or a message that names the cause."""

import base64
import json
import re
import shutil
import tempfile
import time
import tomllib
import unittest
from pathlib import Path

from harness import ClusterTest, json_lines, message_line, run
from scripted_client import toruscast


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
            (message_line(b"", expires_unix_ms=time.time_ns() // 1000), "a time in microseconds"),
            (message_line(b"", expires_unix_ms=time.time_ns()), "a time in nanoseconds")])

    def test_an_expiry_of_null_does_not_mean_never(self):
        self.assert_refused([(message_line(b"", expires_unix_ms=None), "for never, leave it out")])

    def test_a_library_cannot_give_an_expiry_in_another_unit_either(self):
        with toruscast.Publisher(self.nodes[0].socket) as publisher:
            for data in b"", bytes(100_000):
                for per_second, unit in (1, "seconds"), (10**6, "microseconds"), (10**9, "nanoseconds"):
                    with self.assertRaisesRegex(toruscast.Refused, f"a time in {unit}"):
                        publisher.publish_large("launch", "k", data, expires_unix_ms=int(time.time()) * per_second)
            self.assertEqual(publisher.publish("launch", "k", b"", expires_unix_ms=int(time.time()) * 1000), (0, 1))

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


class Subcommands(unittest.TestCase):
    def test_one_that_is_misspelt_is_named_beside_the_choices(self):
        for words, choice, complaint in [(["pubish", "--topic", "launch"], "publish", "pubish is not one of"),
                                         (["config", "psh"], "cosign", "psh is not one of"),
                                         ([], "status", "give one of")]:
            done = run("toruscast", *words)
            self.assertNotEqual(done.returncode, 0)
            self.assertIn(f"\n  {choice} ", done.stderr.decode())
            self.assertIn(complaint, done.stderr.decode().splitlines()[-1])


class KeysAndNumbers(ClusterTest):
    SHAPE = "3x4"
    CONTROLLERS = ("010",)

    def test_the_lab_reads_a_number_with_a_leading_zero_as_decimal(self):
        self.assertEqual(self.nodes[10].publish(b""), {"source": 10, "seq": 1})

    def test_the_number_of_a_host_is_not_taken_for_a_count_nor_a_count_for_a_node(self):
        for whom, cause in ("007", "leading zero"), ("  7", "white space"):
            self.assert_fails(self.nodes[10].try_command("publish", "--topic", "launch", "--wait", whom), cause)

    def test_a_key_may_have_been_pasted_into_an_editor(self):
        node = self.nodes[10]
        node.stop()
        for file in node.folder / "node.key", node.folder / "signing.key":
            lines = re.findall(".{1,40}", file.read_text())
            file.write_bytes("".join(f"  {line}\r\n" for line in lines).encode("utf-8-sig"))
        node.start()
        node.wait_ready()
        self.nodes[0].wait_delivered(10, node.publish(b"")["seq"])

    def test_a_config_or_an_option_with_an_address_that_would_be_misread_is_refused(self):
        node = self.nodes[1]
        node.config.write_text(re.sub(r'listen = "[^:]*', 'listen = "127.0.0.010', node.config.read_text()))
        self.assert_fails(run("toruscastd", f"--config={node.config}"), "leading zeros")
        self.assert_fails(node.try_command("metrics", "--listen", "127.0.0.1:99999"), "cannot listen")


class Inventory(ClusterTest):
    THREE_BRACKETS = "r[1-3]c[1-3]n[1-3]"
    ASCENDING = "r1c[1-3]n[1-3],r2c[1-3]n[1-3],r3c[1-3]n[1-3]"

    def setUp(self):
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="toruscast-")))

    def init(self, hosts, more="", controller="", end="\n", encoding="utf-8"):
        text = (f'cluster = "trial"\nshape = "3x3x3"\nsigning_algorithm = "ed25519"\nhosts = """{hosts}"""\n{more}\n'
                f'[[controller]]\nhost = "r1c1n1"\ntopics = ["launch"]\n{controller}\n')
        (self.dir / "inventory.toml").write_bytes(text.replace("\n", end).encode(encoding))
        return run("toruscast", "init", self.dir / "inventory.toml")

    def config(self, host):
        return tomllib.loads((self.dir / "hosts" / host / "config.toml").read_text())

    def test_a_new_cluster_gets_the_order_that_slurm_gives_its_names_and_addresses(self):
        for _ in range(2):
            done = self.init(self.THREE_BRACKETS, 'addresses = "127.[1-3].[1-3].[1-3]"')
            self.assertEqual(done.returncode, 0, done.stderr)
            self.assertEqual([self.config("r2c1n1")[key] for key in ("node", "listen")], [3, "127.2.1.1:7400"])
            self.assertIn(f'ascending order, start again in a new folder with "{self.ASCENDING}"', done.stderr.decode())

    def test_two_topics_in_one_pair_of_quotes_get_a_warning(self):
        done = self.init(self.ASCENDING, controller='[[controller]]\nhost = "r2c2n2"\ntopics = ["routes, policy"]')
        self.assertIn(b'"routes, policy" is one topic', done.stderr)

    def test_a_cluster_that_an_earlier_release_numbered_keeps_its_coordinates_or_is_refused(self):
        self.assertEqual(self.init(self.ASCENDING).returncode, 0)
        shutil.rmtree(self.dir / "manifests")
        for file in self.dir.glob("hosts/*/config.toml"):  # as 0cfc4eb wrote them
            file.write_text(f'hosts = "{self.THREE_BRACKETS}"\n{file.read_text()}[[controller]]\nnode = 0\n')
        self.assert_fails(run("toruscastd", "--config", self.dir / "hosts/r2c1n1/config.toml"), "`toruscast init`")
        self.assert_fails(self.init(self.THREE_BRACKETS), f'write hosts = "{self.ASCENDING}"')
        self.assert_fails(self.init(self.THREE_BRACKETS, "epoch = 2", "first_epoch = 2"), "change it afterwards")
        self.assertEqual(self.init(self.ASCENDING).returncode, 0)
        self.assertEqual(self.config("r2c1n1")["node"], 9)

    def test_addresses_that_cannot_work_or_are_open_to_doubt_are_refused(self):
        for addresses, cause in [("127.9.9.[010-036]", '"127.9.9.010" is not an IPv4 address'),
                                 ("127.9.9.[230-256]", '"127.9.9.256" is not an IPv4 address'),
                                 ("127.9.[1-27]", '"127.9.1" is not an IPv4 address'),
                                 ("127.9.9.[1-26],127.9.9.2", "127.9.9.2 twice"),
                                 ("ib[1-26],IB2", "ib2 twice"),
                                 ("0.0.0.0,127.9.9.[1-26]", "no neighbour can connect"),
                                 ("127.9.9.[1-27]:7400", "the character ':'"),
                                 ("127.[1-3].[1-3].[1-3]", 'write "127.1.[1-3].[1-3],127.2.[1-3].[1-3],127.3.')]:
            self.assert_fails(self.init(self.ASCENDING, f'addresses = "{addresses}"'), cause)
        self.assertFalse((self.dir / "hosts").exists())

    def test_a_path_that_needs_a_shell_is_refused(self):
        for path in "~/log", "$HOME/log":
            self.assert_fails(self.init(self.ASCENDING, f'data_dir = "{path}"'), "only a shell expands")

    def test_hosts_may_be_listed_one_to_a_line_and_saved_on_windows(self):
        names = "".join(f"\n  r1c1n{n}" for n in range(1, 28))
        self.assertEqual(self.init(names, end="\r\n", encoding="utf-8-sig").stdout, b"r1c1n[1-27]\n")
        same = self.init("r1c1n[1-27]")
        self.assertEqual((same.returncode, same.stdout), (0, b""), "it gives the same manifest")
        self.assert_fails(self.init(names, encoding="utf-16"), "save it as UTF-8")
        self.assert_fails(self.init(names, end="\r"), "LF or CRLF")


if __name__ == "__main__":
    unittest.main()
