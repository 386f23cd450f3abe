"""status, torus, check and the metrics, on clusters with known faults."""

import http.client
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path

from faults import FaultTest, send_signal, start, start_rogue, stop, stream
from harness import BIN, PATIENCE_S, ClusterTest, Node, message_line, wait_until
from prometheus_server import RULES, start_prometheus
from scripted_client import toruscast

OK, WARNING, CRITICAL, UNKNOWN = range(4)
NOTHING_WRONG = {"lagging": [], "stuck": [], "silent": [], "dead": [], "lying": [], "suspects": [],
                 "beyond_budget": False, "alarms": [], "lacking_state": [], "other_manifest": [], "other_release": [],
                 "stalled_streams": [], "cables_down": [], "corrupting_cables": [],
                 "failing_apply": [], "halted_apply": [],
                 "highest_level": 4}


def wait_for_view(test, controller, faulty, meanwhile=lambda: None, **wanted):
    """Until it shows just this. At no time may it blame only nodes that are not `faulty`."""
    view = {}

    def look():
        meanwhile()
        view.update(json.loads(controller.command("torus", "--json", "--timeout", "500ms")))
        for group in [[liar] for liar in view["lying"]] + [s["one_of"] for s in view["suspects"]]:
            test.assertTrue(set(group) & set(faulty), view)
        return view == {"nodes": view["nodes"]} | NOTHING_WRONG | wanted

    try:
        wait_until(look, f"the view is {wanted}")
    except AssertionError as error:
        raise AssertionError(f"{error}; the last was {view}") from None


def wait_for_check(node, code, pattern, *arguments):
    lines = []

    def look():
        done = node.try_command("check", *arguments)
        lines[:] = done.stdout.decode().splitlines()
        return done.returncode == code and len(lines) == 1 and re.search(pattern, lines[0])

    try:
        wait_until(look, f"check exits {code} with {pattern}")
    except AssertionError as error:
        raise AssertionError(f"{error}; the last was {lines}") from None


class Seeing(FaultTest):
    def test_a_stall_is_foretold_and_then_shown_everywhere(self):
        controller, victim, gone = self.nodes[0], self.nodes[13], self.at(12, 14, 16)
        self.publish(1, source=26)
        wait_for_view(self, controller, [])
        wait_for_check(victim, OK, "^TORUSCAST OK: ready")
        wait_for_check(controller, OK, "all 27 nodes are well", "--torus")
        wait_for_check(controller, OK, "no other node would stall", "--without", "12,14")
        wait_for_check(controller, WARNING, "controller 26 is among them", "--without", "26")
        wait_for_check(controller, WARNING, "might not recover", "--without", "1,3")
        wait_for_check(controller, CRITICAL, r", \[13\] would stall$", "--without", "12,14,16")
        wait_for_check(controller, UNKNOWN, "not in this cluster", "--without", "27")
        wait_for_check(victim, UNKNOWN, "not a controller", "--without", "12")
        self.assertEqual(victim.try_command("check", "--nonsense").returncode, UNKNOWN)

        stop(gone[:2])
        wait_for_check(gone[0], CRITICAL, "toruscastd is running")
        wait_for_check(victim, WARNING, r"link \+x to 14 is down", "--links")
        wait_for_check(victim, OK, r"ready, though link \+x to 14 is down: .*; link -x to 12 is down")
        wait_for_check(controller, CRITICAL, r"\[13\] would stall; already dead: \[12,14\]$",
                       "--without", "16", "--timeout", "500ms")
        stop(gone[2:])
        wait_for_view(self, controller, [], dead=[12, 14, 16], lagging=[13])
        self.publish(1)
        wait_for_view(self, controller, [], dead=[12, 14, 16], stuck=[13])
        wait_for_check(victim, CRITICAL, "source 0 has been stuck .* 3 agree; it takes 4")
        wait_for_check(controller, CRITICAL, r"stuck: \[13\]", "--torus", "--timeout", "500ms")
        status = victim.command("status").decode()
        for line in ("with -1 left here: this node may stall", r"\n0 .* STUCK for \d+ s",
                     r"by \+x said nothing; the link is down"):
            self.assertRegex(status, line)
        status = self.nodes[1].command("status").decode()
        self.assertRegex(status, r"\n0 .* idle for \d+ s\n26 .* idle for \d+ s")

        start(gone)
        wait_for_view(self, controller, [])
        wait_for_check(victim, OK, "ready")

    def test_two_liars_are_named_and_frame_nobody(self):
        stop(self.at(13, 14))
        for liar in self.at(13, 14):
            start_rogue(liar, {"kind": "lie"})

        def traffic():
            self.publish(20)
            self.publish(20, source=26)

        wait_for_view(self, self.nodes[0], [13, 14], traffic, lying=[13, 14])
        honest = self.others(self.at(13, 14))

        # Their bad frames may have named them before any forgery was judged.
        def find_witness():
            traffic()
            return next((node for node in honest
                         if any(source["outvoted_lately"] for source in node.status()["sources"])), None)

        witness = wait_until(find_witness, "a forgery is outvoted")
        wait_for_check(witness, WARNING, "forged copies")
        self.assertLess(witness.status()["budget_left_after_lies"], 2)
        self.assertIn(b"forgeries from somewhere upstream", witness.command("status"))

        # A forgery that comes after the decision is not judged, so source 26 alone may have shown them.
        def source_0_shows_them():
            traffic()
            return any(stream(node.status())["outvoted_lately"] for node in honest)

        wait_until(source_0_shows_them, "a forgery of source 0 is outvoted")

    def test_a_paused_and_a_mute_node_are_silent_not_dead(self):
        stop(self.at(5))
        start_rogue(self.nodes[5], {"kind": "mute"})
        wait_for_view(self, self.nodes[0], [], silent=[5])
        send_signal(self.at(22), signal.SIGSTOP)
        self.addCleanup(send_signal, self.at(22), signal.SIGCONT)
        view = json.loads(self.nodes[0].command("torus", "--json", "--timeout", "500ms"))
        self.assertIn(22, view["silent"] + view["dead"])  # its links are dropped in the end


