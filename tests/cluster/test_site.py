"""The procedures of docs/install.md and docs/runbook.md, on a cluster that `init` has written."""

import hashlib
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import unittest
from pathlib import Path

from faults import copy_folder, links_up, read_config, stream, wait_status, wipe, write_config
from harness import BIN, PATIENCE_S, ClusterTest, Node, message_line, run, succeed, wait_until

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast

INVENTORY = """
cluster = "halvard"
shape = "3x3"
hosts = "cn[0-8]"
addresses = "127.{}.{}.[1-9]"
data_dir = "data"
allow_volatile_log = true
socket = "client.sock"
pid_file = "pid"

[[controller]]
host = "cn0"
topics = ["launch", "policy"]
"""


def expand(hostlist):
    spans = [span.split("-") for span in hostlist.strip("cn[]\n").split(",") if span]
    return [n for span in spans for n in range(int(span[0]), int(span[-1]) + 1)]


def receipt_line(source):
    """As `end-epoch` prints it for seq 1 in epoch 1, for the tests that run no daemon."""
    topic, cluster = b"toruscast.end-of-epoch", hashlib.sha256(b"halvard").digest()
    fields = struct.pack("<I", len(topic)) + topic + cluster + struct.pack("<IQQ", source, 1, 1)
    return f'receipt = "1:1:{hashlib.sha256(fields).hexdigest()[:16]}"\n'


class Traffic(threading.Thread):
    """Publishes without a break, retrying with the same id through the controller's restarts."""

    def __init__(self, controller):
        super().__init__(daemon=True)
        self.controller, self.acknowledged, self.done = controller, {}, threading.Event()
        self.start()

    def run(self):
        while not self.done.wait(0.02):
            data = os.urandom(2000)
            self.acknowledged[wait_until(lambda: self.attempt(data), "it is acknowledged")] = data

    def attempt(self, data):
        try:
            with toruscast.Publisher(self.controller.socket) as publisher:
                return publisher.publish("launch", "k", data, id=data[:16].hex())
        except toruscast.Error:
            return None

    def flows(self):
        before = len(self.acknowledged)
        wait_until(lambda: len(self.acknowledged) > before + 1, "traffic flows")
        return max(list(self.acknowledged))

    def finish(self):
        self.done.set()
        self.join()


class SiteTest(ClusterTest):
    """Each host has its own folder, and gets files from the site's only by `push`."""

    INVENTORY = INVENTORY
    NODES = 9

    def setUp(self):
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="toruscast-")))
        self.inventory = self.dir / "site/inventory.toml"
        self.inventory.parent.mkdir()
        self.inventory.write_text(self.INVENTORY.format(random.randrange(64, 250), random.randrange(250)))
        self.nodes = [Node(self.dir / f"cn{n}") for n in range(self.NODES)]
        for node in self.nodes:
            self.addCleanup(node.reap)
        self.assertEqual(succeed("toruscast", "init", self.inventory), b"cn[0-%d]\n" % (self.NODES - 1))

    def push(self, node):
        shutil.copytree(self.dir / "site/hosts" / node.folder.name, node.folder, dirs_exist_ok=True)

    def edit(self, old, new):
        self.inventory.write_text(self.inventory.read_text().replace(old, new))

    def change(self, *arguments):
        """The nodes that it names."""
        return [self.nodes[n] for n in expand(succeed("toruscast", *arguments).decode())]

    def key(self, step, host, *options):
        return self.change("key", step, self.inventory, host, *options)


