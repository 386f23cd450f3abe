"""Episodes about old history, for logs that are trimmed. They are written as those in faults.py are."""

import time

import publisher
import queries
from cluster import in_parallel, wait_until
from faults import has_trimmed
from faults_controllers import ControllerFaults
from node import is_behind_retention


class HistoryFaults(ControllerFaults):
    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        # This node trims nothing, so its log shows exactly what it has skipped or lost.
        self.archive = cluster.nodes[rng.choice([n for n in self.relays if all(
            n not in cluster.neighbours(controller) for controller in cluster.controllers)])]
        self._has_rotted = False
        self._retention = f"retain_bytes = {self.archive.config['log']['retain_bytes']}\n"
        self.archive.edit_config(self._retention, "retain_bytes = 0\n")

    def deck(self):
        deck = [(self.long_outage, *details) for details in (("kill", 0), ("wipe", 0), ("wipe", 2))]
        deck += [(self.gap, second) for second in ("forgetful", "lie", "stall")]
        deck += [(self.old_rot,), (self.old_rot,), (self.vanish, "controller")]
        deck += [(self.orphan, cut) for cut in (0, 1, 2, 2, 2, 3)]
        self.rng.shuffle(deck)
        return deck

    def long_outage(self, kind, reimaged):
        """A controller stays down until the messages are trimmed, and is then asked for them again."""
        source = self.rng.choice(self.cluster.controllers)
        key = f"again-{source}-{time.time_ns():x}"
        recent = max(self.cluster.probe(source).values(), default=0)
        batch = [{"topic": "launch", "key": f"{key}-{n}", "bytes": 2048, "retry_id": True, "valid": True}
                 | ({"id": f"after:{recent}:{key}-{n}"} if n % 2 else {}) for n in range(40)]
        last = self._publish(source, batch)
        self.cluster.probe(source)  # A log never trims a source's newest entry.
        with self._held({source: kind}):
            self._await_trim(self.cluster.neighbours(source), source, last)
            with self._held(dict.fromkeys(self._relays_beside(source, reimaged), "wipe")):
                pass
        since = time.time()
        self.cluster.wait_for([*self.cluster.neighbours(source), source], {}, ready=True)
        self._publish(source, batch)
        self.cluster.recorder.note("retried", since=since, keys=[message["key"] for message in batch])

    def gap(self, second):
        """The archive is outrun and skips, beside a neighbour that keeps next to nothing and another fault."""
        archive = self.archive
        forgetful, other = (self.cluster.nodes[n] for n in self._relays_beside(archive.id, 2))
        short = [forgetful] + [other] * (second == "forgetful")
        sound = [n for n in self.cluster.neighbours(archive.id) if n not in (forgetful.id, other.id)]
        edit = (self._retention, f"retain_bytes = {forgetful.config['log']['retain_bytes'] // 4}\n")
        self._reconfigure(short, [edit])
        with self._held({archive.id: "kill"}):
            lacks = in_parallel(self.cluster.probe, self.cluster.controllers)
            for source, heads in zip(self.cluster.controllers, lacks):
                self._await_trim(self.cluster.neighbours(archive.id), source, heads[str(source)])
        with self._held({other.id: "lie"} if second == "lie" else {}, stolen=True):
            since = time.time()
            wait_until(lambda: (status := archive.status()) and is_behind_retention(status))
            queries.command(self.cluster.recorder, archive, "reader", "skip-gap", allowed=False)
            self.cluster.recorder.note("skip", node=archive.id)
            with self._held(dict.fromkeys([other.id, sound[0]], "pause") if second == "stall" else {}):
                queries.command(self.cluster.recorder, archive, "operator", "skip-gap", allowed=True)
                time.sleep(1.5 if second == "stall" else 0)
            self.cluster.wait_for([archive.id], {}, ready=True)
            with self._held(dict.fromkeys(sound, "pause")):  # They trim no more while they are read.
                in_parallel(lambda n: self.cluster.nodes[n].dump("running"), sound)
            self.cluster.recorder.note("skipped", since=since, node=archive.id, sound=sound)
        archive.dump("running")  # Now, because later rot would leave holes that are not the skip's.
        self._reconfigure(short, [edit[::-1]])

    def old_rot(self):
        """Bits flip in history that only the archive still has. Nobody tells it to skip."""
        archive, source = self.archive, self.rng.choice(self.cluster.controllers)
        if self._has_rotted:
            archive.dump("rotten")  # What the earlier rot has cost must be seen before more is added.
        self._has_rotted = True
        wait_until(archive.full_segments)
        segments = archive.full_segments()
        head = self.cluster.probe(source)[str(source)]
        self._await_trim(self.cluster.neighbours(archive.id), source, head)
        # It rots while it runs, and restarts at once: a node that stayed down would be behind retention too.
        archive.rot(self.rng, segments[-8:], count=6)
        archive.end()
        archive.start()
        since = time.time()
        heads = {source: seq for probe in in_parallel(self.cluster.probe, self.cluster.controllers)
                 for source, seq in probe.items()}
        self.cluster.wait_for([archive.id], heads)
        self.cluster.recorder.note("rotted", since=since, node=archive.id, heads=heads,
                                   retain_bytes=archive.config["log"]["retain_bytes"])

    def _publish(self, source, messages):
        """Returns the highest seq that was acknowledged."""
        seqs = [0]
        connection = publisher.Connection(self.cluster.recorder, source, self.cluster.nodes[source].socket,
                                          lambda _, answer: seqs.append(answer.get("seq", 0)))
        for message in messages:
            connection.send(message)
        connection.close(wait_s=30)
        return max(seqs)

    def _await_trim(self, numbers, source, seq):
        for node in (self.cluster.nodes[n] for n in numbers):
            if not wait_until(lambda: has_trimmed(node, source, seq)):
                raise RuntimeError("too little load to make the logs trim: raise --rate")
