"""The procedures of docs/guide/install.md and docs/guide/runbook.md, on a cluster that `init` has written."""

import hashlib
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import unittest
from pathlib import Path

from faults import copy_folder, links_up, read_config, stream, wait_status, wipe
from harness import BIN, PATIENCE_S, ClusterTest, Node, message_line, reserve_subnet, run, succeed, wait_until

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
        self.dir = self.make_folder()
        self.inventory = self.dir / "site/inventory.toml"
        self.inventory.parent.mkdir()
        self.inventory.write_text(self.INVENTORY.format(*reserve_subnet()))
        self.nodes = [Node(self.dir / f"cn{n}") for n in range(self.NODES)]
        for node in self.nodes:
            self.addCleanup(node.reap)
        self.assertEqual(succeed("toruscast", "init", self.inventory), b"cn[0-%d]\n" % (self.NODES - 1))

    def push(self, node):
        shutil.copytree(self.dir / "site/hosts" / node.folder.name, node.folder, dirs_exist_ok=True)

    def files(self):
        return {file: file.read_bytes() for file in self.inventory.parent.rglob("*") if file.is_file()}

    def edit(self, old, new):
        self.inventory.write_text(self.inventory.read_text().replace(old, new))

    def change(self, *arguments):
        """The nodes that it names."""
        return [self.nodes[n] for n in expand(succeed("toruscast", *arguments).decode())]



