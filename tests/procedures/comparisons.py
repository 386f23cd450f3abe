"""Compares what readers are given with the model. A wrong answer fails at once, and a refusal if it lasts."""

import json
import os
import time

import toruscast
from applier import digest
from cluster import NotYet, complaint, eventually
from harness import json_lines
from jobs import judge_job
from model import JOBS, KEYS, ORDERS, PROBES, label

BEGAN_UNIX_MS = time.time_ns() // 1_000_000


def compare_list(node, topic):
    done = node.try_command("list", topic.name, "--jsonl")
    expected = {key: (row.source, row.seq) for key, row in topic.in_force().items()}
    if done.returncode != 0 and (expected or b"was revoked" not in done.stderr):
        raise NotYet(complaint(done))
    listed = [(each["key"], (each["source"], each["seq"])) for each in json_lines(done.stdout)]
    assert listed == list(expected.items()), \
        f"`list {topic.name}` on {node.folder.name} gives {dict(listed)}, and the model has {expected}"


def compare_get(node, topic, key):
    done = node.try_command("get", topic.name, key)
    row = topic.in_force().get(key)
    if done.returncode == 0:
        assert row and done.stdout == row.data, \
            f"`get {topic.name} {key}` on {node.folder.name} gives {label(done.stdout)}, and the model has {row}"
        return
    is_denied = b'"found":false' in node.try_command("get", topic.name, key, "--json").stdout
    assert not (is_denied and row), f"{complaint(done)}, and the model has {row}"
    if row or (topic.is_complete and not is_denied):
        raise NotYet(complaint(done))


def compare_history(world, node, topic, key):
    model = world.model
    done = node.try_command("history", topic.name, key, "--json")
    row = topic.in_force().get(key)
    if done.returncode != 0:
        if row:
            raise NotYet(complaint(done))
        return
    versions = [each for each in json.loads(done.stdout)["versions"]
                if each["available"] and each["status"] in ("published", "kept")]
    what = f"`history {topic.name} {key}` on {node.folder.name}"
    current = [each["seq"] for each in versions if each["current"]]
    assert current == ([row.seq] if row else []), f"{what} marks {current} as current, and the model has {row}"
    for each in (each for each in versions if each["current"]):
        compare_origin(row, each["uid"], each["published_unix_ms"], f"{what} has {row}")
    restorable = topic.restorable(key)
    for seq in (each["seq"] for each in versions):
        shown = node.try_command("history", topic.name, key, "--show", seq)
        message = topic.owner.stream.get(seq)
        fitting = [each for each in restorable if each is message or (each.is_inherited and not message)]
        assert fitting, f"{what} offers {message or seq}, which is withheld, dropped or unknown"
        if shown.returncode == 0:
            assert any(shown.stdout == each.data for each in fitting), f"{what} gives {label(shown.stdout)} for {seq}"
        elif not (message and model.may_be_trimmed(message, node.folder.name)):
            raise NotYet(complaint(shown))
    for message in restorable:
        is_listed = any(each["seq"] == message.seq for each in versions)
        assert is_listed or message.is_inherited or model.may_be_trimmed(message, node.folder.name), \
            f"{what} lacks {message}"


def compare_state(world, host):
    """`list` has all that was acknowledged before it. So once it has answered, no other reader may be behind."""
    node = world.cluster.nodes[host]
    for topic in world.model.topics.values():
        eventually(compare_list, node, topic)
        for key in KEYS:
            eventually(compare_get, node, topic, key)
        for key in world.random.sample(KEYS, 2):
            eventually(compare_history, world, node, topic, key)


def compare_origin(message, uid, unix_ms, what):
    assert uid == os.getuid() and BEGAN_UNIX_MS <= unix_ms <= message.acknowledged_unix_ms, \
        f"{what} from uid {uid} at {unix_ms}, and it was acknowledged at {message.acknowledged_unix_ms}"


def compare_delivery(world, controller, delivery, what):
    data = None if delivery.kind == "deleted" else delivery.data
    key = delivery.key if isinstance(delivery.key, str) else delivery.key.decode()
    what = f"{what} gets {delivery.source}:{delivery.seq} ({delivery.topic} {key} {label(data)})"
    if message := controller.stream.get(delivery.seq):
        assert (delivery.topic, key, data) == (message.topic, message.key, message.data), f"{what}, not {message}"
        compare_origin(message, delivery.uid, delivery.published_unix_ms, what)
    else:
        assert any(delivery.seq in seqs for seqs in controller.takeovers), f"{what}, which nobody has sent"


