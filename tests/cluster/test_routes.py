"""examples/routes, with a network namespace for each node's routing table."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from faults import (FaultTest, begin_again, configure, links_up, start, start_rogue, stop,
                    wait_status, wipe)
from harness import BIN, PATIENCE_S, ClusterTest, FolderTest, is_running, message_line, wait_until, without_waits
from manifests import controller_setting

INSTALL_ROUTES = Path(__file__).parents[2] / "examples/routes/install-routes"
NEW_NAMESPACE = ["unshare", "--map-root-user", "--net"]
CABLE_UP = ("ip link add eth0 type veth peer name wall && ip link set wall up && "
            "ip link set eth0 up && ip address add 10.1.0.100/16 dev eth0")
TABLES = [{"10.8.0.0/16": "10.1.0.1", "10.9.0.0/16": "10.1.0.2"},
          {"10.8.0.0/16": "10.1.0.3", "10.7.0.1": "10.1.0.1", "default": "10.1.0.4"}]
os.environ["PATH"] += ":/usr/sbin:/sbin"


class Routes(FaultTest):
    CONTROLLERS = (0,)

    def start_installer(self, node):
        with open(node.folder / "installed", "wb") as output:
            process = subprocess.Popen(
                [*NEW_NAMESPACE, "sh", "-c", CABLE_UP + ' && exec "$@"', "sh",
                 BIN / "toruscast", "apply", "--socket", node.socket, "--topic", "routes",
                 "--cursor", node.folder / "cursor", "--", INSTALL_ROUTES],
                stdout=output, stderr=subprocess.STDOUT)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def routes(self, installer):
        enter = ["nsenter", "--target", str(installer.pid), "--user", "--net", "--preserve-credentials"]
        routes = json.loads(subprocess.check_output([*enter, "ip", "-json", "route"]))
        return {route["dst"]: route["gateway"] for route in routes if "gateway" in route}

    def test_the_controllers_tables_are_installed_and_the_liars_is_not(self):
        # A liar forges a controller's first topic.
        begin_again(self, controller_setting(0, topics=["routes", "launch", "policy"]))
        liars = self.at(1, 3)
        stolen = {"0": str(self.nodes[0].folder / "signing.key")}
        stop(liars)
        for liar in liars:
            start_rogue(liar, {"kind": "lie", "stolen_keys": stolen})
        healthy = self.others(liars)
        for node in healthy:
            wait_status(node, lambda status: links_up(status) == 6, "the liars are linked")
        installers = {node: self.start_installer(node) for node in healthy}

        def outvoted():
            return sum(link["bad_copies"] for node in healthy for link in node.status()["links"])

        # A forgery counts only if it comes before the decision, which a liar on a busy machine may miss.
        wanted = ""
        for seq, table in enumerate(TABLES * 25, 1):
            if seq > len(TABLES) and outvoted() > 0:
                break
            text = "".join(f"{destination} via {via}\n" for destination, via in table.items())
            self.nodes[0].publish(text.encode(), topic="routes", key="table")
            wanted += f"installed table 0:{seq}\n"
            for node, installer in installers.items():
                output = node.folder / "installed"
                wait_until(lambda: len(without_waits(output.read_text())) >= len(wanted) or installer.poll(),
                           "it has run")
                self.assertEqual(without_waits(output.read_text()), wanted)
                self.assertEqual(self.routes(installer), table)
        self.assertGreater(outvoted(), 0, "the liars sent no forgery")


def via(host):
    """A table of two routes. No gateway can be reached unless `host` starts with "1."."""
    return {"10.8.0.0/16": f"10.{host}", f"10.9.{host[2:]}": f"10.{host}"}


class Machine:
    """One boot of a node's machine: a network namespace that starts with no routes."""

    def __init__(self, test, node, cursor="cursor"):
        self.test, self.node, self.cursor = test, node, test.dir / cursor
        self.log = Path(tempfile.mkdtemp(dir=test.dir)) / "log"
        holder = test.enterContext(subprocess.Popen(
            [*NEW_NAMESPACE, "sh", "-c", CABLE_UP + " && echo && exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        holder.stdout.readline()
        self.enter = ["nsenter", "--target", str(holder.pid), "--user", "--net", "--preserve-credentials"]

    def start_apply(self, *options, program=(INSTALL_ROUTES,)):
        with open(self.log, "ab") as log:
            self.apply = subprocess.Popen(
                [*self.enter, BIN / "toruscast", "apply", "--socket", self.node.socket, "--topic", "routes",
                 "--cursor", self.cursor, *options, "--", *program], stdout=log, stderr=log)
        self.test.addCleanup(self.apply.wait)
        self.test.addCleanup(self.apply.kill)
        return self

    def kill_apply(self):
        self.apply.kill()
        self.apply.wait()

    def ip(self, *arguments):
        return subprocess.check_output([*self.enter, "ip", *arguments])

    def routes(self, table="main"):
        return {route["dst"]: route["gateway"]
                for route in json.loads(self.ip("-4", "-json", "route", "show", "table", "all"))
                if "gateway" in route and route.get("table", "main") == table}

    def wait_said(self, words):
        with contextlib.suppress(AssertionError):  # the one below shows what it said instead
            wait_until(lambda: words in self.log.read_text() or self.apply.poll() is not None, words)
        self.test.assertIn(words, self.log.read_text())

    def assert_installs(self, *messages):
        """It comes to have installed these in this boot, in this order, and nothing else."""
        self.wait_said(f"installed table {messages[-1]}\n")
        lines = self.log.read_text().splitlines()
        self.test.assertEqual([line.split()[-1] for line in lines if line.startswith("installed")], list(messages))


class ScriptTest(FolderTest):
    """The script by itself, against what `ip route add` makes of the same lines on a fresh machine."""

    TABLES = [
        ["0.0.0.0/0 via 10.1.0.1", "blackhole 10.5.0.0/16", "10.8.0.0/16 via 10.1.0.1 metric 5"],
        ["default via 10.1.0.2", "10.8.0.0/16 via 10.1.0.2 metric 9", "10.6.0.1/32 via 10.1.0.1 # the old way"],
        ["10.8.0.0/16 via 10.1.0.2 metric 9", "10.8.0.0/16 via 10.1.0.3 metric 7", "unreachable 10.5.0.0/16"],
        ["10.8.0.0/16 nexthop via 10.1.0.1 nexthop via 10.1.0.2"],
        [],
    ]

    def setUp(self):
        self.dir = self.make_folder()
        self.machine = Machine(self, None)

    def install(self, lines, key="table", end="\n", encoding="utf-8"):
        variables = {"TORUSCAST_KEY": key, "TORUSCAST_SOURCE": "0", "TORUSCAST_SEQ": "1"}
        return subprocess.run([*self.machine.enter, INSTALL_ROUTES], env=os.environ | variables,
                              input="".join(line + end for line in lines).encode(encoding), capture_output=True,
                              start_new_session=True)

    def kernel_table(self, machine):
        routes = json.loads(machine.ip("-4", "-json", "route", "show", "table", "all"))
        return [{**route, "protocol": None} for route in routes]

    def test_the_kernel_ends_with_exactly_each_table(self):
        for lines in self.TABLES:
            fresh = Machine(self, None)
            for line in lines:
                fresh.ip("route", "add", *line.partition("#")[0].split())
            for _ in range(2):
                done = self.install(lines or ["none"])
                self.assertEqual(done.returncode, 0, done.stderr)
                self.assertEqual(self.kernel_table(self.machine), self.kernel_table(fresh))

    def test_line_ends_a_byte_order_mark_and_the_encoding_of_comments_change_nothing(self):
        lines = ["# Z\u00fcrich", "10.8.0.0/16 via 10.1.0.1", "10.9.0.0/16 via 10.1.0.1"]
        for form in {"end": "\r"}, {"end": "\r\n"}, {"encoding": "utf-8-sig"}, {"encoding": "latin-1"}:
            self.assertEqual(self.install(["default via 10.1.0.1"]).returncode, 0)
            self.assertEqual(self.install(lines, **form).returncode, 0, form)
            self.assertEqual(list(self.machine.routes()), ["10.8.0.0/16", "10.9.0.0/16"], form)

    def test_a_table_that_would_be_misread_is_refused_with_the_cause(self):
        self.assertEqual(self.install(["default via 10.1.0.1"]).returncode, 0)
        for lines, encoding, cause in [([], "utf-8", b"is empty"), (["# generated"], "utf-8", b"is empty"),
                                       (["10.010.0.0/16 via 10.1.0.1"], "utf-8", b"octal"),
                                       (["10.8.0.0/16 via 10.1.0.1 metric 010"], "utf-8", b"octal"),
                                       (["10.8.0.0/16\u00a0via 10.1.0.1"], "utf-8", b"/16??via"),
                                       (["10.8.0.0/16 via 10.1.0.1"], "utf-16", b"UTF-8")]:
            done = self.install(lines, encoding=encoding)
            self.assertEqual(done.returncode, 1, lines)
            self.assertIn(cause, done.stderr)
            self.assertEqual(self.machine.routes(), {"default": "10.1.0.1"})

    def test_it_leaves_the_routes_of_others_and_those_before_a_rejected_table(self):
        self.machine.ip("route", "add", "default", "via", "10.1.0.9")
        before = self.kernel_table(self.machine)
        self.assertEqual(self.install(["10.1.0.0/16 dev eth0", "default via 10.1.0.1"]).returncode, 0)
        self.assertNotEqual(self.install(["default via 10.1.0.2", "nonsense"]).returncode, 0)
        self.assertIn(b"via 10.1.0.1 ", self.machine.ip("route", "get", "192.0.2.1"))
        self.assertEqual(self.install(["none"]).returncode, 0)
        self.assertEqual(self.kernel_table(self.machine), before)

    def test_what_a_killed_run_left_does_not_take_the_place_of_the_whole_table(self):
        table = ["10.8.0.0/16 via 10.1.0.1", "10.9.0.0/16 via 10.1.0.1"]
        dying_ip = self.dir / "ip"  # it adds one route to the main table, and kills the script
        ip = shutil.which("ip")
        dying_ip.write_text(f'#!/bin/sh\n[ "$2" = -batch ] || exec {ip} "$@"\nlines=$(cat)\n'
                            f'case $lines in *"table main"*) echo "$lines" | head -n 1 | {ip} "$@"; kill -9 0; esac\n'
                            f'echo "$lines" | {ip} "$@"\n')
        dying_ip.chmod(0o755)
        for _ in range(3):
            self.assertEqual(self.install(table).returncode, 0)
            with mock.patch.dict(os.environ, PATH=f"{self.dir}:{os.environ['PATH']}"):
                self.assertNotEqual(self.install(table).returncode, 0)
            self.assertNotEqual(self.install(["nonsense"]).returncode, 0)
            self.assertEqual(list(self.machine.routes()), ["10.8.0.0/16", "10.9.0.0/16"])

    def test_no_line_of_a_rejected_table_is_ever_in_force(self):
        self.assertEqual(self.install(["10.8.0.0/16 via 10.1.0.1"]).returncode, 0)
        seen, watching_ip, ip = self.dir / "seen", self.dir / "ip", shutil.which("ip")
        watching_ip.write_text(f'#!/bin/sh\n{ip} "$@"; code=$?\n{ip} route show >>{seen}; exit $code\n')
        watching_ip.chmod(0o755)
        before = self.kernel_table(self.machine)
        for bad in ("10.9.0.0/16 dev typo", "10.9.0.0/16 via 10.2.0.1", "10.8.0.0/16 dev eth0"):
            with mock.patch.dict(os.environ, PATH=f"{self.dir}:{os.environ['PATH']}"):
                self.assertNotEqual(self.install(["blackhole 10.8.0.0/16", bad]).returncode, 0)
            self.assertNotIn("blackhole", seen.read_text())
            self.assertEqual(self.kernel_table(self.machine), before)

    def test_a_gateway_may_be_reached_by_an_earlier_line_or_by_anothers_route_in_that_table(self):
        self.machine.ip("route", "add", "10.6.0.0/24", "dev", "eth0", "table", "7")
        lines = ["10.5.0.0/24 dev eth0", "10.8.0.0/16 via 10.5.0.1", "10.9.0.0/16 via 10.6.0.1"]
        self.assertEqual(self.install(lines, key="7").returncode, 0)
        self.assertEqual(self.machine.routes("7"), {"10.8.0.0/16": "10.5.0.1", "10.9.0.0/16": "10.6.0.1"})

    def test_a_gateway_may_be_reached_by_anothers_route_with_several_next_hops(self):
        self.machine.ip(*"route add 10.6.0.0/24 table 7 scope link nexthop dev eth0 nexthop dev eth0 weight 2".split())
        self.assertEqual(self.install(["10.9.0.0/16 via 10.6.0.1"], key="7").returncode, 0)

    def test_anothers_route_with_several_next_hops_does_not_stay_in_the_trial_table(self):
        self.machine.ip(*"route add 10.6.0.0/24 table 7 proto static scope link nexthop dev eth0 nexthop dev eth0".split())
        self.assertEqual(self.install(["10.9.0.0/16 via 10.6.0.1"], key="7").returncode, 0)
        self.assertNotIn(b"170170", self.machine.ip("-4", "route", "show", "table", "all"))

    def test_a_next_hop_whose_link_is_down_does_not_fail_the_trial(self):
        self.machine.ip(*"link add eth1 up type veth peer name unplugged".split())
        self.machine.ip(*"route add 10.6.0.0/24 table 7 scope link nexthop dev eth1 nexthop dev eth0".split())
        self.assertEqual(self.install(["10.9.0.0/16 via 10.6.0.1"], key="7").returncode, 0)

    def test_nor_does_a_device_whose_name_begins_like_such_a_state(self):
        self.machine.ip(*"link add dead0 up type veth peer name other".split())
        self.machine.ip(*"route add 10.6.0.0/24 table 7 scope link dev dead0".split())
        self.assertEqual(self.install(["10.9.0.0/16 via 10.6.0.1"], key="7").returncode, 0)

    def test_runs_for_different_keys_do_not_spoil_each_others_trials(self):
        def install_many(key):
            return {self.install([f"10.8.0.0/16 via 10.1.0.{key}"], key=key).returncode for _ in range(20)}

        with ThreadPoolExecutor(3) as pool:
            self.assertEqual(list(pool.map(install_many, "789")), [{0}] * 3)

    def test_a_table_that_only_the_old_one_makes_valid_is_refused(self):
        self.machine.ip("rule", "add", "lookup", "7")
        for key in "table", "7":
            self.assertEqual(self.install(["10.5.0.0/24 dev eth0", "10.8.0.0/16 via 10.1.0.1"], key).returncode, 0)
            before = self.kernel_table(self.machine)
            done = self.install(["10.7.0.0/16 via 10.1.0.1", "10.9.0.0/16 via 10.5.0.1"], key)
            self.assertEqual(done.returncode, 1, done.stderr)
            self.assertEqual(self.kernel_table(self.machine), before)
            self.assertEqual(self.install(["10.7.0.0/16 via 10.1.0.1"], key).returncode, 0)

    def test_the_trial_hides_the_old_table_on_every_device_and_no_other_table(self):
        self.machine.ip(*"rule add lookup 200".split())
        self.machine.ip(*"route add 10.7.0.0/24 dev eth0 table 200".split())
        lines = ["10.5.0.0/24 dev eth0", "10.8.0.0/16 via 10.7.0.1", "10.9.0.0/16 via 10.6.0.1 dev wall"]
        for _ in range(2):
            self.assertEqual(self.install([*lines, "10.6.0.0/24 dev wall"]).returncode, 0)
        self.assertEqual(self.install(lines).returncode, 1)

    def test_another_table_counts_only_if_its_rule_would_lead_the_kernel_there(self):
        self.machine.ip(*"route add 10.7.0.0/24 dev eth0 table 200".split())
        lines = ["10.8.0.0/16 via 10.7.0.1"]
        for rule in ("from 10.1.0.9", "fwmark 5", "not fwmark 5", "iif lo", "iif wall", "to 10.7.0.0/16",
                     "to 10.6.0.0/16", "protocol static"):
            self.machine.ip(*f"rule add pref 9 {rule} lookup 200".split())
            self.install(["none"])
            at_a_boot = self.install(lines).returncode
            self.assertEqual(self.install(["10.7.0.0/24 dev eth0", *lines]).returncode, 0)
            self.assertEqual(self.install(lines).returncode, at_a_boot, rule)
            self.machine.ip(*"rule del pref 9".split())

    def test_a_gateways_direct_route_may_stand_on_a_later_line_also_after_a_boot(self):
        for _ in range(2):
            done = self.install(["10.8.0.0/16 via 192.168.5.1", "192.168.5.0/24 dev eth0"])
            self.assertEqual(done.returncode, 0, done.stderr)
            self.assertEqual(self.machine.routes(), {"10.8.0.0/16": "192.168.5.1"})

    def test_it_reports_no_failure_once_the_old_table_is_gone(self):
        self.assertEqual(self.install(["10.5.0.0/24 dev eth0", "10.8.0.0/16 via 10.1.0.1"]).returncode, 0)
        failing_ip, ip = self.dir / "ip", shutil.which("ip")  # it fails in the middle of the last step
        failing_ip.write_text(f'#!/bin/sh\n[ "$2" = -batch ] || exec {ip} "$@"\n'
                              f'sed "/proto 177 10.9/s/via/nonsense/" | {ip} "$@"\n')
        failing_ip.chmod(0o755)
        with mock.patch.dict(os.environ, PATH=f"{self.dir}:{os.environ['PATH']}"):
            done = self.install(["10.7.0.0/16 via 10.1.0.1", "10.9.0.0/16 via 10.1.0.1"])
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertIn(b"nonsense", done.stderr)
        self.assertNotEqual(self.install(["nonsense"]).returncode, 0)
        routes = self.machine.ip("route", "show", "root", "10.0.0.0/12").decode().splitlines()
        self.assertEqual([route.split()[0] for route in routes], ["10.1.0.0/16", "10.7.0.0/16", "10.9.0.0/16"])

    def test_one_whole_table_is_in_force_after_a_kill_at_any_step_and_a_rejected_table(self):
        old = {"10.7.0.0/16": "10.1.0.1", "10.8.0.0/16": "10.1.0.1"}
        new = {"10.6.0.0/16": "10.1.0.2", "10.9.0.0/16": "10.1.0.2"}
        calls, dying_ip, ip = self.dir / "calls", self.dir / "ip", shutil.which("ip")
        dying_ip.write_text(f'#!/bin/sh\ncase $* in *show*) exec {ip} "$@"; esac\necho >>{calls}\n'
                            f'[ $(wc -l <{calls}) = $STEP ] || exec {ip} "$@"\n'
                            f'[ "$2" != -batch ] || head -n 1 | {ip} "$@"\nkill -9 0\n')
        dying_ip.chmod(0o755)
        outcomes = []
        for step in range(1, 30):
            self.assertEqual(self.install([f"{to} via {by}" for to, by in old.items()]).returncode, 0)
            calls.write_text("")
            with mock.patch.dict(os.environ, PATH=f"{self.dir}:{os.environ['PATH']}", STEP=str(step)):
                if self.install([f"{to} via {by}" for to, by in new.items()]).returncode == 0:
                    break
            self.assertNotEqual(self.install(["nonsense"]).returncode, 0)
            outcomes.append(self.machine.routes())
            self.assertIn(outcomes[-1], (old, new), step)
        self.assertEqual((outcomes[0], outcomes[-1]), (old, new))

    def test_it_fails_on_a_table_that_it_cannot_install_as_written(self):
        for lines in (["10.8.0.0/16 via 10.1.0.1", "10.8.0.0/16 via 10.1.0.2"], ["10.8.0.0/16 dev eth0 table 5"],
                      ["10.8.0.0/16 dev eth0 proto static"], ["fd00::/8 dev eth0"]):
            self.assertNotEqual(self.install(lines).returncode, 0, lines)
        self.assertNotEqual(self.install(["none"], key="0").returncode, 0)

    def test_it_refuses_what_it_could_not_remove_or_would_misread(self):
        self.machine.ip("nexthop", "add", "id", "1", "via", "10.1.0.1", "dev", "eth0")
        self.assertEqual(self.install(["10.9.0.0/16 via 10.1.0.1"]).returncode, 0)
        before = self.kernel_table(self.machine)
        for ending in ("nhid 1", "'nhid' 1", "dev eth0 \\", "dev eth0 t 5", 'dev eth0 "table" 5', "dev eth0 p 5"):
            self.assertNotEqual(self.install([f"10.8.0.0/16 {ending}"]).returncode, 0, ending)
            self.assertEqual(self.kernel_table(self.machine), before, ending)


class ConvergingTest(ClusterTest):
    def setUp(self):
        super().setUp()
        self.node = self.nodes[8]

    def put(self, table, key="table", source=0, **more):
        """Returns "SOURCE:SEQ"."""
        text = "".join(f"{destination} via {gateway}\n" for destination, gateway in table.items())
        answer, = self.nodes[source].publish_lines([message_line(text.encode(), "routes", key, **more)])
        if is_running(self.node.pid()):
            self.node.wait_delivered(source, answer["seq"])
        return f"{source}:{answer['seq']}"


class RetentionTest(ConvergingTest):
    def setUp(self):
        super().setUp()
        stop(self.nodes)
        for node in self.nodes:
            configure(node, log={"retain_bytes": 512 * 1024})
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()

    def outlast_retention(self, nodes):
        """Until none of their logs has a message that source 0 has published so far."""
        last = self.nodes[0].publish(b"")["seq"]

        def trimmed():
            seq = self.nodes[0].publish_lines([message_line(os.urandom(16000))] * 4)[-1]["seq"]
            for node in nodes:
                node.wait_delivered(0, seq)
            return all(line["seq"] > last for node in nodes for line in node.dump() if line["source"] == 0)

        wait_until(trimmed, "retention has taken them")

    def test_a_first_start_and_a_reboot_install_a_table_that_the_log_has_lost(self):
        self.put(via("1.0.1"))
        newest = self.put(via("1.0.2"))
        self.outlast_retention([self.node])
        for _ in range(2):  # the second boot finds the cursor of the first
            machine = Machine(self, self.node).start_apply()
            machine.assert_installs(newest)
            self.assertEqual(machine.routes(), via("1.0.2"))
            machine.kill_apply()
            self.node.stop()
            self.node.start()

    def test_after_a_gap_it_installs_the_newest_table_and_never_the_one_in_its_log(self):
        first = self.put(via("1.0.1"))
        running = Machine(self, self.node).start_apply()
        running.assert_installs(first)
        self.node.stop()
        self.put(via("1.0.2"))
        newest = self.put(via("1.0.3"))
        self.outlast_retention(self.nodes[:8])
        configure(self.node, skip_gaps=False)  # so that it stays before the gap for a while
        self.node.start()
        rebooted = Machine(self, self.node, "another cursor").start_apply()
        rebooted.wait_said("behind-retention on source 0")
        self.assertEqual(rebooted.routes(), {})

        self.node.command("skip-gap")
        running.assert_installs(first, newest)
        rebooted.assert_installs(newest)
        self.assertEqual([running.routes(), rebooted.routes()], [via("1.0.3")] * 2)

    def test_a_table_that_the_node_still_lacks_holds_up_no_other(self):
        lacking, present = self.put(via("1.0.1")), self.put(via("1.0.2"), key="7")
        self.outlast_retention(self.nodes)
        self.node.stop()
        wipe(self.node)
        configure(self.node, skip_gaps=True)
        files = [file for node in self.nodes[:8] for file in node.data.glob("state-*")
                 if b"via 10.1.0.1" in file.read_bytes()]
        kept = files[-1].read_bytes()
        for file in files:  # they all still know of the key, and none can supply its table
            file.unlink()
        self.node.start()

        machine = Machine(self, self.node).start_apply()
        machine.wait_said("lacks that key's message")
        machine.assert_installs(present)
        self.nodes[7].stop()
        files[-1].write_bytes(kept)
        self.nodes[7].start()
        machine.assert_installs(present, lacking)
        self.assertEqual([machine.routes(), machine.routes("7")], [via("1.0.1"), via("1.0.2")])


class ProgramTest(ConvergingTest):
    def test_a_rejected_table_blocks_neither_other_keys_nor_its_correction(self):
        rejected = self.put(via("2.0.1"))
        other = self.put(via("1.0.7"), key="7")
        machine = Machine(self, self.node).start_apply()
        machine.wait_said(f"exited with 1 on {rejected}")
        machine.assert_installs(other)
        corrected = self.put(via("1.0.1"))
        machine.assert_installs(other, corrected)
        self.assertEqual([machine.routes(), machine.routes("7")], [via("1.0.1"), via("1.0.7")])

        early = self.put(via("2.0.2"))
        machine.wait_said(f"exited with 1 on {early}")
        machine.ip("address", "add", "10.2.0.100/16", "dev", "eth0")
        machine.assert_installs(other, corrected, early)
        self.assertEqual(machine.routes(), via("2.0.2"))

    def test_a_kill_in_mid_table_is_mended_and_a_restart_of_the_daemon_repeats_nothing(self):
        first = self.put(via("1.0.1"))
        halfway = 'head -n 1 | "$0" >/dev/null; echo half-way; exec sleep 1000'
        machine = Machine(self, self.node).start_apply(program=["sh", "-c", halfway, INSTALL_ROUTES])
        machine.wait_said("half-way")
        machine.kill_apply()
        self.assertEqual(len(machine.routes()), 1)
        machine.start_apply().assert_installs(first)
        self.assertEqual(machine.routes(), via("1.0.1"))

        self.node.stop()
        wipe(self.node)
        self.node.start()
        other = self.put(via("1.0.7"), key="7")
        machine.assert_installs(first, other)

    def test_with_the_units_options_a_deleted_table_takes_only_its_own_routes_with_it(self):
        unit = INSTALL_ROUTES.with_name("toruscast-routes.service").read_text()
        options = unit.partition("--topic routes")[2].partition("\\")[0].split()
        machine = Machine(self, self.nodes[8]).start_apply(*options)
        for key in "table", "7":
            self.nodes[0].publish(b"10.8.0.0/16 via 10.1.0.1\n", topic="routes", key=key)
        machine.assert_installs("0:1", "0:2")
        self.nodes[0].command("delete", "routes", "7")
        machine.assert_installs("0:1", "0:2", "0:3")
        self.assertEqual((machine.routes(), machine.routes("7")), ({"10.8.0.0/16": "10.1.0.1"}, {}))

    def test_an_expired_table_is_not_installed_and_nor_is_the_one_that_it_replaced(self):
        self.put(via("1.0.1"))
        expired = self.put(via("1.0.2"), expires_unix_ms=1)
        other = self.put(via("1.0.7"), key="7", expires_unix_ms=2**50)
        machine = Machine(self, self.node).start_apply()
        machine.wait_said(f"{expired} has expired")
        machine.assert_installs(other)
        self.assertEqual(machine.routes(), {})

    def test_a_key_of_two_controllers_waits_until_one_is_chosen_or_withdraws(self):
        self.put(via("1.0.1"))
        standby = self.put(via("1.0.4"), source=4)
        other = self.put(via("1.0.7"), key="7")
        machine = Machine(self, self.node).start_apply()
        machine.wait_said("sources 0, 4 have each published routes table")
        machine.assert_installs(other)

        choosing = Machine(self, self.node, "another cursor").start_apply("--source", "4", "--count", "1")
        self.assertEqual(choosing.apply.wait(PATIENCE_S), 0)
        choosing.assert_installs(standby)

        self.put({}, expires_unix_ms=1)
        machine.assert_installs(other, standby)
        self.assertEqual([machine.routes(), choosing.routes()], [via("1.0.4")] * 2)


if __name__ == "__main__":
    probe = subprocess.run(" ".join(NEW_NAMESPACE) + f" sh -c '{CABLE_UP}'", shell=True, capture_output=True)
    if probe.returncode != 0:
        print(f"SKIPPED: this user cannot make a network namespace with a veth: {probe.stderr.decode()}")
        sys.exit(77)
    unittest.main()
