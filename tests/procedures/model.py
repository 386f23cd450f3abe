"""What the guides promise that a cluster holds after the requests and procedures so far. It does no I/O."""

from dataclasses import dataclass, field

ORDERS = "orders"
# The model keeps no record of these topics. They fill the logs, show how far a reader is, and carry jobs.py's orders.
FILLER, PROBES, JOBS = "filler", "probes", "jobs"
STATE_TOPICS = ("a", "b", "c")
KEYS = tuple(f"k{number}" for number in range(6))
LARGEST_SMALL_VALUE = 64 << 10
LOG_MIB, SEGMENT_MIB = 10, 2
# Without filler, the logs keep at least the messages of this many steps.
STEPS_IN_A_LOG = 5


@dataclass(eq=False)
class Message:
    source: int
    seq: int
    topic: str
    key: str
    # A deletion has None.
    data: bytes | None
    step: int
    # A revocation has put it in doubt.
    is_withheld: bool = False
    # It is an earlier owner's value, which a takeover may have copied under a seq of at most `seq`.
    is_inherited: bool = False
    # It was published no later than this. A takeover's copy has its original's time.
    acknowledged_unix_ms: int = 0

    def __str__(self):
        return f"{self.source}:{self.seq} ({self.topic} {self.key} {label(self.data)})"


def label(data):
    """Each value begins with a line that no other has."""
    if data is None:
        return "no value"
    first_line = data[:20].split(b"\n")[0].decode(errors="replace")
    return f"{first_line} of {len(data)} bytes"


@dataclass(eq=False)
class Controller:
    source: int
    host: str
    state_topics: list = field(default_factory=list)
    standby_topics: list = field(default_factory=list)
    drop_state_topics: list = field(default_factory=list)
    has_been_revoked: bool = False
    is_removed: bool = False
    # It was removed before a renumbering.
    is_retired: bool = False
    # Its acknowledged messages on the model's topics, by seq.
    stream: dict = field(default_factory=dict)
    # The highest seq that it has acknowledged on any topic.
    last_seq: int = 0
    # The ranges of seqs in which it took a topic over, and so sent messages of its own.
    takeovers: list = field(default_factory=list)
    # The seqs that a revocation may name as good. They lie in its present terms, and after its last fence.
    good_seqs: list = field(default_factory=list)
    # The last seq before its newest fence, as long as that fence has a good seq that can be withdrawn.
    trusted_fence: int = 0

    def lists(self, topic):
        return topic.name in self.state_topics + self.standby_topics

    def unlist(self, topic):
        for topics in (self.state_topics, self.standby_topics):
            if topic.name in topics:
                topics.remove(topic.name)


@dataclass(eq=False)
class Topic:
    """A state topic, from when it was last given to a controller afresh."""
    name: str
    owner: Controller
    # Each key's values and deletions, oldest first.
    past: dict = field(default_factory=lambda: {key: [] for key in KEYS})
    has_had_standby: bool = False
    has_changed_hands: bool = False
    # The owner's last seq when another controller last left the topic.
    member_left_at: int = 0
    # Whether `get` must say for certain that a key without a value has none.
    is_complete: bool = True

    def rows(self):
        """The newest message of each key that has not been deleted, whether it is in force or withheld."""
        return {key: past[-1] for key, past in self.past.items() if past and past[-1].data is not None}

    def in_force(self):
        return {key: row for key, row in self.rows().items() if not row.is_withheld}

    def restorable(self, key):
        """The values that `history` and `rollback` may hand over."""
        return [each for each in self.past[key] if each.data is not None and not each.is_withheld]


