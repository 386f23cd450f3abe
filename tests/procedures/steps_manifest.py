"""The operator's procedures, but for revocations. Each returns the host on which to read first, if any."""

import shutil
import signal

from cluster import NotYet, complaint, eventually
from harness import PATIENCE_S, json_lines
from model import KEYS, Controller, Topic

MOST_CONTROLLERS = 4
LOWER_LIMITS = {"max_state_keys": [2, 8], "max_state_value_bytes": [1 << 20, 2 << 20]}


def choose_topic(world):
    return world.random.choice(list(world.model.topics.values()))


def stand_by(world, topic):
    """Returns a controller other than the owner, which it makes a standby if need be."""
    standby = world.random.choice([each for each in world.model.active() if each is not topic.owner])
    if not standby.lists(topic):
        print(f"  source {standby.source} stands by for {topic.name}")
        standby.standby_topics.append(topic.name)
        topic.has_had_standby = True
        world.change_manifest()
    return standby


def add_standby(world):
    stand_by(world, choose_topic(world))


def run_take_over(world, topic, taker, *options, then=lambda: None):
    print(f"  source {taker.source} takes {topic.name} over from source {topic.owner.source}", *options)
    node, first_seq = world.node_of(taker), taker.last_seq + 1
    done = node.try_command("take-over", topic.name, "--timeout", PATIENCE_S - 1, *options)
    if done.returncode != 0:
        assert any(limit in done.stderr.decode() for limit in world.model.limits), complaint(done)
        print("  a limit forbids that")
        return
    then()

    def list_copies():
        listed = node.try_command("list", topic.name, "--jsonl")
        if listed.returncode != 0:
            raise NotYet(complaint(listed))
        return {each["key"]: each["seq"] for each in json_lines(listed.stdout)}

    seqs, expected = eventually(list_copies), list(topic.in_force())
    assert list(seqs) == expected, f"`take-over {topic.name}` leaves {list(seqs)}, and the model has {expected}"
    taker.takeovers.append(range(first_seq, world.probe(taker)))
    if taker is not topic.owner:
        world.model.hand_over(topic, taker, seqs)


def take_over(world):
    topic = choose_topic(world)
    run_take_over(world, topic, stand_by(world, topic))


def retire_standby(world):
    """A controller that does not own a topic loses it. It may have been the first owner."""
    pairs = [(topic, each) for topic in world.model.topics.values() for each in world.model.standbys(topic)]
    topic = choose_topic(world)
    topic, standby = world.random.choice(pairs) if pairs else (topic, stand_by(world, topic))
    print(f"  source {standby.source} loses {topic.name}")
    world.model.leave(standby, topic)
    world.change_manifest()


def drop_topic(world):
    """A topic leaves every list, and the next change gives it to any controller. Its keys must never return."""
    topic, keeper = choose_topic(world), world.random.choice(world.model.active())
    print(f"  {topic.name} is dropped, and then given to source {keeper.source}")
    for controller in world.model.active():
        controller.drop_state_topics = [topic.name] * controller.lists(topic)
        controller.unlist(topic)
    del world.model.topics[topic.name]
    world.abandon(topic)
    world.change_manifest()
    node = world.cluster.nodes[world.random.choice(world.cluster.up())]
    for key in KEYS:
        assert node.try_command("get", topic.name, key).returncode == 1, f"{key} outlives the topic {topic.name}"
    for controller in world.model.active():
        controller.drop_state_topics = []
    keeper.state_topics.append(topic.name)
    keeper.good_seqs.clear()
    world.model.topics[topic.name] = Topic(topic.name, keeper, is_complete=False)
    world.change_manifest()


def change_limit(world):
    """Lowers a limit on the state, or takes all back to their defaults."""
    if world.model.limits:
        for name in world.model.limits:
            del world.cluster.settings[name]
        world.model.limits = {}
    else:
        name = world.random.choice(list(LOWER_LIMITS))
        world.model.limits = {name: world.random.choice(LOWER_LIMITS[name])}
        world.cluster.settings.update(world.model.limits)
    print(f"  the limits are {world.model.limits or 'the defaults'}")
    world.change_manifest()


def remove_controller(world):
    """Its topics go to standbys, which take them over only after the removal."""
    if len(world.model.active()) == 2:
        add_controller(world)
    controller = world.random.choice(world.model.active())
    if world.model.limits and world.model.owned_by(controller):
        change_limit(world)
    heirs = [(topic, stand_by(world, topic)) for topic in world.model.owned_by(controller)]
    print(f"  source {controller.source} is removed")
    for topic in filter(controller.lists, world.model.topics.values()):
        world.model.leave(controller, topic)
    controller.is_removed, controller.good_seqs, controller.trusted_fence = True, [], 0
    world.change_manifest()
    for topic, heir in heirs:
        run_take_over(world, topic, heir)


def add_controller(world):
    """A removed controller comes back, or a new one is added. A retired source's number may be refused."""
    model, cluster = world.model, world.cluster
    if len(model.active()) == MOST_CONTROLLERS:
        return None
    removed = [each for each in model.controllers if each.is_removed and each.host in world.plain_hosts()]
    new = Controller(model.controllers[-1].source + 1, world.random.choice(world.plain_hosts()))
    controller = world.random.choice([new, *removed, *removed])
    if controller is not new:
        controller.is_removed = False
        if controller.is_retired and cluster.try_to_sign(model.inventory(), "--dry-run").returncode != 0:
            controller.is_removed, new.host = True, controller.host
            controller = new
    if controller is new:
        model.controllers.append(new)
    print(f"  source {controller.source} is added on {controller.host}")
    done = cluster.try_to_sign(model.inventory())
    assert done.returncode == 0, complaint(done)
    if (key := cluster.site / "hosts" / controller.host / "signing.key").exists():
        shutil.copy(key, cluster.folder / controller.host)
    world.push(but_not_on=controller)
    cluster.wait_ready()
    return controller.host


def end_epoch(world):
    """Returns the controllers' part of the inventory, with their receipts."""
    inventory = world.model.inventory()
    for controller, table in zip(world.model.active(), inventory):
        printed = world.node_of(controller).command("end-epoch", "--epoch", world.cluster.settings["epoch"],
                                                    "--wait", ",".join(world.cluster.up()))
        table["receipt"] = printed.decode().split('"')[1]
    return inventory


def renumber(world):
    """Two hosts change places. If one has a controller, its source stays in its place and so moves to the other."""
    model, cluster = world.model, world.cluster
    first, second = world.random.sample(world.plain_hosts(), 2)
    mover = world.random.choice([None, world.random.choice(model.active())])
    first = mover.host if mover else first
    print(f"  {first} and {second} change places")
    inventory, base, hosts = end_epoch(world), cluster.save_base(), cluster.up()
    cluster.stop(*hosts, number=signal.SIGTERM)
    cluster.numbering = [{first: second, second: first}.get(host, host) for host in cluster.numbering]
    if mover:
        mover.host = inventory[model.active().index(mover)]["host"] = second
        cluster.replace_data(second, cluster.nodes[first].data)
        model.caught_up_in_step[second] = model.caught_up_in_step.get(first, -1)
    world.discard_backup_of(first, second, *world.appliers)
    for controller in model.controllers:
        controller.is_retired = controller.is_removed
    cluster.settings["epoch"] += 1
    cluster.init(inventory, "--base", base)
    cluster.start(*hosts)
    return second
