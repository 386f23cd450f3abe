#!/usr/bin/env python3
"""The check on several machines: `spread` makes a cluster for them, and each then runs `serve`."""

import argparse
import pathlib
import re
import shutil
import time
import tomllib

import cluster as clusters
import record
from evidence import BOUND_S


def spread(arguments):
    """Makes DIR/HOST/nodes/I for each host, which gets an equal run of consecutive nodes."""
    folder, hosts = pathlib.Path(arguments.dir), arguments.hosts.split(",")
    clusters.create(folder / "lab", arguments.shape, arguments.controllers.split(","))
    size = clusters.size_of(arguments.shape)
    host_of = [hosts[n * len(hosts) // size] for n in range(size)]
    texts = [(folder / f"lab/nodes/{n}/config.toml").read_text() for n in range(size)]
    moved = {tomllib.loads(text)["listen"]: f"{host_of[n]}:{arguments.first_port + n}"
             for n, text in enumerate(texts)}
    for n, text in enumerate(texts):
        text = re.sub(r'(?m)^listen = ".*"', f'listen = "0.0.0.0:{arguments.first_port + n}"', text)
        text = re.sub(r'(?m)^address = "(.*)"', lambda match: f'address = "{moved[match[1]]}"', text)
        home = folder / host_of[n] / "nodes" / str(n)
        # The data goes along: on nothing but empty disks, a cluster waits for its lost history.
        shutil.copytree(folder / f"lab/nodes/{n}", home, ignore=shutil.ignore_patterns("*.log"))
        (home / "config.toml").write_text(text)
    for host in hosts:
        (folder / host / "site").mkdir()
        shutil.copy(folder / "lab/site/inventory.toml", folder / host / "site")
    shutil.rmtree(folder / "lab")


def serve(arguments):
    """Runs this host's nodes and clients. Run it again, unchanged, after each loss of power."""
    numbers = sorted(int(path.name) for path in pathlib.Path(arguments.dir, "nodes").iterdir())
    cluster = clusters.Cluster(arguments.dir, arguments.record, numbers)
    try:
        clusters.in_parallel(lambda node: node.dump("crashed"), cluster.nodes.values())
        for node in cluster.nodes.values():
            if node.id in arguments.wipe:
                node.wipe()
            node.start()
        watched = [n for n in numbers if n % arguments.watch_every == 0]
        cluster.start_clients(arguments.rate, arguments.seed, watched, arguments.peak_mix)
        time.sleep(max(0, arguments.until - time.time()))
        cluster.stop_load()
        # Hosts do not talk to each other, so each stays for as long as another might need it.
        time.sleep(max(0, arguments.until + BOUND_S - time.time()))
        cluster.fetch_state(numbers)
        cluster.finish_clients()
        # A node without links refuses `get` and holds `apply` back, so no host stops before the others' clients.
        time.sleep(max(0, arguments.until + 2 * BOUND_S - time.time()))
        cluster.finish()
    finally:
        cluster.kill()


def outage(arguments):
    """Records that a controller and one more node have been without power. Run it before they return."""
    record.Recorder(arguments.record, "outage").note("orphaned", since=arguments.since, source=arguments.down[0],
                                                     down=arguments.down, owed_at=time.time() - 5)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("spread", help=spread.__doc__)
    command.set_defaults(run=spread)
    command.add_argument("--dir", required=True)
    command.add_argument("--hosts", required=True, help="their names, with commas")
    command.add_argument("--shape", default="3x3x3")
    command.add_argument("--controllers", default="0,13,26")
    command.add_argument("--first-port", type=int, default=7400)
    command = commands.add_parser("serve", help=serve.__doc__)
    command.set_defaults(run=serve)
    command.add_argument("--dir", required=True, help="this host's folder, on the disk under test")
    command.add_argument("--record", required=True, help="a folder that the loss of power spares")
    command.add_argument("--until", type=float, required=True, help="the Unix time at which load ends")
    command.add_argument("--rate", type=float, default=300, help="messages a second, of all hosts")
    command.add_argument("--peak-mix", action="store_true", help="sizes with a mean of 10 KB, and not 6")
    command.add_argument("--watch-every", type=int, default=1, help="one node in this many has a subscriber")
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--wipe", type=int, nargs="*", default=[], help="nodes that return with no disk")
    command = commands.add_parser("outage", help=outage.__doc__)
    command.set_defaults(run=outage)
    command.add_argument("--record", required=True)
    command.add_argument("--since", type=float, required=True, help="a Unix time just after the cut")
    command.add_argument("--down", type=int, nargs=2, required=True, help="the controller, and the other")
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