class FiveLinks(ClusterTest):
    SHAPE = "3x3x2"
    CONTROLLERS = (0,)

    def test_a_controller_needs_every_neighbour_to_restart(self):
        wait_for_check(self.nodes[0], WARNING, "might not recover from a restart", "--without", "1")


class InjectedByTheLab(unittest.TestCase):
    SCENARIO = """
        shape = "4x3x3"
        controllers = [0, 18]
        expect = "safe-only"
        traffic = { per_s = 60, mean_kb = 3, duration_s = 150 }
        fault = [{ kind = "lie", at_s = 0.1, nodes = [17] },
                 { kind = "kill", at_s = 0.1, nodes = [35] },
                 { kind = "cut", at_s = 0.1, links = [[6, 7]] }]
    """

    def test_the_view_finds_a_liar_a_dead_node_and_a_cut_cable(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="toruscast-")))
        (folder / "scenario.toml").write_text(self.SCENARIO)
        command = [BIN / "toruscast-lab", "run", folder / "scenario.toml", "--dir", folder / "c"]
        lab = self.enterContext(subprocess.Popen(command, stdout=subprocess.DEVNULL,
                                                 stderr=subprocess.DEVNULL))
        self.addCleanup(lab.send_signal, signal.SIGINT)
        controller = Node(folder / "c/nodes/0")
        wait_until(lambda: controller.try_command("status").returncode == 0, "the lab is up")
        wait_for_view(self, controller, [17], lying=[17], dead=[35], cables_down=[[6, 7]])

        picture = ("z=0         z=1         z=2\n"
                   "C . . .     . . . .     . . . .\n"
                   ". . .-.     . L . .     . . . .\n"
                   ". . . .     . . . .     . . . X\n")
        words = "lying: [17]\ndead: [35]\ncable down: 6 to 7\n"
        wait_until(lambda: picture in (drawn := controller.command("torus", "--timeout", 1).decode())
                   and drawn.endswith(words), "it is drawn")


class FallingBehind(ClusterTest):
    CONTROLLERS = (0,)

    def test_check_status_and_the_metrics_tell_the_time_that_is_left(self):
        controller, slow = self.nodes[0], self.nodes[8]
        self.assertIsNone(slow.status()["retention_left_ms"])
        self.assertIn(b"\ntoruscast_retention_left_seconds +Inf\n", slow.command("metrics"))
        stop([slow])
        control = self.dir / "faulty-disk"
        control.write_bytes(b"q-")
        slow.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so", "FAULTY_DISK": control})
        slow.wait_ready()

        def set_disk(mode):
            with open(control, "r+b") as file:
                file.write(mode)

        def tells(command, pattern):
            """The disk takes at most 1.5 MB a second, and this offers more."""
            controller.publish_lines(message_line(os.urandom(60_000)) for _ in range(10))
            return re.search(pattern, slow.try_command(command).stdout.decode())

        set_disk(b"c")
        warning = r"this node is falling behind, and retention will pass it in about \d+ (min|h)"
        for command, pattern in (("check", f"WARNING: {warning}"), ("status", warning),
                                 ("metrics", r"\ntoruscast_retention_left_seconds \d")):
            wait_until(lambda: tells(command, pattern), f"{command} tells the time that is left")
        set_disk(b"q")
        wait_for_check(slow, OK, "ready")
        self.assertIsNone(slow.status()["retention_left_ms"])