class Init(SiteTest):
    def test_it_keeps_the_keys_and_refuses_what_would_do_harm(self):
        self.assertEqual(self.change("init", self.inventory), [])
        self.assert_fails(run("toruscast", "key", "revoke", self.inventory, "cn3"), "still uses")
        self.assert_fails(run("toruscast", "key", "switch", self.inventory, "cn3"), "`add` one first")
        self.assert_fails(run("toruscast", "key", "add", self.inventory, "cn3", "--signing"), "no such key")
        self.key("add", "cn3")
        self.assert_fails(run("toruscast", "key", "revoke", self.inventory, "cn3"), "still uses")
        self.assert_fails(run("toruscast", "key", "add", self.inventory, "cn3"), "already")
        self.assert_fails(run("toruscast", "key", "finish", self.inventory, "cn3"), "not yet revoked")

        good = self.inventory.read_text()
        for old, new, advice in [("cn[0-8]", "cn[0-7]", "line 4"),
                                 ("cn[0-8]", "cn[1-8,0]", "`epoch` must be 2"),
                                 ('"cn0"', '"cn9"', "must be one of `hosts`"),
                                 ('"cn0"', '"cn1"\nsource = 0', "`epoch` must be 2"),
                                 ('"cn0"', '"cn1"', "retired_topics"),
                                 ("halvard", "other", "holds the cluster halvard"),
                                 ('"cn', '"renamed', "`epoch` must be 2"),
                                 (', "policy"', "", "retired_topics")]:
            self.inventory.write_text(good.replace(old, new))
            self.assert_fails(run("toruscast", "init", self.inventory), advice)
        self.assertEqual(self.change("init", self.inventory, "--forget"), self.nodes)
        (self.dir / "site/keys/cn5.toml").unlink()
        self.assert_fails(run("toruscast", "init", self.inventory), "restore it")

    def test_a_host_that_is_restored_to_the_middle_of_a_key_replacement_trusts_no_mark_of_that_time(self):
        """A mark counts only in a segment with the present tag, which the log's own tests show."""
        node, backup = self.nodes[1], self.dir / "backup"

        def tag_of_a_run():
            node.start()
            node.stop(signal.SIGTERM)
            return max(node.data.glob("segment*")).read_bytes()[121:125]

        self.key("add", "cn1")
        self.key("switch", "cn1")
        self.push(node)
        in_the_backup = tag_of_a_run()
        shutil.copytree(node.folder, backup, ignore=shutil.ignore_patterns("*.sock"))
        self.key("revoke", "cn1")
        warning = run("toruscast", "init", self.inventory).stderr
        self.key("finish", "cn1")
        copy_folder(backup, node.folder)
        self.assertNotEqual(tag_of_a_run(), in_the_backup)
        self.assertIn(b"cn1 still needs `key finish`", warning)
        self.assertNotIn(b"`key finish`", run("toruscast", "init", self.inventory).stderr)

    def test_init_does_not_pass_over_an_interrupted_fence(self):
        fence = ("key", "fence", self.inventory, "cn0", "6:" + "ab" * 32)
        secret = self.dir / "site/hosts/cn0/signing.key"
        secret.unlink()
        (secret / "in-the-way").mkdir(parents=True)  # so that it stops between the two secrets
        self.assertNotEqual(run("toruscast", *fence).returncode, 0)
        shutil.rmtree(secret)
        mark = self.dir / "site/keys/cn0.fencing"
        marked = mark.read_bytes()
        self.assert_fails(run("toruscast", "init", self.inventory), "`key fence` was interrupted")
        self.assertEqual(self.change(*fence), self.nodes)
        self.assertEqual(self.change("init", self.inventory), [])
        mark.write_bytes(marked)  # as if it had died just after it saved the record
        self.assertEqual(self.change(*fence), self.nodes)
        self.assertEqual((self.dir / "site/keys/cn0.toml").read_text().count("starts_after"), 1)

    def test_the_mark_of_a_fence_is_synced_before_the_keys_change_and_its_removal_before_hosts_are_named(self):
        site, snapshots = self.inventory.parent, self.dir / "snapshots"
        snapshots.mkdir()
        secret = (site / "hosts/cn0/node.key").read_text()
        subprocess.run([BIN / "toruscast", "key", "fence", self.inventory, "cn0", "6:" + "ab" * 32], check=True, capture_output=True,
                       env=os.environ | {"LD_PRELOAD": BIN / "libsync_snapshots.so", "SYNC_SNAPSHOTS": snapshots})
        first, last = min(snapshots.iterdir()), max(snapshots.iterdir())
        self.assertFalse((last / "keys/cn0.fencing").exists(), "a repeat would replace keys that are in use")
        self.assertTrue((last / "hosts-to-roll/cn0").exists())
        self.assertTrue((first / "keys/cn0.fencing").exists())
        self.assertEqual((first / "hosts/cn0/node.key").read_text(), secret)

    def test_a_second_fence_that_is_interrupted_can_be_repeated_and_not_moved(self):
        def fence(index, option):
            return run("toruscast", "key", "fence", self.inventory, "cn0", f"{index}:" + "ab" * 32, option)

        self.assertEqual(fence(3, "--again").returncode, 0)
        (self.dir / "site/hosts/cn5/config.toml.new/in-the-way").mkdir(parents=True)  # so that it stops there
        self.assertNotEqual(fence(5, "--again").returncode, 0)
        shutil.rmtree(self.dir / "site/hosts/cn5/config.toml.new")
        self.assert_fails(fence(7, "--move"), "was interrupted")
        self.assert_fails(run("toruscast", "key", "add", self.inventory, "cn0", "--signing"), "was interrupted")
        self.assertEqual(fence(5, "--again").returncode, 0)
        fences = re.findall(r'starts_after = "(\d+)', (self.dir / "site/keys/cn0.toml").read_text())
        self.assertEqual(fences, ["3", "5"])

    def test_an_interrupted_fence_can_be_repeated_after_a_try_to_fence_another_controller(self):
        def fence(host):
            return run("toruscast", "key", "fence", self.inventory, host, "3:" + "ab" * 32)

        self.inventory.write_text(self.inventory.read_text() + '[[controller]]\nhost = "cn4"\ntopics = ["launch"]\n')
        self.change("init", self.inventory)
        (self.dir / "site/hosts/cn5/config.toml.new/in-the-way").mkdir(parents=True)  # so that it stops there
        self.assertNotEqual(fence("cn0").returncode, 0)
        shutil.rmtree(self.dir / "site/hosts/cn5/config.toml.new")
        self.assert_fails(fence("cn4"), "was interrupted for cn0")
        for host in ("cn0", "cn4"):
            self.assertEqual(fence(host).returncode, 0)

    def test_a_step_that_is_refused_for_another_hosts_interrupted_fence_is_not_taken(self):
        site = self.inventory.parent

        def files():
            return {file: file.read_bytes() for file in site.rglob("*") if file.is_file()}

        for index, step in enumerate(("add", "switch", "revoke", "finish"), 1):
            fence = ("key", "fence", self.inventory, "cn0", f"{index}:" + "ab" * 32, "--again")
            (site / "hosts/cn5/config.toml.new/in-the-way").mkdir(parents=True)  # so that it stops there
            self.assertNotEqual(run("toruscast", *fence).returncode, 0)
            shutil.rmtree(site / "hosts/cn5/config.toml.new")
            before = files()
            self.assert_fails(run("toruscast", "key", step, self.inventory, "cn3"), "was interrupted for cn0")
            self.assertTrue(files() == before, f"`key {step}` failed, and was taken")
            self.change(*fence)
            self.assertNotEqual(self.key(step, "cn3"), [])

    def test_a_new_source_inherits_no_fence_from_its_hosts_forgotten_one(self):
        without = self.inventory.read_text()
        added = without + '[[controller]]\nhost = "cn4"\ntopics = ["launch"]\n'
        self.inventory.write_text(added)
        self.change("init", self.inventory)
        self.change("key", "fence", self.inventory, "cn4", "6:" + "ab" * 32)
        self.inventory.write_text(without)
        self.change("init", self.inventory, "--forget")
        self.inventory.write_text(added + "source = 1004\n")
        self.assert_fails(run("toruscast", "init", self.inventory), "Remove the `signing` line")
        keys = self.dir / "site/keys/cn4.toml"
        keys.write_text(keys.read_text().partition("signing =")[0])
        self.change("init", self.inventory)
        self.assertNotIn("starts_after", (self.dir / "site/hosts/cn0/config.toml").read_text())

    def test_the_number_of_a_forgotten_source_is_not_used_again(self):
        without = self.inventory.read_text()
        added = without + '[[controller]]\nhost = "cn4"\ntopics = ["launch"]\n'
        for text, options in [(added, []), (without, ["--forget"])]:
            self.inventory.write_text(text)
            self.change("init", self.inventory, *options)
        self.assertIn("[[forgotten]]\nsource = 4\n", (self.dir / "site/hosts/cn1/config.toml").read_text())
        self.inventory.write_text(added)
        self.assert_fails(run("toruscast", "init", self.inventory), "source 4 was forgotten")
        self.inventory.write_text(added + "source = 1004\n")
        self.assert_needs_its_own_signing_key("cn4")

    def assert_needs_its_own_signing_key(self, host):
        self.assert_fails(run("toruscast", "init", self.inventory), "Remove the `signing` line")
        record = self.dir / f"site/keys/{host}.toml"
        node_keys, _, signing_keys = record.read_text().partition("signing =")
        record.write_text(node_keys)
        self.assertEqual(self.change("init", self.inventory), self.nodes)
        self.assertNotIn(signing_keys.split('"')[1], record.read_text())

    def test_a_new_source_does_not_inherit_the_keys_that_a_move_has_left_on_its_host(self):
        _, line, signing_keys = (self.dir / "site/keys/cn0.toml").read_text().partition("signing =")
        with open(self.dir / "site/keys/cn4.toml", "a") as record:
            record.write(line + signing_keys)
        self.edit('host = "cn0"', f'host = "cn4"\nsource = 0\n{receipt_line(0)}')
        self.edit("shape =", "epoch = 2\nshape =")
        self.change("init", self.inventory)
        self.inventory.write_text(self.inventory.read_text() +
                                  '[[controller]]\nhost = "cn0"\nsource = 1000\nfirst_epoch = 2\ntopics = ["launch"]\n')
        self.assert_needs_its_own_signing_key("cn0")

    def test_a_signing_key_is_not_revoked_if_a_move_has_left_its_successor_behind(self):
        site = self.inventory.parent
        self.key("add", "cn0", "--signing")
        _, line, signing_keys = (site / "keys/cn0.toml").read_text().partition("signing =")
        with open(site / "keys/cn4.toml", "a") as record:
            record.write(line + signing_keys)
        (site / "hosts/cn0/signing.key").rename(site / "hosts/cn4/signing.key")
        self.edit('host = "cn0"', f'host = "cn4"\nsource = 0\n{receipt_line(0)}')
        self.edit("shape =", "epoch = 2\nshape =")
        self.change("init", self.inventory)
        revoke = ("key", "revoke", self.inventory, "cn4", "--signing", "--last-seq", "9")
        self.assert_fails(run("toruscast", *revoke), "still uses")
        (site / "keys/cn0.signing.key.next").rename(site / "keys/cn4.signing.key.next")
        self.key("switch", "cn4", "--signing")
        self.change(*revoke)

    def test_a_state_topic_cannot_be_forgotten_before_it_is_retired(self):
        without = self.inventory.read_text()
        self.inventory.write_text(without.replace('"policy"]', '"policy", "routes"]\nstate_topics = ["routes"]'))
        self.change("init", self.inventory)
        self.inventory.write_text(without)
        self.assert_fails(run("toruscast", "init", self.inventory, "--forget"), "would keep its keys")
        self.inventory.write_text(without + 'retired_topics = [{ topic = "routes" }]\n')
        self.change("init", self.inventory)
        self.inventory.write_text(without)
        self.change("init", self.inventory, "--forget")

    def test_a_renumbering_needs_a_receipt_for_every_source_and_so_adds_none(self):
        raised = self.inventory.read_text().replace("shape =", "epoch = 2\nshape =")
        renumbered = raised + receipt_line(0)
        added = renumbered + '[[controller]]\nhost = "cn4"\ntopics = ["launch"]\nfirst_epoch = 2\n'
        for text, advice in [(raised + "resume_after = 0\n", "source 0 needs the `receipt`"),
                             (raised + "first_epoch = 2\n", "source 0 has no `receipt`"),
                             (added, "source 4 has no `receipt`")]:
            self.inventory.write_text(text)
            self.assert_fails(run("toruscast", "init", self.inventory), advice)
        for text in (renumbered, added):
            self.inventory.write_text(text)
            self.assertEqual(self.change("init", self.inventory), self.nodes)

    def test_it_can_read_the_configs_that_it_writes_for_many_domain_names(self):
        hosts = ",\\\n".join(f"{first}{second}.rack.hall.example.org" for first in "abcdefghij" for second in "klmnopqrst")
        inventory = self.dir / "named/inventory.toml"
        inventory.parent.mkdir()
        inventory.write_text(f'cluster = "named"\nshape = "10x10"\nhosts = """{hosts}"""\n'
                             '[[controller]]\nhost = "ak.rack.hall.example.org"\ntopics = ["launch"]\n')
        succeed("toruscast", "init", inventory)
        self.assertEqual(succeed("toruscast", "init", inventory), b"")

    def test_it_names_a_setting_that_no_longer_exists_and_goes_on_once_that_is_removed(self):
        configs = {file: file.read_text() for file in self.dir.glob("site/hosts/*/config.toml")}
        for file, text in configs.items():
            file.write_text("full_parity_bytes_per_s = 20000000\n" + text)
        self.assert_fails(run("toruscast", "init", self.inventory), "unknown key `full_parity_bytes_per_s`; remove it")
        for file, text in configs.items():
            file.write_text(text)
        self.assertEqual(self.change("init", self.inventory), [])

    def test_the_hosts_that_an_interrupted_run_changed_are_named_by_the_next(self):
        readers = self.key("add", "cn1")
        self.key("switch", "cn1")
        obstacle = self.dir / "site/hosts/cn7/config.toml"
        obstacle.unlink()
        (obstacle / "full").mkdir(parents=True)
        self.assertEqual(run("toruscast", "key", "revoke", self.inventory, "cn1").returncode, 1)
        shutil.rmtree(obstacle)
        self.assertEqual(self.change("init", self.inventory), readers)
        self.assertEqual(self.change("init", self.inventory), [])

    def test_the_host_of_an_interrupted_switch_is_named_by_the_next_run(self):
        self.key("add", "cn1")
        with open("/dev/full", "wb") as full:
            done = subprocess.run([BIN / "toruscast", "key", "switch", self.inventory, "cn1"],
                                  stdout=full, stderr=subprocess.PIPE)
        self.assertEqual(done.returncode, 1, done)
        self.assertEqual(self.change("init", self.inventory), [self.nodes[1]])

    def test_the_stale_config_of_a_returning_host_does_not_let_the_epoch_fall(self):
        first = self.inventory.read_text().replace('host = "cn0"', 'host = "cn1"')
        self.inventory.write_text(first)
        self.change("init", self.inventory, "--forget")
        self.edit('hosts = "cn[0-8]"', 'epoch = 2\nhosts = "cn9,cn[1-8]"')
        self.edit("topics =", receipt_line(1) + "topics =")
        succeed("toruscast", "init", self.inventory)
        self.inventory.write_text(first)
        self.assert_fails(run("toruscast", "init", self.inventory), "`epoch` must be 3")

    def test_a_grant_goes_only_to_the_hosts_where_it_has_an_effect(self):
        def add(text):
            self.inventory.write_text(self.inventory.read_text() + text)
            return self.change("init", self.inventory)

        add('[[controller]]\nhost = "cn4"\ntopics = ["routes"]\n')
        self.assertEqual(add('[[grant]]\nusers = ["slurm"]\npublish = ["launch"]\n'), [self.nodes[0]])
        self.assertEqual(add('[[grant]]\ngroups = ["adm"]\npublish = ["routes"]\noperate = true\n'), self.nodes)
        operators = {"groups": ["adm"], "operate": True}
        for number, grants in [(0, [{"users": ["slurm"], "publish": ["launch"]}, operators]),
                               (4, [operators | {"publish": ["routes"]}]),
                               (8, [operators])]:
            self.push(self.nodes[number])
            self.assertEqual(read_config(self.nodes[number])["grant"], grants)

    def test_init_and_status_show_the_least_retention_time_that_the_rates_give(self):
        self.edit("topics =", "max_bytes_per_s = 1000000\nmax_entries_per_s = 100\ntopics =")
        # The default is more than some machines' temporary folders hold, and the disk would then count.
        self.inventory.write_text(self.inventory.read_text() + f"[log]\nretain_bytes = {1 << 29}\nsegment_bytes = {1 << 22}\n")
        self.assertIn(b"at least 3 min of history", run("toruscast", "init", self.inventory).stderr)
        node = self.nodes[1]
        self.push(node)
        node.start()
        wait_status(node, lambda status: status["log"]["least_retention_ms"] // 1000 == 231, "it says so")
        self.assertIn(b"at least 3 min", succeed("toruscast", "status", "--socket", node.socket))
        in_memory = b"toruscast: the log is in memory, as `allow_volatile_log` permits, so a reboot loses it\n"
        self.assertEqual(node.try_command("check").stderr, in_memory if node.status()["log"]["volatile"] else b"")

    def test_init_and_check_say_what_the_default_rates_risk(self):
        self.assertIn(b"can miss messages for good", run("toruscast", "init", self.inventory).stderr)
        self.push(self.nodes[1])
        self.nodes[1].start()
        self.assertRegex(self.nodes[1].try_command("check").stderr, b"may keep only .* misses messages")

    def test_a_new_cluster_takes_no_publish_without_its_first_boot_records(self):
        for node in self.nodes:
            self.push(node)
            node.start()
        wait_status(self.nodes[0], lambda status: "4 lost theirs" in status["reason"], "it says why")
        self.nodes[1].stop()
        self.assert_fails(run("toruscast", "first-boot", "--config", self.nodes[1].config), "already holds")

    def test_it_tells_systemd_and_feeds_the_watchdog_only_while_its_loop_turns(self):
        node = self.nodes[1]
        self.push(node)
        for address in (str(self.dir / "notify"), f"@toruscast-{os.getpid()}"):
            systemd = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
            systemd.bind(address.replace("@", "\0"))
            systemd.settimeout(PATIENCE_S)
            node.start(env=os.environ | {"NOTIFY_SOCKET": address, "WATCHDOG_USEC": "200000"})
            self.assertEqual(systemd.recv(999), b"READY=1")
            for _ in range(15):
                self.assertRegex(systemd.recv(999), b"^WATCHDOG=1\nSTATUS=catching-up: too few")

            node.send_signal(signal.SIGSTOP)
            systemd.settimeout(0.4)
            with self.assertRaises(TimeoutError):
                for _ in range(1000):
                    systemd.recv(999)
            systemd.settimeout(PATIENCE_S)
            node.send_signal(signal.SIGCONT)
            node.stop(signal.SIGTERM)
            while systemd.recv(999) != b"STOPPING=1":
                continue


class Layout(ClusterTest):
    """Commands that need no daemon, on 4x4x4. Node 21 lies at (1, 1, 1)."""

    def setUp(self):
        self.inventory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="toruscast-"))) / "inventory.toml"

    def init(self, racks):
        controllers = "".join(f'[[controller]]\nhost = "{host}"\ntopics = ["launch"]\n' for host in ["cn0", "cn21"])
        self.inventory.write_text('cluster = "halvard"\nshape = "4x4x4"\nhosts = "cn[0-63]"\n'
                                  f'signing_algorithm = "ed25519"\n{racks}\n{controllers}')
        return run("toruscast", "init", self.inventory)

    def warnings(self, racks):
        done = self.init(racks)
        self.assertEqual((done.returncode, done.stdout), (0, b""), "racks change no config")
        return [line for line in done.stderr.decode().splitlines() if "warning" in line]

    def test_a_new_node_key_changes_only_the_configs_of_those_who_read_it(self):
        self.init("")

        def readers(host):
            return expand(succeed("toruscast", "key", "add", self.inventory, host).decode())

        neighbours, beside_controller_0, other_controller = [0, 2, 5, 13, 17, 49], [3, 4, 12, 16, 48], [21]
        self.assertEqual(readers("cn1"), sorted(neighbours + beside_controller_0 + other_controller))
        self.assertEqual(readers("cn10"), [n for n in range(64) if n != 10], "it is a sentinel")

    def test_init_warns_of_a_rack_that_holds_three_neighbours_of_a_controller(self):
        self.assertNotIn(b"warning", self.init("").stderr)
        self.assertEqual(self.warnings('rack_shape = "4x1x1"\n[[rack]]\nname = "a"\nhosts = "cn[20-22]"'), [])

        [outside] = self.warnings('[[rack]]\nname = "a"\nhosts = "cn[37,22,20,63]"')
        self.assertRegex(outside, r"rack a holds 3 of the 6 neighbours of controller cn21: cn\[20,22,37\]\. "
                                  "While the rack is off, the controller stays up, but no node delivers")
        self.assertNotIn("acknowledged", outside)

        corner, centre = self.warnings('rack_shape = "3x3x3"')
        self.assertRegex(corner, r"starts at cn0 holds 3 .* controller cn0: cn\[1,4,16\]\. The controller is in it "
                                 "too.* No host of this rack would do better")
        self.assertRegex(centre, "holds 6 .* controller cn21.* acknowledged messages may be lost.* cn0 has only 3")

        for racks, advice in [('rack_shape = "2x2"', "3 sides"), ('rack_shape = "5x1x1"', "fits into 4x4x4"),
                              ('[[rack]]\nname = "a"\nhosts = "cn[63-64]"', "cn64 is not one of the hosts")]:
            self.assert_fails(self.init(racks), advice)

    def test_a_spare_family_is_the_trees_of_another_root(self):
        def parents(*options):
            return json.loads(succeed("toruscast", "trees", "--shape", "4x4x4", "--json", *options))["parents"]

        families = [parents("--source", 21, "--family", family) for family in range(4)]
        roots = [family.index([]) for family in families]
        self.assertEqual(roots, [21, 14, 35, 56])
        self.assertEqual(families, [parents("--source", root) for root in roots])