class Model:
    def __init__(self):
        first, second = Controller(100, "cn0", ["a", "b"]), Controller(101, "cn13", ["c"])
        self.controllers = [first, second]
        self.topics = {name: Topic(name, each) for each in self.controllers for name in each.state_topics}
        self.step = 0
        # By step, the MiB of filler that it has sent.
        self.filler = {}
        # By host, the last step in which it has caught up on enough filler to turn its log over.
        self.caught_up_in_step = {}
        # The limits that have been lowered, by their names in the inventory.
        self.limits = {}

    def active(self):
        return [each for each in self.controllers if not each.is_removed]

    def owned_by(self, controller):
        return [topic for topic in self.topics.values() if topic.owner is controller]

    def standbys(self, topic):
        return [each for each in self.active() if each.lists(topic) and each is not topic.owner]

    def inventory(self):
        def table(each):
            lists = {name: getattr(each, name) for name in ("state_topics", "standby_topics", "drop_state_topics")}
            return {"host": each.host, "source": each.source,
                    "topics": [ORDERS, FILLER, PROBES, JOBS, *each.state_topics],
                    **{name: topics for name, topics in lists.items() if topics}}

        return [table(each) for each in self.active()]

    def may_be_trimmed(self, message, host):
        return (message.step < max([*self.filler, self.step - STEPS_IN_A_LOG]) or
                message.step <= self.caught_up_in_step.get(host, -1))

    def catch_up(self, host, since_step=0):
        """A node logs the streams that it has missed in any order, so old filler may push newer messages out."""
        if sum(mib for step, mib in self.filler.items() if step >= since_step) > LOG_MIB - 2 * SEGMENT_MIB:
            self.caught_up_in_step[host] = self.step

    def acknowledge(self, controller, last_seq, topic, changes, unix_ms=0):
        """`changes` has a key and its data for each seq that the request has taken."""
        first_seq = last_seq + 1 - len(changes)
        assert first_seq > controller.last_seq, f"source {controller.source} gives seq {first_seq} a second time"
        controller.last_seq = last_seq
        if topic in (FILLER, PROBES, JOBS):
            return
        for seq, (key, data) in enumerate(changes, first_seq):
            message = controller.stream[seq] = Message(controller.source, seq, topic, key, data, self.step,
                                                       acknowledged_unix_ms=unix_ms)
            if topic != ORDERS:
                self.topics[topic].past[key].append(message)

    def withhold(self, controller, after, until):
        for message in controller.stream.values():
            if message.topic not in self.topics:
                message.is_withheld |= after < message.seq <= until
        for topic in self.owned_by(controller):
            topic.is_complete = False
            for past in topic.past.values():
                for message in past:
                    message.is_withheld |= after < message.seq <= until

    def leave(self, controller, topic):
        controller.unlist(topic)
        topic.member_left_at = topic.owner.last_seq

    def hand_over(self, topic, taker, seqs):
        """`seqs` has the seq under which the new owner has published each key again."""
        in_force = topic.in_force()
        for key in KEYS:
            topic.past[key] = [
                Message(taker.source, taker.last_seq, topic.name, key, data, self.step, is_inherited=True)
                for data in (*(each.data for each in topic.restorable(key)), None)]
            if key in in_force:
                copy = Message(taker.source, seqs[key], topic.name, key, in_force[key].data, self.step,
                               acknowledged_unix_ms=in_force[key].acknowledged_unix_ms)
                taker.stream[copy.seq] = topic.past[key][-1] = copy
        topic.owner, topic.has_changed_hands, topic.member_left_at = taker, True, 0
        topic.is_complete &= not taker.has_been_revoked
        taker.good_seqs.clear()

    def limits_in_the_way(self, topic, key, data):
        """The lowered limits for which this put may be refused, each with whether it must be.

        The two differ because rollouts and terms have rows of their own, which the model does not count.
        """
        before = {(each.name, name): row.data for each in self.owned_by(topic.owner)
                  for name, row in each.in_force().items()}
        after = {**before, (topic.name, key): data}

        def large_bytes(rows):
            return sum(len(value) for value in set(rows.values()) if len(value) > LARGEST_SMALL_VALUE)

        found = {}
        if "max_state_keys" in self.limits and len(after) > len(before):
            found["max_state_keys"] = key not in topic.rows() and len(after) > self.limits["max_state_keys"]
        if "max_state_value_bytes" in self.limits and len(data) > LARGEST_SMALL_VALUE:
            replaces_withheld = key in topic.rows() and key not in topic.in_force()
            most = max(large_bytes(before), self.limits["max_state_value_bytes"])
            found["max_state_value_bytes"] = not replaces_withheld and large_bytes(after) > most
        return found
