"""Debian's Prometheus, with the shipped alerts, for one test."""

import json
import re
import shutil
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

from harness import wait_until

ROOT = Path(__file__).resolve().parents[2]
RULES = ROOT / "packaging/prometheus/alerts.yml"


def start_prometheus(test, exporters):
    """It scrapes these `metrics --listen` processes every second, by the guide's config with a job name of the site's
    own. Returns a function that answers a query."""
    config, log = test.dir / "prometheus.yml", test.dir / "prometheus.log"
    targets = [f"127.0.0.1:{int(exporter.stdout.readline().split()[-1])}" for exporter in exporters]
    (guides,) = re.findall(r"```yaml\n(.*?)```", (ROOT / "docs/guide/monitoring.md").read_text(), re.DOTALL)
    own = re.sub(r"job_name: \w+", "job_name: halvard", guides)
    own = re.sub(r"targets: \[.*?\]", f"targets: {json.dumps(targets)}", own)
    config.write_text("global: {scrape_interval: 1s, evaluation_interval: 1s}\n" + own)
    shutil.copy(RULES, test.dir)
    command = ["prometheus", f"--config.file={config}", "--web.listen-address=127.0.0.1:0",
               f"--storage.tsdb.path={test.dir / 'tsdb'}"]
    server = test.enterContext(subprocess.Popen(command, stderr=test.enterContext(log.open("w"))))
    test.addCleanup(server.kill)
    wait_until(lambda: "ready to receive" in log.read_text(), "Prometheus is ready")
    address = wait_until(lambda: re.search(r'"Listening on" address=(\S+)', log.read_text()), "Prometheus listens")[1]
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def query(expression):
        with direct.open(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}") as reply:
            return json.load(reply)["data"]["result"]

    return query
