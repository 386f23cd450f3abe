"""Revocations, as docs/guide/revocation.md and docs/guide/standby.md describe them."""

from cluster import complaint
from comparisons import compare_state
from steps_clients import delete_key, put
from steps_manifest import change_limit, run_take_over


def choose_good_seq(world, controller):
    """Returns 0 for none. A topic that has changed hands would then go back to keys that the model has not kept."""
    may_name_none = not any(topic.has_changed_hands for topic in world.model.owned_by(controller))
    return world.random.choice([*controller.good_seqs[-4:], *[0] * may_name_none])


def attack(world, controller):
    """The attacker has the controller's socket, and replaces or deletes keys."""
    actions = world.random.choice([[], [], [put], [delete_key], [put, delete_key]])
    print(f"  the attacker's requests: {', '.join(action.__name__ for action in actions) or 'none'}")
    for topic in world.model.owned_by(controller):
        for action in actions:
            action(world, topic)


def sign_revocation(world, *options):
    """The operator gives --again only when the command asks for it."""
    done = world.cluster.try_to_sign(world.model.inventory(), *options)
    if done.returncode != 0 and b"--again" in done.stderr:
        done = world.cluster.try_to_sign(world.model.inventory(), *options, "--again")
    assert done.returncode == 0, complaint(done)


def revoke(world):
    """The successor is named in the same change or in a later one. In between, standbys may take over."""
    model, cluster = world.model, world.cluster
    controller = world.random.choice(model.active())
    good, is_one_change = choose_good_seq(world, controller), world.random.random() < 0.5
    print(f"  source {controller.source}, with good seq {good} of {controller.last_seq}")
    # These are the cases of standby.md in which a topic is left without an owner.
    ownerless = [topic for topic in model.owned_by(controller) if topic.has_had_standby and
                 (not good or (topic.has_changed_hands and topic.member_left_at >= good))]
    if ownerless and model.limits:
        change_limit(world)
    attack(world, controller)
    fence = world.probe(controller)
    cluster.stop(controller.host)
    cluster.replace_data(controller.host)
    world.discard_backup_of(controller.host)
    if is_one_change:
        cluster.make_keys(controller.host)
    sign_revocation(world, "--revoke", controller.host, *["--successor"] * is_one_change,
                    *["--good-state-until", good] * bool(good))
    world.push(but_not_on=controller)
    model.withhold(controller, good, fence)
    controller.has_been_revoked = True
    controller.good_seqs, controller.trusted_fence = [], fence if good else 0
    for topic in model.owned_by(controller):
        world.abandon(topic)

    if not ownerless:
        compare_state(world, world.random.choice(cluster.up()))
    for topic in model.owned_by(controller):
        if model.standbys(topic) and world.random.random() < 0.6:
            run_take_over(world, topic, world.random.choice(model.standbys(topic)),
                          *["--accept-risk"] * (topic in ownerless and bool(good)))

    print("  its successor starts")
    if not is_one_change:
        cluster.make_keys(controller.host)
        world.change_manifest(but_not_on=controller)
    cluster.start(controller.host)
    model.catch_up(controller.host)
    world.probe(controller)
    cluster.wait_ready()
    for topic in model.owned_by(controller):
        if topic in ownerless:
            run_take_over(world, topic, controller, *["--accept-risk"] * bool(good))
    return controller.host


def withdraw_good_seq(world):
    """This withholds all that is from before a fence, and nothing that the successor has published."""
    controllers = [each for each in world.model.active() if each.trusted_fence]
    if not controllers:
        return
    controller = world.random.choice(controllers)
    print(f"  of source {controller.source}")
    world.change_manifest("--base", world.cluster.save_base(), "--state-of", controller.host, "--good-state-until", 0)
    world.model.withhold(controller, 0, controller.trusted_fence)
    controller.trusted_fence = 0
    for topic in world.model.owned_by(controller):
        world.abandon(topic)