def compare_subscriber(world, host):
    """Resumes the host's subscriber. It must get each message, or hear of a gap where logs may have been trimmed."""
    what = f"a subscriber on {host}"
    controllers = {each.source: each for each in world.model.controllers}
    position = world.positions[host]
    for source in controllers:
        position.setdefault(source, 0)

    def advance(source, first, last, is_gap):
        assert first > position[source], f"{what} goes back from {source}:{position[source]} to {first}"
        for seq, message in controllers[source].stream.items():
            assert not position[source] < seq < first, f"{what} misses {message}, and hears of no gap"
            if is_gap and first <= seq <= last:
                assert world.model.may_be_trimmed(message, host), \
                    f"{what} has a gap from {first} to {last}, with {message}"
        position[source] = last

    def read_all(subscriber):
        while awaited := [each.stream[max(each.stream)] for each in controllers.values()
                          if max(each.stream, default=0) > position[each.source]]:
            if not (delivery := subscriber.next(timeout=0.2)):
                raise NotYet(f"{what} waits for {awaited[0]}")
            compare_delivery(world, controllers[delivery.source], delivery, what)
            advance(delivery.source, delivery.seq, delivery.seq, is_gap=False)

    with toruscast.Subscriber(world.cluster.nodes[host].socket, from_start=True, after=position, with_deletions=True,
                              topics=[ORDERS, *world.model.topics], with_withheld=True,
                              on_gap=lambda gap: advance(*gap, is_gap=True)) as subscriber:
        eventually(read_all, subscriber)


def judge_order(model, applier, run):
    what = f"`apply` on {applier.host}"
    last = applier.orders_until.get(run.source, 0)
    assert run.seq > last, f"{what} runs {run.source}:{run.seq} again, or after {last}"
    applier.orders_until[run.source] = run.seq
    stream = next(each.stream for each in model.controllers if each.source == run.source)
    for seq, message in stream.items():
        if message.topic == ORDERS and last < seq < run.seq and not applier.has_withheld(message):
            assert model.may_be_trimmed(message, applier.host), f"{what} passes over {message}: {applier.last_words()}"
    for topic in model.topics.values():
        for key, row in topic.in_force().items():
            is_earlier = row.source == run.source and row.seq < run.seq and applier.takes(key)
            assert not is_earlier or (topic.name, key, digest(row.data)) in applier.ever_handed, \
                f"{what} runs {run.source}:{run.seq} before it has handed over {row}"
    if run.topic != PROBES:
        message = stream.get(run.seq)
        assert message and (message.topic, digest(message.data)) == (ORDERS, run.digest), f"{what} runs {run}"


def judge_new_runs(world, applier):
    for run in applier.new_runs():
        assert applier.takes(run.key), f"`apply` on {applier.host} hands over a key that it is to leave out: {run}"
        if run.topic == JOBS:
            judge_job(world, applier, run)
        elif run.kind == "ordered":
            judge_order(world.model, applier, run)
        elif run.kind == "deleted":
            applier.held.pop((run.topic, run.key), None)
        else:
            assert (run.topic, run.key, run.digest) in world.offered, \
                f"`apply` on {applier.host} hands over a value that is not in force: {run}"
            applier.held[run.topic, run.key] = run.digest
            applier.ever_handed.add((run.topic, run.key, run.digest))


def compare_apply(world, applier):
    judge_new_runs(world, applier)
    what = f"`apply` on {applier.host}"
    rows = {(topic.name, key): row for topic in world.model.topics.values() for key, row in topic.in_force().items()}
    for name, row in rows.items():
        if applier.takes(row.key) and applier.held.get(name) != digest(row.data):
            raise NotYet(f"{what} has not handed over {row}: {applier.last_words()}")
    if deleted := applier.held.keys() - rows.keys() - applier.abandoned:
        raise NotYet(f"{what} has not told of the deletion of {sorted(deleted)}: {applier.last_words()}")
    for controller in world.model.controllers:
        for seq, message in controller.stream.items():
            is_due = message.topic == ORDERS and seq > applier.orders_until.get(controller.source, 0)
            if is_due and not applier.has_withheld(message) and not world.model.may_be_trimmed(message, applier.host):
                raise NotYet(f"{what} has not run {message}: {applier.last_words()}")
    applier.abandoned -= rows.keys()


def compare_all(world, *hosts):
    """Reads on these hosts and on one more. It does not wait for them to be ready, so they must refuse if need be."""
    hosts = dict.fromkeys([*hosts, world.random.choice(world.cluster.up())])
    for host in hosts:
        compare_state(world, host)
    world.cluster.wait_ready()
    for host in hosts:
        compare_subscriber(world, host)
    for applier in world.running_appliers():
        eventually(compare_apply, world, applier)
    world.offered.clear()
    for topic in world.model.topics.values():
        for key, row in topic.in_force().items():
            world.offer(topic.name, key, row.data)
