"""The steps that are clients' requests."""

import json
import re

from cluster import complaint
from harness import PATIENCE_S, message_line
from model import FILLER, KEYS, LOG_MIB, ORDERS, label


def put(world, topic):
    key, data = world.random.choice(KEYS), world.new_value()
    limits = world.model.limits_in_the_way(topic, key, data)
    if world.publish(topic.owner, topic.name, key, data, may_be_refused_for=limits):
        assert not any(limits.values()), f"{topic.past[key][-1]} is acknowledged past a limit: {world.model.limits}"


def delete_key(world, topic):
    # The choice takes one number whatever the topic holds, so that the rest of the step does not depend on that.
    keys, share = list(topic.rows()), world.random.random()
    if keys:
        key = keys[int(share * len(keys))]
        world.request(topic.owner, topic.name, [(key, None)], "delete", topic.name, key)


def send_usual_traffic(world):
    """This follows every step. It deletes nothing, so that some seeds have no deletions."""
    for topic in world.model.topics.values():
        put(world, topic)
    for controller in world.model.active():
        world.publish(controller, ORDERS, "", world.new_value())


def delete(world):
    for topic in world.model.topics.values():
        delete_key(world, topic)


def transact(world):
    """Replaces one key and deletes another, first on a condition that is false and then on the true one."""
    topic = world.random.choice(list(world.model.topics.values()))
    if not (rows := topic.in_force()):
        return
    row = rows[world.random.choice(list(rows))]
    other, data = world.random.choice([key for key in KEYS if key != row.key]), world.new_value(0)
    for condition, holds in (("0", False), (f"{row.source}:{row.seq + 1}", False), (f"{row.source}:{row.seq}", True)):
        command = ["txn", topic.name, "--delete", other, "--put", f"{row.key}=-", "--if", f"{row.key}={condition}"]
        is_met = world.request(topic.owner, topic.name, [(other, None), (row.key, data)], *command, data=data,
                               may_be_refused_for=[] if holds else ["refused:"])
        may_lack_room = world.cluster.approvers.guard(topic.name) and "max_state_keys" in world.model.limits
        assert is_met == holds or (holds and may_lack_room), f"the condition {condition} is met by {row}"


def fill_logs(world):
    """Sends between half a log and more than a whole one. It is paced, so that no running node falls behind."""
    controller = world.random.choice(world.model.active())
    batches, count, size = world.random.randint(LOG_MIB // 4, LOG_MIB * 3 // 4), 35, 60_000
    world.model.filler[world.model.step] = batches * count * size / (1 << 20)
    for _ in range(batches):
        world.node_of(controller).publish_lines(
            message_line(world.random.randbytes(size), topic=FILLER) for _ in range(count))
        for each in world.model.active():
            world.probe(each)


def run_rollout(world, topic, *command, data=b""):
    """Returns the command's outcome, and its result unless it has failed before it began."""
    done = world.node_of(topic.owner).try_command(*command, "--json", "--soak", 0.1, "--timeout", PATIENCE_S // 2,
                                                  input=data)
    return done, json.loads(done.stdout or "{}")


def names_a_lowered_limit(world, done):
    return any(limit in done.stderr.decode() for limit in world.model.limits)


def roll_out(world):
    """The value is good, or one of the programs rejects it and the other goes back."""
    topic = world.random.choice(list(world.model.topics.values()))
    key, data, is_good = world.random.choice(KEYS), world.new_value(), world.random.random() < 0.6
    appliers = [each for each in world.running_appliers() if each.takes(key)]
    if not is_good:
        world.random.choice(appliers).reject_on_trial(data)
    print(f"  {topic.name} {key}, with a {'good' if is_good else 'bad'} value")
    world.offer(topic.name, key, data)
    # A program that holds a withheld or dropped value has no way back, and so may decline the trial.
    may_decline = any((topic.name, key) in each.abandoned & each.held.keys() for each in appliers)
    approvals = world.cluster.approvers.options(topic.name, [(key, data)])
    done, result = run_rollout(world, topic, "rollout", topic.name, key, "-", *approvals, data=data)
    if result.get("outcome") == "kept":
        assert is_good and done.returncode == 0, f"the value is kept, and {complaint(done)}"
        world.acknowledge(topic.owner, result["seq"], topic.name, [(key, data)])
    elif not names_a_lowered_limit(world, done):
        assert (may_decline or not is_good) and result.get("outcome") == "withdrawn", f"{complaint(done)}: {result}"
        assert done.returncode == 1 and not result["unconfirmed"], f"{complaint(done)}: {result}"


def roll_back(world):
    """It must restore the value before the current one. It may refuse if that is withheld, or may have left the log."""
    keys = [(topic, key) for topic in world.model.topics.values() for key in topic.in_force() if topic.past[key][1:]]
    if not keys:
        return
    topic, key = world.random.choice(keys)
    earlier = [each for each in topic.past[key][:-1] if each.data is not None]
    restorable = topic.restorable(key)[:-1]
    print(f"  {topic.name} {key}")
    done, result = run_rollout(world, topic, "rollback", topic.name, key)
    if world.cluster.approvers.guard(topic.name):
        assert done.returncode == 1, f"a rollback needs no approvals: {result}"
        if named := re.search(rb"cannot go back to seq (\d+)", done.stderr):
            shown = world.node_of(topic.owner).command("history", topic.name, key, "--show", int(named[1]))
            approvals = world.cluster.approvers.options(topic.name, [(key, shown)])
            done, result = run_rollout(world, topic, "rollback", topic.name, key, *approvals)
    if result.get("outcome") != "kept":
        since = topic.past[key][topic.past[key].index(earlier[-1]):] if earlier else []
        is_doubtful = any(each.is_withheld or each.is_inherited or world.model.may_be_trimmed(each, topic.owner.host)
                          for each in since)
        assert not earlier or is_doubtful or names_a_lowered_limit(world, done), complaint(done)
        assert done.returncode == 1, complaint(done)
        return
    assert done.returncode == 0, f"{complaint(done)}: {result}"
    assert restorable, f"`rollback {topic.name} {key}` succeeds, and the model has no earlier value in force"
    data = world.node_of(topic.owner).command("history", topic.name, key, "--show", result["seq"])
    # A takeover publishes the current value again, so the model has that twice.
    fitting = restorable[-2:-1] if restorable[-1].is_inherited else restorable[-1:]
    assert any(data == each.data for each in fitting), \
        f"`rollback {topic.name} {key}` restores {label(data)}, and the model has {', '.join(map(str, restorable))}"
    world.acknowledge(topic.owner, result["seq"], topic.name, [(key, data)])
