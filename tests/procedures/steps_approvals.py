"""The steps of a run in which some topics need approvals, as docs/guide/approvals.md describes them."""

from cluster import NotYet, complaint, eventually
from model import Topic
from world import World


def replace_approvers(world: World) -> None:
    count = world.random.randint(1, 3)
    print(f"  {count} of them")
    world.cluster.approvers.replace(count)
    world.change_manifest()


def require_refusal(world: World, topic: Topic, *command: object, data: bytes = b"") -> None:
    done = world.node_of(topic.owner).try_command(*command, input=data)
    assert done.returncode == 1, complaint(done)
    if b"approv" not in done.stderr or b"is asking" in done.stderr:
        raise NotYet(complaint(done))


def try_unapproved_changes(world: World) -> None:
    """Whoever has the owner's socket tries a new value, a deletion, and each value that has been replaced."""
    for topic in world.model.topics.values():
        if not world.cluster.approvers.guard(topic.name):
            continue
        for key, row in topic.in_force().items():
            publish = ["publish", "--topic", topic.name, "--key", key]
            eventually(lambda: require_refusal(world, topic, *publish, data=b"unapproved"))
            eventually(lambda: require_refusal(world, topic, "delete", topic.name, key))
            for data, approvals in world.approved.get((topic.name, key), [])[-4:]:
                if data != row.data:
                    eventually(lambda: require_refusal(world, topic, *publish, *approvals, data=data))