class Metrics(ClusterTest):
    def test_pass_promtool_and_have_every_name_that_the_alerts_use(self):
        stop([self.nodes[8]])  # so that there is a node to name
        metrics = self.nodes[0].command("metrics", "--per-source")
        subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)
        plain = self.nodes[0].command("metrics").decode()
        self.assertNotIn("source=", plain)
        for name in ("round_trip", "queueing"):
            self.assertRegex(plain, rf"\ntoruscast_{name}_seconds \d")
        for name in re.findall(r"toruscast_\w+", RULES.read_text()):
            self.assertRegex(plain, rf"\n{name}[ {{]")

    def test_a_bare_port_is_served_over_both_ipv4_and_ipv6(self):
        if "0" * 31 + "1" not in Path("/proc/net/if_inet6").read_text():
            self.skipTest("this host has no IPv6 loopback")
        exporter = self.spawn("metrics", "--socket", self.nodes[8].socket, "--listen", "0", stdout=subprocess.PIPE)
        port = int(exporter.stdout.readline().split()[-1])
        for host in "127.0.0.1", "::1":
            scraper = http.client.HTTPConnection(host, port, timeout=PATIENCE_S)
            self.addCleanup(scraper.close)
            scraper.request("GET", "/metrics")
            self.assertIn(b"\ntoruscast_up 1", scraper.getresponse().read())

    def test_the_counts_of_commands_do_not_fall_when_a_program_leaves_or_is_forgotten(self):
        node = self.nodes[0]

        def counts():
            return re.findall(r'apply_(succeeded|failed)_total{topic="launch"} (\d+)', node.command("metrics").decode())

        with toruscast.Subscriber(node.socket) as subscriber:
            node.publish_lines([message_line(b"")] * 3)
            orders = [subscriber.next() for _ in range(3)]
        staying, leaving = (toruscast.Reporter(name, "launch", node.socket) for name in ("staying", "leaving"))
        self.addCleanup(staying.close)
        for reporter in staying, leaving:
            for order, exit_code in zip(orders, (0, 0, 1)):
                reporter.finished(order, exit_code)
        both = [("succeeded", "4"), ("failed", "2")]
        wait_until(lambda: counts() == both, "every command is counted")
        leaving.close()
        wait_until(lambda: len(node.status()["appliers"]) == 1, "one has left")
        self.assertEqual(counts(), both)
        toruscast.forget_applier("leaving", node.socket)
        self.assertEqual(counts(), both)

    def test_no_crowd_of_idle_connections_keeps_a_scrape_out(self):
        exporter = self.spawn("metrics", "--socket", self.nodes[8].socket, "--listen", "127.0.0.1:0",
                              stdout=subprocess.PIPE)
        address = "127.0.0.1", int(exporter.stdout.readline().split()[-1])
        for first_bytes in [b"", b"GET /metr"] * 300:
            self.enterContext(socket.create_connection(address, PATIENCE_S)).sendall(first_bytes)
        for path, status, text in [("/metrics", 200, b"\ntoruscast_up 1"), ("/other", 404, b"/metrics")]:
            scraper = http.client.HTTPConnection(*address, timeout=PATIENCE_S)
            self.addCleanup(scraper.close)
            scraper.request("GET", path)
            response = scraper.getresponse()
            self.assertEqual(response.status, status)
            self.assertIn(text, response.read())

    def test_prometheus_scrapes_them_and_fires_an_alert(self):
        exporter = self.spawn("metrics", "--socket", self.nodes[8].socket, "--per-source",
                              "--listen", "127.0.0.1:0", stdout=subprocess.PIPE,
                              stderr=subprocess.DEVNULL)
        query = start_prometheus(self, [exporter])
        self.nodes[0].publish(b"go")
        wait_until(lambda: query('toruscast_source_delivered_seq{source="0"} == 1'), "it is scraped")
        self.assertEqual(query('ALERTS{alertstate="firing"}'), [])

        stop([self.nodes[5], self.nodes[7]])
        self.nodes[0].publish(b"stuck", "--wait", "early")
        wait_until(lambda: query('ALERTS{alertname="ToruscastStuck",alertstate="firing"}'), "it fires")
        stop([self.nodes[8]])
        wait_until(lambda: query("toruscast_up == 0"), "it is seen to be down")
        exporter.terminate()
        self.assertEqual(exporter.wait(), 0)
        wait_until(lambda: query('toruscast:symptom{trouble="down"} and on (instance) max_over_time(up[5s]) == 0'),
                   "a host that is off counts as down")


if __name__ == "__main__":
    unittest.main()
