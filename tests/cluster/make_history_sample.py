"""Saves a site with a past, for test_upgrade.py. Run it with the programs of log format 14's release:

    TORUSCAST_BIN=RELEASE/build/bin python3 make_history_sample.py samples/NAME.tar.xz

The site has been through each procedure of that release which leaves a mark in its configs. The logs
keep everything, so a node with an empty disk needs all those marks. Its keys are used nowhere else.
"""

import json
import signal
import sys
import tarfile
import tempfile
from pathlib import Path

from faults import start, stop
from harness import succeed, wait_until
from make_sample import hosts_of, line_of, without_owner

INVENTORY = """cluster = "history"
shape = "3x3"
hosts = "cn[0-8]"
addresses = "127.63.1.[1-9]"
data_dir = "data"
socket = "client.sock"
pid_file = "pid"

[log]
segment_bytes = 65536
retain_bytes = 0

[[controller]]
host = "cn0"
topics = ["launch", "routes", "flags", "quota"]
state_topics = ["routes", "flags", "quota"]

[[controller]]
host = "cn4"
topics = ["launch", "policy"]
state_topics = ["policy"]
"""
SHORT_LIVED = '[[controller]]\nhost = "cn8"\ntopics = ["launch"]\n'


class Story:
    def __init__(self, site):
        self.inventory, self.nodes, self.sent = site / "inventory.toml", hosts_of(site), []

    def edit(self, old, new):
        assert old in self.inventory.read_text()
        self.inventory.write_text(self.inventory.read_text().replace(old, new))

    def start(self):
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()

    def restart_after(self, *command):
        stop(self.nodes, signal.SIGTERM)
        succeed("toruscast", *command)
        self.start()
        for source in (0, 4):
            self.send(source, "launch", "job")

    def send(self, source, topic, key):
        message = {"topic": topic, "key": key, "kind": "text", "id": f"id-{len(self.sent)}"}
        self.sent.append(message | self.nodes[source].publish_lines([line_of(message)])[0])
        for node in self.nodes:
            node.wait_delivered(source, self.sent[-1]["seq"])

    def last_entry(self, source):
        def agreed():
            said = {node.command("last-entry", "--source", source).decode().strip() for node in self.nodes}
            return len(said) == 1 and said.pop()
        return wait_until(agreed, "all have the same")

    def replace_keys(self):
        for step in ("add", "switch"):
            self.restart_after("key", step, self.inventory, "cn0", "--signing")
        last_seq = self.nodes[0].delivered(0)
        self.restart_after("key", "revoke", self.inventory, "cn0", "--signing", "--last-seq", last_seq)
        for step in ("add", "switch", "revoke", "finish"):
            self.restart_after("key", step, self.inventory, "cn0")

    def retire_and_forget(self):
        self.edit('topics = ["launch", "routes", "flags", "quota"]\nstate_topics = ["routes", "flags", "quota"]',
                  'topics = ["launch", "routes", "flags"]\nstate_topics = ["routes"]\ndrop_state_topics = ["flags"]\n'
                  'retired_topics = [{ topic = "quota" }]')
        self.restart_after("init", self.inventory)
        self.edit('"quota" }', f'"quota", last_seq = {self.nodes[0].delivered(0)} }}')
        self.edit(SHORT_LIVED, "")
        self.restart_after("init", self.inventory, "--forget")

    def renumber(self):
        for source in (0, 4):
            receipt = self.nodes[source].command("end-epoch").decode().splitlines()[-1]
            self.edit(f'host = "cn{source}"', f'host = "cn{source}"\nsource = {source}\n{receipt}')
        self.edit('hosts = "cn[0-8]"', 'hosts = "cn[1-8,0]"\nepoch = 2')
        self.restart_after("init", self.inventory)

    def play(self):
        self.inventory.write_text(INVENTORY + SHORT_LIVED)
        succeed("toruscast", "init", self.inventory)
        for node in self.nodes:
            succeed("toruscast", "first-boot", "--config", node.config)
        self.start()
        for source, topic in [(0, "routes"), (0, "flags"), (0, "quota"), (4, "policy")]:
            self.send(source, topic, "early")
        self.replace_keys()
        self.retire_and_forget()
        self.restart_after("key", "fence", self.inventory, "cn4", self.last_entry(4))
        self.send(4, "policy", "late")
        self.renumber()
        self.send(0, "routes", "late")
        # Three replacements are left unfinished: two before their switch, and one after it.
        self.restart_after("key", "add", self.inventory, "cn4", "--signing")
        for step, host in [("add", "cn2"), ("add", "cn3"), ("switch", "cn3")]:
            self.restart_after("key", step, self.inventory, host)
        stop(self.nodes, signal.SIGTERM)
        return {"sent": self.sent, "logs": [node.dump() for node in self.nodes]}


def main(sample):
    with tempfile.TemporaryDirectory() as folder:
        story = Story(Path(folder))
        try:
            Path(folder, "record.json").write_text(json.dumps(story.play()))
        finally:
            for node in story.nodes:
                node.reap()
        with tarfile.open(sample, "w:xz") as archive:
            archive.add(folder, "site", filter=without_owner)


if __name__ == "__main__":
    main(sys.argv[1])