class UnderTraffic(SiteTest):
    ROTATION = ["ed25519", "rsa"]  # the algorithms of the first signing key and of the second

    def setUp(self):
        super().setUp()
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
            node.start()
        self.controller = self.nodes[0]
        self.traffic = Traffic(self.controller)
        self.addCleanup(self.traffic.finish)
        self.traffic.flows()

    def roll(self, nodes):
        """One at a time, each back at work before the next goes."""
        for node in nodes:
            self.push(node)
            node.stop(signal.SIGTERM)
            node.start()
            wait_status(node, lambda status: links_up(status) == 4 and stream(status)["state"] == "ready",
                        "it is linked, and has caught up")
            node.wait_delivered(*self.traffic.flows())

    def replace(self, node):
        node.stop()
        shutil.rmtree(node.folder)
        self.push(node)
        node.start()
        node.wait_ready()

    def assert_nothing_lost(self, others=()):
        self.traffic.flows()
        self.traffic.finish()
        sent = self.traffic.acknowledged | dict(others)
        wanted = sorted((*place, hashlib.sha256(data).hexdigest()) for place, data in sent.items())
        for node in self.nodes:
            for source, seq in {source: seq for source, seq, _ in wanted}.items():
                node.wait_delivered(source, seq)
            logged = [(line["source"], line["seq"], line["sha256"]) for line in node.dump()]
            self.assertEqual(sorted(logged), wanted, node.folder)
            self.assertEqual([each["alarm"] for each in node.status()["sources"] if each["alarm"]], [])

    def test_replacing_nodes_and_rotating_a_node_key(self):
        node = self.nodes[1]
        old_key = (node.folder / "node.key").read_text()

        def key_tag():
            """Of the newest segment's header."""
            node.stop(signal.SIGTERM)
            tag = max(node.data.glob("segment*")).read_bytes()[121:125]
            node.start()
            node.wait_ready()
            return tag

        # On so small a torus every node is a sentinel, whose key all the others read.
        readers = [other for other in self.nodes if other != node]
        tags = [key_tag()]
        for step, affected in [("add", readers), ("switch", [node]), ("revoke", readers), ("finish", [node])]:
            self.assertEqual(self.key(step, "cn1"), affected)
            self.roll(affected)
            tags.append(key_tag())
        tags.append(key_tag())
        self.assertEqual([tags.index(tag) for tag in tags], [0, 0, 2, 3, 4, 4])
        # The last step changes the tag by itself too, as it must if an earlier release took the others.
        self.roll(self.key("finish", "cn1"))
        self.assertNotIn(key_tag(), tags)

        node.stop()
        (node.folder / "node.key").write_text(old_key)
        node.start()
        status = wait_status(node, lambda status: all("key" in link["problem"] for link in status["links"]),
                             "the old key is refused everywhere")
        self.assertEqual(links_up(status), 0)
        self.replace(node)
        self.replace(self.controller)
        self.assert_nothing_lost()

    def end_epoch(self):
        """Returns the seq of the traffic's last message, and the line for the inventory."""
        self.traffic.finish()
        _, last = max(self.traffic.acknowledged)
        receipt = self.controller.command("end-epoch", "--timeout", PATIENCE_S).decode().splitlines()[-1]
        self.traffic.acknowledged[0, last + 1] = b""
        for node in self.nodes:
            node.stop(signal.SIGTERM)
        return last, receipt

    def test_a_source_that_moves_to_another_host_keeps_its_signing_keys(self):
        last, receipt = self.end_epoch()
        self.edit('host = "cn0"', f'host = "cn4"\nsource = 0\n{receipt}')
        self.edit("shape =", "epoch = 2\nshape =")
        site = self.inventory.parent
        before = {file: file.read_bytes() for file in site.rglob("*") if file.is_file()}
        self.assert_fails(run("toruscast", "init", self.inventory), "Move the `signing` line")
        self.assertEqual({file: file.read_bytes() for file in site.rglob("*") if file.is_file()}, before)

        node_keys, line, signing_keys = (site / "keys/cn0.toml").read_text().partition("signing =")
        (site / "keys/cn0.toml").write_text(node_keys)
        with open(site / "keys/cn4.toml", "a") as record:
            record.write(line + signing_keys)
        (site / "hosts/cn0/signing.key").rename(site / "hosts/cn4/signing.key")
        copy_folder(self.nodes[0].data, self.nodes[4].data)
        wipe(self.nodes[8])  # it needs the old messages
        for node in self.change("init", self.inventory):
            self.push(node)
            node.start()
        acknowledged = self.traffic.acknowledged
        retry = message_line(acknowledged[0, last], id=acknowledged[0, last][:16].hex())
        answer = json.loads(self.nodes[0].try_command("publish", "--jsonl", input=retry).stdout)
        self.assertEqual(answer["outcome"], "unknown", "the former host must not deny what it has sent")
        self.nodes[4].wait_ready()
        self.assertEqual(self.nodes[4].publish_lines([retry]), [{"source": 0, "seq": last}])
        self.traffic = Traffic(self.nodes[4])
        self.addCleanup(self.traffic.finish)
        self.assert_nothing_lost(acknowledged)

    def test_a_controller_lists_its_own_node_keys_while_it_has_two(self):
        """So it knows what it countersigned with the old one, when it starts with the new one."""
        def own_keys():
            peers = read_config(self.controller)["peer"]
            return [len(peer["public_keys"]) for peer in peers if peer["node"] == 0]

        for step, listed in [("add", [2]), ("switch", [2]), ("revoke", [])]:
            self.roll(self.key(step, "cn0"))
            self.assertEqual(own_keys(), listed)
        self.assert_nothing_lost()

    def test_growing_the_torus(self):
        _, receipt = self.end_epoch()
        # Four of the controller's six neighbours are new, which is more than may lose their disks.
        self.edit('shape = "3x3"\nhosts = "cn[0-8]"', 'epoch = 2\nshape = "3x3x3"\nhosts = "cn[0,9-10,3-8,11-26,1-2]"')
        self.edit(".[1-9]", ".[1-27]")
        self.edit('host = "cn0"', f'host = "cn0"\n{receipt}')
        new = [Node(self.dir / f"cn{n}") for n in range(9, 27)]
        self.nodes += new
        for node in self.change("init", self.inventory):
            self.addCleanup(node.reap)
            self.push(node)
        for node in new:
            succeed("toruscast", "first-boot", "--config", node.config)
        for node in self.nodes:
            node.start()
        acknowledged = self.traffic.acknowledged
        self.traffic = Traffic(self.controller)
        self.addCleanup(self.traffic.finish)
        self.assert_nothing_lost(acknowledged)

    def test_growing_the_torus_around_a_controller_whose_stream_has_been_trimmed(self):
        self.traffic.finish()
        self.edit("[[controller]]", "skip_gaps = true\n[log]\nsegment_bytes = 1048576\nretain_bytes = 8388608\n[[controller]]")
        for node in self.change("init", self.inventory):
            node.stop(signal.SIGTERM)
            self.push(node)
        for node in self.nodes:
            node.start()
        self.controller.wait_ready()
        self.controller.publish_lines(message_line(os.urandom(60000)) for _ in range(200))
        _, receipt = self.end_epoch()
        self.assertGreater(self.nodes[1].dump()[0]["seq"], 1)

        # The controller becomes node 18, and its neighbours are all new.
        self.edit('shape = "3x3"\nhosts = "cn[0-8]"', 'epoch = 2\nshape = "3x3x3"\nhosts = "cn[18,9-17,1-8,0,19-26]"')
        self.edit(".[1-9]", ".[1-27]")
        self.edit('host = "cn0"', f'host = "cn0"\nsource = 0\n{receipt}')
        self.nodes += [Node(self.dir / f"cn{n}") for n in range(9, 27)]
        for node in self.change("init", self.inventory):
            self.addCleanup(node.reap)
            self.push(node)
        for n in range(9, 27):
            if n in (17, 18, 19, 20, 21, 24):
                copy_folder(self.nodes[1].data, self.nodes[n].data)
            else:
                succeed("toruscast", "first-boot", "--config", self.nodes[n].config)
        for node in self.nodes:
            node.start()
        self.controller.wait_ready()
        seq = self.controller.publish(b"new")["seq"]
        self.assertEqual(seq, int(receipt.split(":")[1]) + 1)
        for node in self.nodes:
            node.wait_delivered(0, seq)

    def test_rotating_a_signing_key(self):
        signing_key = self.controller.folder / "signing.key"
        old_key = signing_key.read_text()
        self.roll(self.key("add", "cn0", "--signing", "--algorithm", self.ROTATION[1]))
        self.roll(self.key("switch", "cn0", "--signing"))
        self.assertEqual([key.split(":")[0] for key in (old_key, signing_key.read_text())], self.ROTATION)
        last_seq = self.controller.delivered(0)
        self.roll(self.key("revoke", "cn0", "--signing", "--last-seq", last_seq))
        self.replace(self.nodes[8])  # it needs the old key's messages too
        self.assert_nothing_lost()

        self.controller.stop()
        signing_key.write_text(old_key)
        self.assert_fails(run("toruscastd", "--config", self.controller.config), "is revoked")
        self.forget_revocation(self.controller)
        before = stream(self.nodes[8].status())["last_entry"]
        self.controller.start()
        acceptors = [self.nodes[n] for n in (1, 2, 3, 6)]
        for node in acceptors:
            wait_status(node, lambda status: "signature" in stream(status)["alarm"], "it objects")
        for node in self.nodes[1:]:
            self.assertEqual(stream(node.status())["last_entry"], before)
        self.assertEqual(self.controller.status()["state"], "recovering")
        others = [self.nodes[n] for n in (4, 5, 7, 8)]
        for node in others:  # An alarm stays, so one from now would satisfy the check below.
            self.assertFalse(stream(node.status())["alarm"])

        # If the acceptors have missed the revocation too, all trees carry the entry, and its MACs are good.
        self.controller.stop()
        for node in acceptors:
            node.stop()
            self.forget_revocation(node)
            node.start()
        self.controller.start()
        for node in others:
            status = wait_status(node, lambda status: "signature" in stream(status)["alarm"], "it objects")
            self.assertEqual(stream(status)["last_entry"], before)

    @staticmethod
    def forget_revocation(node):
        config = read_config(node)
        del config["controller"][0]["keys"][0]["last_seq"]
        write_config(node, config)

    def test_adding_a_controller(self):
        new = self.nodes[4]
        self.inventory.write_text(
            self.inventory.read_text() + '[[controller]]\nhost = "cn4"\ntopics = ["routes"]\n')
        first, *rest = [node for node in self.change("init", self.inventory) if node is not new]
        self.roll([first])
        wait_status(first, lambda status: stream(status, 4)["state"] == "ready", "it knows that there is nothing yet")
        self.roll([*rest, new])
        for node in self.nodes:
            node.wait_ready()
            self.assertEqual([link["bad_frames"] for link in node.status()["links"]], [0] * 4)
        self.assertEqual(new.publish(b"table", topic="routes"), {"source": 4, "seq": 1})
        self.assert_nothing_lost({(4, 1): b"table"})

    def share_a_state_topic(self):
        """Starts `apply` on a node. Returns a function that waits for it to install a new table."""
        self.edit('topics = ["launch", "policy"]', 'topics = ["launch", "policy"]\nstate_topics = ["policy"]')
        self.change("init", self.inventory)
        self.roll([self.controller])
        installed = self.dir / "installed"
        installed.touch()
        self.spawn("apply", "--socket", self.nodes[8].socket, "--topic", "policy", "--cursor", self.dir / "cursor",
                   "--", "sh", "-c", f"cat >{installed}", stderr=subprocess.DEVNULL)

        def install(table):
            self.controller.publish(table, topic="policy")
            wait_until(lambda: installed.read_bytes() == table, "it has been installed")

        install(b"first")
        return install

    def test_apply_goes_on_while_a_controller_that_shares_its_topic_is_added(self):
        install = self.share_a_state_topic()
        self.inventory.write_text(self.inventory.read_text() +
                                  '[[controller]]\nhost = "cn4"\ntopics = ["policy"]\nstate_topics = ["policy"]\n')
        self.change("init", self.inventory)
        self.roll([self.nodes[8]])
        install(b"second")
        self.assertEqual(self.nodes[8].command("get", "policy", "k"), b"second")
        self.assertEqual(self.nodes[8].try_command("get", "policy", "none", "--json").stdout, b"", "it denies nothing")

    def test_get_goes_on_too_if_the_shared_topic_is_added_in_a_second_roll(self):
        install, new, node = self.share_a_state_topic(), self.nodes[4], self.nodes[8]

        def roll_and_get(nodes):
            for each in nodes:
                self.roll([each])
                wait_until(lambda: node.try_command("get", "policy", "k").stdout == b"first", "it answers")

        self.inventory.write_text(self.inventory.read_text() + '[[controller]]\nhost = "cn4"\ntopics = ["other"]\n')
        self.change("init", self.inventory)
        roll_and_get([node, *self.nodes[:4], *self.nodes[5:8], new])
        self.edit('["other"]', '["other", "policy"]\nstate_topics = ["policy"]')
        self.change("init", self.inventory)
        roll_and_get([new, node])
        install(b"second")

    def test_retiring_a_topic(self):
        seq = self.controller.publish(b"old", topic="policy")["seq"]
        self.edit(', "policy"]', ']\nretired_topics = [{ topic = "policy" }]')
        self.change("init", self.inventory)
        self.roll([self.controller])
        self.assert_fails(self.controller.try_command("publish", "--topic", "policy"), "only these topics")

        # One too low, as if the topic had just been deleted: a new disk stalls at the old message.
        node = self.nodes[8]
        self.edit('"policy" }', f'"policy", last_seq = {seq - 1} }}')
        self.change("init", self.inventory)
        node.stop()
        wipe(node)
        self.push(node)
        node.start()
        status = wait_status(node, lambda status: "topic" in stream(status)["alarm"], "it objects")
        self.assertLess(stream(status)["delivered"], seq)

        self.edit(f"last_seq = {seq - 1}", f"last_seq = {seq}")
        self.change("init", self.inventory)
        self.roll([node])
        self.assert_nothing_lost({(0, seq): b"old"})


class FromRsa(UnderTraffic):
    """A site that began with RSA keys moves to the default."""

    INVENTORY = 'signing_algorithm = "rsa"' + INVENTORY
    ROTATION = ["rsa", "ed25519"]
    test_replacing_nodes_and_rotating_a_node_key = None
    test_adding_a_controller = None
    test_apply_goes_on_while_a_controller_that_shares_its_topic_is_added = None
    test_get_goes_on_too_if_the_shared_topic_is_added_in_a_second_roll = None
    test_retiring_a_topic = None


if __name__ == "__main__":
    unittest.main()