class Init(SiteTest):
    def test_it_keeps_the_keys_and_refuses_what_would_do_harm(self):
        self.assertEqual(self.change("init", self.inventory), [])
        good = self.inventory.read_text()
        for old, new, advice in [("cn[0-8]", "cn[0-7]", "line 4"),
                                 ("cn[0-8]", "cn[1-8,0]", "`epoch` must be 2"),
                                 ('"cn0"', '"cn9"', "must be one of `hosts`"),
                                 ('"cn0"', '"cn1"\nsource = 0', "`epoch` must be 2"),
                                 ('"cn0"', '"cn1"', "REMOVE the controller"),
                                 ("shape =", "epoch = 3\nshape =", "rises by one"),
                                 ("halvard", "other", "holds the cluster halvard"),
                                 ('"cn', '"renamed', "`epoch` must be 2"),
                                 (', "policy"', "", "`toruscast config sign`")]:
            self.inventory.write_text(good.replace(old, new))
            before = self.files()
            self.assert_fails(run("toruscast", "init", self.inventory), advice)
            self.assertEqual(self.files(), before)

    def test_giving_a_host_its_files_leaves_the_keys_that_it_has_made_since(self):
        host, files = self.nodes[0], {use: self.nodes[0].folder / f"{use}.key" for use in ("node", "signing")}
        self.push(host)
        former = {use: file.read_bytes() for use, file in files.items()}
        lines = [succeed("toruscast", "key", "make", use, file) for use, file in files.items()]
        (self.dir / "site/keys/cn0.toml").write_bytes(b"".join(lines))
        made = {use: file.read_bytes() for use, file in files.items()}
        succeed("toruscast", "config", "sign", self.inventory, "--out", self.dir / "change")
        self.push(host)
        self.assertEqual({use: file.read_bytes() for use, file in files.items()}, made)
        self.assertEqual({use: (self.dir / f"site/replaced-keys/cn0/{use}.key").read_bytes() for use in files}, former)
        self.assertTrue((self.dir / "site/hosts/cn1/node.key").exists())

    def test_it_makes_no_second_first_manifest(self):
        site = self.inventory.parent
        shutil.rmtree(site / "keys")
        self.assertEqual(self.change("init", self.inventory), [], "the manifest has the public keys too")
        (site / "manifests/installed").unlink()
        self.assert_fails(run("toruscast", "init", self.inventory), "would split the cluster")
        shutil.copy(site / "hosts/cn5/manifest", site / "manifests/installed")
        self.assertEqual(self.change("init", self.inventory), [])

    def test_a_daemon_refuses_a_manifest_file_that_is_missing_damaged_or_of_another_numbering(self):
        node = self.nodes[1]
        self.push(node)
        manifest = node.folder / "manifest"
        text = manifest.read_text()
        self.inventory.write_text("epoch = 2" + self.inventory.read_text() + receipt_line(0))
        self.change("init", self.inventory)
        for wrong, advice in [(text[:-80], "damaged or cut short"), ("", str(manifest)),
                              ((self.dir / "site/hosts/cn1/manifest").read_text(), "Give this host both files")]:
            manifest.write_text(wrong)
            self.assert_fails(run("toruscastd", "--config", node.config), advice)
        manifest.unlink()
        self.assert_fails(run("toruscastd", "--config", node.config), f"cannot read {manifest}")
        self.assertFalse(node.data.exists())
        manifest.write_bytes(text.replace("\n", "\r\n").encode("utf-8-sig"))
        node.start()

    def test_a_renumbering_needs_a_receipt_for_every_source_and_so_adds_none(self):
        raised = self.inventory.read_text().replace("shape =", "epoch = 2\nshape =")
        renumbered = raised + receipt_line(0)
        added = renumbered + '[[controller]]\nhost = "cn4"\ntopics = ["launch"]\nfirst_epoch = 2\n'
        for text, advice in [(raised + "resume_after = 0\n", "source 0 needs the `receipt`"),
                             (raised + "first_epoch = 2\n", "source 0 needs the `receipt`"),
                             (added, "must add no controller")]:
            self.inventory.write_text(text)
            self.assert_fails(run("toruscast", "init", self.inventory), advice)
        for text in (renumbered, added):
            self.inventory.write_text(text)
            self.assertEqual(self.change("init", self.inventory, "--stopped"), self.nodes)

    def test_it_can_read_the_configs_that_it_writes_for_many_domain_names(self):
        hosts = ",\\\n".join(f"{first}{second}.rack.hall.example.org" for first in "abcdefghij" for second in "klmnopqrst")
        inventory = self.dir / "named/inventory.toml"
        inventory.parent.mkdir()
        inventory.write_text(f'cluster = "named"\nshape = "10x10"\nhosts = """{hosts}"""\n'
                             '[[controller]]\nhost = "ak.rack.hall.example.org"\ntopics = ["launch"]\n')
        succeed("toruscast", "init", inventory)
        self.assertEqual(succeed("toruscast", "init", inventory), b"")

    def test_the_hosts_that_an_interrupted_run_changed_are_named_by_the_next(self):
        self.edit("shape =", "skip_gaps = false\nshape =")
        obstacle = self.dir / "site/hosts/cn7/config.toml"
        obstacle.unlink()
        (obstacle / "full").mkdir(parents=True)
        self.assertEqual(run("toruscast", "init", self.inventory).returncode, 1)
        shutil.rmtree(obstacle)
        self.assertEqual(self.change("init", self.inventory), self.nodes)
        self.assertEqual(self.change("init", self.inventory), [])

    def test_hosts_whose_names_could_not_be_printed_are_named_by_the_next_run(self):
        self.edit('"policy"', '"routes"')
        with open("/dev/full", "wb") as full:
            done = subprocess.run([BIN / "toruscast", "init", self.inventory, "--stopped"],
                                  stdout=full, stderr=subprocess.PIPE)
        self.assertEqual(done.returncode, 1, done)
        self.assertEqual(self.change("init", self.inventory), self.nodes)

    def test_the_stale_config_of_a_returning_host_does_not_let_the_epoch_fall(self):
        first = self.inventory.read_text()
        self.edit('hosts = "cn[0-8]"', 'epoch = 2\nhosts = "cn[0-7,9]"')
        self.edit("topics =", receipt_line(0) + "topics =")
        succeed("toruscast", "init", self.inventory)
        self.inventory.write_text(first)
        self.assert_fails(run("toruscast", "init", self.inventory), "`epoch` must be 3")

    def test_a_grant_goes_only_to_the_hosts_where_it_has_an_effect(self):
        def add(text, *options):
            self.inventory.write_text(self.inventory.read_text() + text)
            return self.change("init", self.inventory, *options)

        add('[[controller]]\nhost = "cn4"\ntopics = ["routes"]\n', "--stopped")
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
        self.assertIn(b"at least 3 min of history", run("toruscast", "init", self.inventory, "--stopped").stderr)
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
        self.inventory = self.make_folder() / "inventory.toml"

    def init(self, racks):
        controllers = "".join(f'[[controller]]\nhost = "{host}"\ntopics = ["launch"]\n' for host in ["cn0", "cn21"])
        self.inventory.write_text('cluster = "halvard"\nshape = "4x4x4"\nhosts = "cn[0-63]"\n'
                                  f'signing_algorithm = "ed25519"\n{racks}\n{controllers}')
        return run("toruscast", "init", self.inventory)

    def warnings(self, racks):
        done = self.init(racks)
        self.assertEqual((done.returncode, done.stdout), (0, b""), "racks change no config")
        return [line for line in done.stderr.decode().splitlines() if "warning" in line]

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

    def test_rolling_a_change_of_tuning_and_replacing_nodes(self):
        self.edit("shape =", "skip_gaps = false\nshape =")
        self.roll(self.change("init", self.inventory))
        self.replace(self.nodes[1])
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

    def test_a_source_that_moves_to_another_host_gets_a_new_signing_key_and_keeps_its_stream(self):
        last, receipt = self.end_epoch()
        self.edit('host = "cn0"', f'host = "cn4"\nsource = 0\n{receipt}')
        self.edit("shape =", "epoch = 2\nshape =")
        copy_folder(self.nodes[0].data, self.nodes[4].data)
        wipe(self.nodes[8])  # it needs the old messages
        for node in self.change("init", self.inventory):
            self.push(node)
            node.start()
        self.assertNotEqual(*[(self.nodes[n].folder / "signing.key").read_text() for n in (0, 4)])
        acknowledged = self.traffic.acknowledged
        retry = message_line(acknowledged[0, last], id=acknowledged[0, last][:16].hex())
        answer = json.loads(self.nodes[0].try_command("publish", "--jsonl", input=retry).stdout)
        self.assertEqual(answer["outcome"], "unknown", "the former host must not deny what it has sent")
        self.nodes[4].wait_ready()
        self.assertEqual(self.nodes[4].publish_lines([retry]), [{"source": 0, "seq": last}])
        self.traffic = Traffic(self.nodes[4])
        self.addCleanup(self.traffic.finish)
        self.assert_nothing_lost(acknowledged)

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
        for _ in range(4):
            self.controller.publish_in_step((message_line(os.urandom(60000)) for _ in range(50)), self.nodes)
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
            node.wait_ready()
            self.assertNotIn(b"has lost", node.try_command("check").stdout)


class WithRsa(UnderTraffic):
    INVENTORY = 'signing_algorithm = "rsa"' + INVENTORY
    test_rolling_a_change_of_tuning_and_replacing_nodes = None


if __name__ == "__main__":
    unittest.main()
