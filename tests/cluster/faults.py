"""What the fault tests share: a record of what was published, and ways to break a node."""

import hashlib
import json
import os
import shutil
import signal
import tomllib

from harness import BIN, ClusterTest, is_running, message_line, signal_all, succeed, wait_until
from manifests import refound, to_toml


def read_config(node):
    return tomllib.loads(node.config.read_text())


def write_config(node, config):
    node.config.write_text(to_toml(config))


def configure(node, /, **settings):
    write_config(node, read_config(node) | settings)


def stop(nodes, how=signal.SIGKILL):
    """All at one moment: none sees another go."""
    pids = [node.pid() for node in nodes]
    signal_all(pids, signal.SIGSTOP)
    signal_all(pids, how)
    if how != signal.SIGKILL:
        signal_all(pids, signal.SIGCONT)
    wait_until(lambda: not any(map(is_running, pids)), "the daemons have gone")


def start(nodes):
    for node in nodes:
        node.start()


def send_signal(nodes, number):
    signal_all([node.pid() for node in nodes], number)


def wipe(node):
    shutil.rmtree(node.data)


def begin_again(test, *edits, **settings):
    """Makes the test's cluster a new one, with these edits to its first manifest and these settings on each node."""
    stop(test.nodes)
    refound(test, *edits)
    for node in test.nodes:
        wipe(node)
        configure(node, **settings)
        succeed("toruscast", "first-boot", "--config", node.config)
    start(test.nodes)
    for node in test.nodes:
        node.wait_ready()


def copy_folder(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


def flip_a_bit_in(node, needle):
    """In the last copy, since a controller's neighbour also holds the one that it staged."""
    for file in sorted(node.data.glob("segment*"), reverse=True):
        if (place := file.read_bytes().rfind(needle)) >= 0:
            with open(file, "r+b") as segment:
                segment.seek(place)
                segment.write(bytes([needle[0] ^ 1]))
            return
    raise AssertionError("the log does not hold that message")


def start_rogue(node, *acts):
    plan = node.folder / "plan.json"
    plan.write_text(json.dumps({"acts": acts}))
    node.start([BIN / "toruscast-lab", "rogue", "--plan", plan])


def reform(node):
    """The rogue turns honest, with no restart."""
    (node.folder / "plan.json").write_text('{"acts": []}')
    node.send_signal(signal.SIGUSR1)


def stream(status, source=0):
    return next(each for each in status["sources"] if each["source"] == source)


def wait_status(node, condition, what):
    """The first status that meets the condition."""
    seen = []

    def look():
        seen[:] = [node.status()]
        return condition(seen[0])

    try:
        wait_until(look, what)
    except AssertionError as error:
        raise AssertionError(f"{error}; the last status was {seen}") from None
    return seen[0]


def links_up(status):
    return sum(link["up"] for link in status["links"])


class FaultTest(ClusterTest):
    """Six links a node, so a majority of four and a budget of two."""

    SHAPE = "3x3x3"
    CONTROLLERS = (0, 26)

    def setUp(self):
        super().setUp()
        self.sent = {source: [] for source in self.CONTROLLERS}
        self.jumps = []  # Each has a source, the number of its earlier messages, and the seqs that it has left out.

    def seq_of(self, source, number):
        return number + sum(seqs for jumped, earlier, seqs in self.jumps if jumped == source and earlier < number)

    def publish_after_a_forced_start(self, count, source=0, early=False):
        """The first must follow a jump, and the others go on from it."""
        payload, earlier = os.urandom(500), len(self.sent[source])
        answer = self.nodes[source].publish(payload, *(["--wait", "early"] if early else []))
        seqs = answer["seq"] - self.seq_of(source, earlier + 1)
        self.assertIn(seqs, range(1 << 40, 1 << 44, 1 << 32))
        self.jumps.append((source, earlier, seqs))
        self.sent[source].append(payload)
        if count > 1:
            self.publish(count - 1, source, early=early)

    def at(self, *ids):
        return [self.nodes[node] for node in ids]

    def neighbours(self, node):
        return self.at(*(link["neighbour"] for link in node.status()["links"]))

    def others(self, nodes):
        return [node for node in self.nodes if node not in nodes]

    def publish(self, count, source=0, size=500, early=False):
        """Each must get the next seq, whatever has happened to its controller."""
        payloads = [os.urandom(size) for _ in range(count)]
        answers = self.nodes[source].publish_lines(map(message_line, payloads), *(["--wait", "early"] if early else []))
        for answer, payload in zip(answers, payloads, strict=True):
            self.sent[source].append(payload)
            self.assertEqual(answer, {"source": source, "seq": self.seq_of(source, len(self.sent[source]))})

    def assert_refuses_to_publish(self, controller):
        done = controller.try_command("publish", "--jsonl", input=message_line(b"too early"))
        self.assertEqual(json.loads(done.stdout).get("outcome"), "refused", done)

    def assert_delivered(self, nodes=None):
        """Their logs come to hold what was published, in order, once, and nothing else."""
        wanted = [(source, self.seq_of(source, number), hashlib.sha256(payload).hexdigest())
                  for source, payloads in sorted(self.sent.items())
                  for number, payload in enumerate(payloads, 1)]
        for node in nodes or self.nodes:
            wait_status(node, self.has_everything, f"{node.folder} has everything")
            logged = [(line["source"], line["seq"], line["sha256"]) for line in node.dump()]
            self.assertEqual(sorted(logged, key=lambda line: line[0]), wanted, node.folder)

    def has_everything(self, status):
        return not status["log"]["has_holes"] and all(
            each["delivered"] >= self.seq_of(each["source"], len(self.sent[each["source"]]))
            for each in status["sources"])

    def assert_catching_up_until_caught_up(self, nodes):
        waiting = list(nodes)

        def is_ready(node):
            status = node.status()
            self.assertIn(status["state"], ("catching-up", "ready"), status)
            self.assertTrue(status["state"] != "ready" or self.has_everything(status), status)
            return status["state"] == "ready"

        def all_are_ready():
            waiting[:] = [node for node in waiting if not is_ready(node)]
            return not waiting

        wait_until(all_are_ready, "they have caught up")
