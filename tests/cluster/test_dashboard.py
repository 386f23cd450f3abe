"""The metrics of the whole torus, and the Grafana dashboard's queries, on a cluster that Prometheus scrapes."""

import json
import re
import signal
import subprocess
import time
import unittest

from faults import FaultTest, start_rogue, stop
from harness import wait_until
from prometheus_server import RULES, start_prometheus

DASHBOARD = json.loads((RULES.parents[1] / "grafana/toruscast.json").read_text())


class Torus(FaultTest):
    def test_only_the_liar_alerts_and_every_panel_has_data(self):
        stop(self.at(13))
        start_rogue(self.nodes[13], {"kind": "lie"})
        self.spawn("apply", "--socket", self.nodes[5].socket, "--topic", "launch", "--cursor", self.dir / "cursor",
                   "--", "true", stderr=subprocess.DEVNULL)
        query = start_prometheus(self, [
            self.spawn("metrics", "--socket", node.socket, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
            for node in self.nodes])

        def is_named():
            self.publish(20)
            self.publish(20, source=26)
            witnesses = query("sum without (port) (increase(toruscast_link_bad_copies_total[5m])) > 0")
            return len(witnesses) > 1 and query('ALERTS{alertname="ToruscastLiar"}')

        wait_until(is_named, "several nodes have outvoted the liar, and it is named")
        wait_until(lambda: not query('ALERTS{alertname="ToruscastBadCopies"}'), "no other forger is looked for")
        firing = [each["metric"] for each in query('ALERTS{alertstate="firing"}')]
        self.assertEqual([(each["alertname"], each.get("node")) for each in firing], [("ToruscastLiar", "13")])

        shown = {}
        for panel in DASHBOARD["panels"]:
            for target in panel["targets"]:
                expression = target["expr"].replace("$job", "halvard").replace("$__rate_interval", "1m")
                shown[panel["title"]] = wait_until(lambda: query(expression), f"{expression} has data")
        self.assertIn({"nodes": "13"}, [each["metric"] for each in shown["Who forges"]])
        self.assertEqual(shown["Liars"][0]["value"][1], "1")
        latency = {each["metric"]["share"]: float(each["value"][1]) for each in shown["Latency of delivery"]}
        self.assertTrue(0 < latency["0.5"] <= latency["0.9"] <= latency["0.99"] <= latency["1"], latency)

    def test_the_latency_is_that_of_a_node_that_was_paused(self):
        def scrape():
            text = self.nodes[0].command("metrics").decode()
            found = re.search(r'delivery_seconds{share="1".*} (\S+)\n(?s:.*)slowest_node{.*} 22\n', text)
            return found and float(found[1])

        self.nodes[22].send_signal(signal.SIGSTOP)
        self.addCleanup(self.nodes[22].send_signal, signal.SIGCONT)
        before = time.time()
        self.nodes[0].publish(b"")
        acknowledged = time.time()
        for node in self.others(self.at(22)):
            node.wait_delivered(0, 1)
        resumed = time.time()
        self.nodes[22].send_signal(signal.SIGCONT)
        self.nodes[22].wait_delivered(0, 1)
        delivered = time.time()
        latency = wait_until(scrape, "the paused node is the slowest")
        self.assertTrue(resumed - acknowledged < latency < delivered - before, latency)


if __name__ == "__main__":
    unittest.main()
