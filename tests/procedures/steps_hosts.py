"""The steps in which hosts go down, or lose their disks. Each returns the host on which to read first, if any."""

import shutil
import signal
from typing import NamedTuple

from cluster import NotYet, eventually
from comparisons import judge_new_runs
from model import PROBES
from steps_clients import put


class Backup(NamedTuple):
    host: str
    step: int
    # These are as in Applier, and stay empty if the host runs no `apply`.
    held: dict
    abandoned: set


def restart_all(world):
    number, times = world.random.choice([signal.SIGTERM, signal.SIGKILL]), world.random.choice([1, 2])
    print(f"  {times} times, with {number.name}")
    hosts = world.cluster.up()
    for _ in range(times):
        world.cluster.wait_ready()
        world.cluster.stop(*hosts, number=number)
        world.cluster.start(*hosts)


def leave_or_return(world):
    """One host goes down with its `apply`, and stays down until this step comes again."""
    host, epoch = world.flaky_host, world.cluster.settings["epoch"]
    if host in world.cluster.running:
        print(f"  {host} goes down")
        world.appliers[host].stop()
        judge_new_runs(world, world.appliers[host])
        world.cluster.stop(host)
        world.flaky_host_left_in_epoch, world.flaky_host_left_in_step = epoch, world.model.step
        return None
    print(f"  {host} returns")
    world.model.catch_up(host, world.flaky_host_left_in_step)
    world.cluster.start(host)
    # Its orders are in doubt if an epoch has ended meanwhile, and the operator knows that none of them has run.
    world.appliers[host].start(*["--from-start"] * (epoch != world.flaky_host_left_in_epoch))
    return host


def choose_host(world):
    controller = world.random.choice(world.model.active())
    return world.random.choice([controller.host, controller.host, world.steady_host,
                                world.random.choice(world.plain_hosts())])


def resume_at_the_present(world, applier):
    """A new or old cursor begins at the present. This returns once it has, so that it must run every later order."""
    for controller in world.model.controllers:
        applier.orders_until[controller.source] = controller.last_seq
    before = dict(applier.orders_until)
    applier.start()

    def require_probe(controller):
        judge_new_runs(world, applier)
        if applier.orders_until[controller.source] == before[controller.source]:
            world.probe(controller)
            raise NotYet(f"`apply` on {applier.host} runs no order on {PROBES}: {applier.last_words()}")

    world.cluster.wait_ready()
    for controller in world.model.active():
        eventually(require_probe, controller)


def replace_disk(world, host, backup=None):
    folder = world.cluster.folder / "backup"
    if applier := world.appliers.get(host):
        applier.stop()
        judge_new_runs(world, applier)
        shutil.rmtree(applier.folder)
        if backup:
            shutil.copytree(folder / "apply", applier.folder)
        applier.folder.mkdir(exist_ok=True)
        applier.held = dict(backup.held) if backup else {}
        applier.abandoned = set(backup.abandoned) if backup else set()
    world.cluster.stop(host)
    world.cluster.replace_data(host, backup and folder / "data")
    world.cluster.start(host)
    world.positions[host].clear()
    world.model.catch_up(host, backup.step if backup else 0)
    if applier:
        resume_at_the_present(world, applier)
    # A publisher does not wait for its controller to catch up.
    for topic in world.model.topics.values():
        if topic.owner.host == host:
            put(world, topic)
    return host


def reimage(world):
    host = choose_host(world)
    print(f"  {host}")
    if host in world.appliers:
        # The orders of a cursor from before the reimage would be in doubt.
        world.discard_backup_of(host)
    return replace_disk(world, host)


def back_up_or_restore(world):
    """Takes a backup of a host, and restores that when this step comes again."""
    if backup := world.backup:
        print(f"  {backup.host} is restored")
        world.backup = None
        return replace_disk(world, backup.host, backup)
    host, folder = choose_host(world), world.cluster.folder / "backup"
    print(f"  {host} is backed up")
    shutil.rmtree(folder, ignore_errors=True)
    if applier := world.appliers.get(host):
        applier.stop()
        shutil.copytree(applier.folder, folder / "apply")
    world.cluster.stop(host, number=signal.SIGTERM)
    shutil.copytree(world.cluster.nodes[host].data, folder / "data")
    world.cluster.start(host)
    if applier:
        applier.start()
    held, abandoned = (applier.held, applier.abandoned) if applier else ((), ())
    world.backup = Backup(host, world.model.step, dict(held), set(abandoned))
    return host
