"""A real cluster beside its model, and the requests and changes that keep the two in step."""

import itertools
import json
import random
import time

from applier import Applier, digest
from cluster import HOSTS, Cluster, NotYet, complaint, eventually
from harness import PATIENCE_S
from jobs import note_change
from model import KEYS, PROBES, Model


class World:
    def __init__(self, folder, seed, level, has_approvers):
        self.cluster = Cluster(folder, level, has_approvers)
        self.model = Model()
        # The runner gives each step a generator of its own.
        self.random = random.Random(seed)
        self.numbers = itertools.count(1)
        self.appliers = {}
        # Both run `apply`. Only the second is ever down for longer than a step.
        self.steady_host, self.flaky_host = self.random.sample(self.plain_hosts(), 2)
        self.flaky_host_left_in_epoch = self.flaky_host_left_in_step = None
        self.backup = None
        self.jobs = {}
        # By host, where its subscriber stands in each source.
        self.positions = {host: {} for host in HOSTS}
        # The topic, key and digest of each value that has been in force or on trial since the last comparison.
        self.offered = set()
        # By topic and key, each value that has been acknowledged with approvals, and the options that gave them.
        self.approved = {}

    def install(self):
        self.cluster.install(self.model.inventory())
        # This takes every order and job, and every key but the last.
        by_filter = {"keys": ["", *KEYS[:-2]], "prefixes": ["key of job", KEYS[-2]]}
        for host, options in ((self.steady_host, {}), (self.flaky_host, by_filter)):
            self.appliers[host] = Applier(self.cluster.nodes[host], **options)
            self.appliers[host].start()

    def close(self):
        for applier in self.appliers.values():
            applier.kill()
        for node in self.cluster.nodes.values():
            node.reap()

    def node_of(self, controller):
        return self.cluster.nodes[controller.host]

    def plain_hosts(self):
        """The hosts that run neither a controller nor `apply`."""
        taken = [each.host for each in self.model.active()]
        return [host for host in HOSTS if host not in taken and host not in self.appliers]

    def running_appliers(self):
        return [applier for applier in self.appliers.values() if applier.process]

    def new_value(self, size=None):
        # Values must be larger to come near a lowered limit.
        sizes = [0, 600_000] if "max_state_value_bytes" in self.model.limits else [0, 0, 5000, 150_000]
        size = self.random.choice(sizes) if size is None else size
        return b"v%d\n" % next(self.numbers) + self.random.randbytes(size)

    def offer(self, topic, key, data):
        self.offered.add((topic, key, digest(data)))

    def abandon(self, topic):
        """Nobody tells a program that a key has been withheld, or has gone with its topic."""
        in_force = topic.in_force() if topic.name in self.model.topics else {}
        for holder in filter(None, [*self.appliers.values(), self.backup]):
            holder.abandoned.update((topic.name, key) for key in KEYS if key not in in_force)

    def discard_backup_of(self, *hosts):
        if self.backup and self.backup.host in hosts:
            self.backup = None

    def request(self, controller, topic, changes, *command, data=b"", may_be_refused_for=()):
        """Repeats a command with one id until it is answered, and returns whether it was acknowledged."""
        options = ["--id", f"id-{next(self.numbers)}", "--json", "--timeout", PATIENCE_S // 2]
        approvals = self.cluster.approvers.options(topic, changes)
        if approvals and "max_state_keys" in self.model.limits:
            may_be_refused_for = [*may_be_refused_for, "one for each key's approvals"]

        def attempt():
            done = self.node_of(controller).try_command(*command, *options, *approvals, input=data)
            if done.returncode == 0:
                return json.loads(done.stdout.splitlines()[0])
            if any(reason in done.stderr.decode() for reason in may_be_refused_for):
                return None
            assert b"refused:" not in done.stderr, complaint(done)
            raise NotYet(complaint(done))

        if not (answer := eventually(attempt)):
            return False
        assert answer["source"] == controller.source, f"source {controller.source} answers {answer}"
        self.acknowledge(controller, answer["seq"], topic, changes)
        for key, value in changes:
            if approvals and value is not None:
                self.approved.setdefault((topic, key), []).append((value, approvals))
        return True

    def acknowledge(self, controller, seq, topic, changes):
        self.model.acknowledge(controller, seq, topic, changes, time.time_ns() // 1_000_000)
        for key, data in changes:
            note_change(self, topic, key, data)
            if data is not None:
                self.offer(topic, key, data)

    def publish(self, controller, topic, key, data, *options, may_be_refused_for=()):
        return self.request(controller, topic, [(key, data)], "publish", "--topic", topic, "--key", key, *options,
                            data=data, may_be_refused_for=may_be_refused_for)

    def probe(self, controller):
        """Returns a new seq of this controller, once every running node has it."""
        self.publish(controller, PROBES, "", b"")

        def require_probe(host):
            if self.cluster.nodes[host].delivered(controller.source) < controller.last_seq:
                raise NotYet(f"{host} lacks {controller.source}:{controller.last_seq}")

        for host in self.cluster.up():
            eventually(require_probe, host)
        return controller.last_seq

    def push(self, but_not_on=None):
        self.cluster.push(self.random.choice([each for each in self.model.active() if each is not but_not_on]).host)

    def change_manifest(self, *options, but_not_on=None):
        """Signs and pushes the model's inventory."""
        done = self.cluster.try_to_sign(self.model.inventory(), *options)
        assert done.returncode == 0, complaint(done)
        self.push(but_not_on)
