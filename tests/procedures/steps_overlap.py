"""A procedure that runs while a client's publishes are under way."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import toruscast
from approvers import APPROVED_TOPICS
from cluster import NotYet, complaint, eventually
from harness import PATIENCE_S
from jobs import note_change
from model import KEYS, Message
from steps_manifest import run_take_over, stand_by
from world import World

VALUES, VALUE_BYTES = 100, 60_000


def take_over_under_load(world: World) -> None:
    """The old owner has a backlog of one key's values. The last that it has acknowledged, or a later one, must stay."""
    topic = world.model.topics[world.random.choice(APPROVED_TOPICS)]
    owner, taker, key = topic.owner, stand_by(world, topic), world.random.choice(KEYS)
    values = [world.new_value(VALUE_BYTES) for _ in range(VALUES)]
    approvals = [[file.read_text() for file in world.cluster.approvers.options(topic.name, [(key, value)])[1::2]]
                 for value in values]
    world.model.filler[world.model.step] = VALUES * VALUE_BYTES / (1 << 20)
    for value in values:
        world.offer(topic.name, key, value)
    is_under_way, seqs = Event(), []

    def publish_all() -> None:
        with contextlib.suppress(toruscast.Error), toruscast.Publisher(world.node_of(owner).socket) as publisher:
            seqs.append(publisher.publish(topic.name, key, values[0], approvals=approvals[0])[1])
            is_under_way.set()
            for sent in [publisher.send(topic.name, key, value, approvals=its)
                         for value, its in zip(values[1:], approvals[1:])]:
                seqs.append(sent.result()[1])

    def read_value() -> bytes:
        if (done := world.node_of(taker).try_command("get", topic.name, key)).returncode != 0:
            raise NotYet(complaint(done))
        return done.stdout

    def note_what_has_stayed() -> None:
        publishing.result()
        for seq, value in zip(seqs, values):
            world.acknowledge(owner, seq, topic.name, [(key, value)])
        owner.takeovers.append(range(owner.last_seq + 1, world.probe(owner)))
        stayed = values.index(eventually(read_value))
        print(f"  {len(seqs)} values are acknowledged, and {stayed + 1} have taken effect")
        assert stayed + 1 >= len(seqs), "an acknowledged value is lost"
        for value in values[len(seqs):stayed + 1]:
            note_change(world, topic.name, key, value)
            topic.past[key].append(Message(owner.source, owner.last_seq, topic.name, key, value, world.model.step,
                                           acknowledged_unix_ms=time.time_ns() // 1_000_000))

    with ThreadPoolExecutor(1) as pool:
        publishing = pool.submit(publish_all)
        assert is_under_way.wait(PATIENCE_S), "the first value is not acknowledged"
        run_take_over(world, topic, taker, then=note_what_has_stayed)
