"""Saves what a release stores, for test_samples.py. Run it with that release's programs:

    TORUSCAST_BIN=RELEASE/build/bin python3 make_sample.py samples/NAME.tar.xz [OPTIONS]

The sample is a site of nine hosts after a power cut. One controller has been revoked, and its standby has taken its
state over. Retention has trimmed the first messages, so some state values and publish ids are no longer in any log.
Both cursors of `apply` have work waiting. The site's keys are used nowhere else.
"""

import argparse
import json
import struct
import subprocess
import tarfile
import tempfile
import threading
from pathlib import Path

from faults import start, stop, wipe
from harness import BIN, succeed, wait_until
from manifests import controller_setting, edit_inventory, manifest_version, push, setting
from sample_site import FIRST_OWNER, INVENTORY, STANDBY, Site, line_of, payload


class Story(Site):
    def __init__(self, folder):
        super().__init__(folder)
        self.sent, self.state = [], {}

    def send(self, source, topic, key, kind):
        message = {"topic": topic, "key": key, "kind": kind, "id": f"id-{len(self.sent)}"}
        message |= {"source": source, "seq": self.publish(source, message)["seq"]}
        self.sent.append(message)
        for node in self.nodes:
            node.wait_delivered(source, message["seq"])
        return message

    def put(self, source, key, kind):
        self.state[key] = self.send(source, "routes", key, kind)
        return self.state[key]["seq"]

    def delete(self, key):
        self.nodes[STANDBY].command("delete", "routes", key, "--wait", "all")
        del self.state[key]

    def order(self, *kinds):
        for kind in kinds:
            self.send(STANDBY, "launch", f"job-{len(self.sent)}", kind)

    def change(self, nodes, *options):
        file = self.folder / "change"
        succeed("toruscast", "config", "sign", self.inventory, "--out", file, *options)
        push(self.nodes[STANDBY], file)
        file.unlink()
        version = manifest_version(self.nodes[STANDBY])
        wait_until(lambda: all(manifest_version(node) == version for node in nodes), "all have the change")

    def boot(self, level):
        self.inventory.write_text((f"level = {level}\n" if level else "") + INVENTORY)
        succeed("toruscast", "init", self.inventory)
        for node in self.nodes:
            succeed("toruscast", "first-boot", "--config", node.config)
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()

    def revoke(self, good_seq):
        revoked, *rest = self.nodes
        revoked.stop()
        wipe(revoked)
        public_keys = b""
        for use in ("node", "signing"):
            (revoked.folder / f"{use}.key").unlink()
            public_keys += succeed("toruscast", "key", "make", use, revoked.folder / f"{use}.key")
        (self.folder / "keys/cn0.toml").write_bytes(public_keys)
        self.change(rest, "--revoke", "cn0", "--successor", "--good-state-until", good_seq)
        revoked.start()
        revoked.wait_ready()

    def approve(self, key, message):
        """The approval is dated ten years back, so that it is not in the future on a machine whose clock is wrong."""
        value, approval, offset = (self.folder / f"{message['id']}.{end}" for end in ("value", "approval", "offset"))
        value.write_bytes(payload(message))
        offset.write_bytes(struct.pack("q", -10 * 365 * 86400))
        subprocess.run([BIN / "toruscast", "approve", "policy", key, value, "--cluster", "sample", "--key",
                        self.folder / "approver", "--out", approval], check=True,
                       env={"LD_PRELOAD": BIN / "libjumping_clock.so", "CLOCK_OFFSET": offset})
        return self.approved(key, message)

    def use_approvals(self):
        """Leaves an approval that has been replaced, one that is in force, and one that has yet to be used."""
        approver = succeed("toruscast", "key", "make", "approver", self.folder / "approver").decode().strip()
        edit_inventory(self.folder, setting(approval=[{"topic": "policy", "approvers": [approver], "needed": 1}]),
                       controller_setting(f"cn{STANDBY}", topics=["launch", "policy"], state_topics=["policy"]))
        self.change(self.nodes)
        approved = {name: {"id": name, "kind": "text"} for name in ("replaced", "in-force", "unused")}
        for name, message in approved.items():
            publish = self.approve("rules", message)
            if name != "unused":
                self.nodes[STANDBY].command(*publish, "--wait", "all")
        return approved

    def cut_the_power_in_traffic(self):
        """Returns the messages that were sent and not answered."""
        messages = [{"topic": "routes" if number % 4 == 0 else "launch", "key": f"busy-{number % 12}", "kind": "text",
                     "id": f"busy-{number}", "source": STANDBY} for number in range(200)]
        command = [BIN / "toruscast", "publish", "--jsonl", "--socket", self.nodes[STANDBY].socket]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as publisher:
            def feed():
                for message in messages:
                    publisher.stdin.write(line_of(message))
                    if has_answers.wait(0.0005) and message["id"].endswith("9"):
                        return stop(self.nodes)
                raise AssertionError("the traffic has ended before the power cut")

            has_answers = threading.Event()
            feeder = threading.Thread(target=feed)
            feeder.start()
            answers = [json.loads(publisher.stdout.readline()) for _ in range(40)]
            has_answers.set()
            feeder.join()
            publisher.stdin.close()
            answers += map(json.loads, publisher.stdout)
        for message, answer in zip(messages, answers):
            if "seq" in answer:
                self.sent.append(message | {"seq": answer["seq"]})
                if message["topic"] == "routes":
                    self.state[message["key"]] = self.sent[-1]
        return messages[sum("seq" in answer for answer in answers):]

    def play(self, level, rise_to, has_approvals, is_busy):
        self.boot(level)
        for key, kind in [("table", "text"), ("två", "noise"), ("void", "empty"), ("big", "large"),
                          ("replaced", "text"), ("deleted", "text"), ("deleted-late", "text")]:
            good_seq = self.put(FIRST_OWNER, key, kind)
        self.order("text", "large")
        self.apply("launch", 2, "--from-start")
        if rise_to:
            edit_inventory(self.folder, setting(level=rise_to))
            self.change(self.nodes)

        approved = self.use_approvals() if has_approvals else {}
        self.send(FIRST_OWNER, "routes", "forged", "text")
        self.revoke(good_seq)
        self.nodes[STANDBY].command("take-over", "routes")
        self.delete("deleted")
        self.apply("routes", len(self.state), "--deletions")
        for _ in range(16):
            self.order("noise", "noise", "noise", "noise", "text", "empty")
            self.apply("launch", 6)

        applied = len(self.sent)
        self.put(STANDBY, "replaced", "noise")
        self.delete("deleted-late")
        self.order("text", "large", "noise")
        for node in self.nodes:
            node.wait_ready()
        unanswered = self.cut_the_power_in_traffic() if is_busy else []
        stop(self.nodes)
        logs = [node.dump() for node in self.nodes]
        assert all(min(row["seq"] for row in log if row["source"] == STANDBY) > 20 for log in logs), "nothing trimmed"
        return {"sent": self.sent, "state": self.state, "applied": applied, "logs": logs, "approved": approved,
                "unanswered": unanswered}


def without_owner(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if member.name.endswith((".log", "/pid")) and "/data/" not in member.name else member


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("sample")
    parser.add_argument("--level", type=int, help="the level of the first manifest; by default the release's highest")
    parser.add_argument("--rise-to", type=int, help="a level to which the cluster rises after its first messages")
    parser.add_argument("--approvals", action="store_true", help="add a topic that needs approvals")
    parser.add_argument("--busy", action="store_true", help="cut the power while messages are under way")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        story = Story(Path(folder))
        try:
            record = story.play(options.level, options.rise_to, options.approvals, options.busy)
            Path(folder, "record.json").write_text(json.dumps(record))
        finally:
            for node in story.nodes:
                node.reap()
        with tarfile.open(options.sample, "w:xz", preset=9) as archive:
            archive.add(folder, "site", filter=without_owner)


if __name__ == "__main__":
    main()
