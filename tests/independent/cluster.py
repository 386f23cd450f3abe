"""The nodes of a cluster that run on this machine, and the clients that load and watch them."""

import concurrent.futures
import contextlib
import itertools
import json
import math
import multiprocessing
import pathlib
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib

import applier
import publisher
import queries
import record
import sites
import subscriber
from evidence import BOUND_S
from node import Node, heads_of, is_behind_retention


def create(folder, shape, controllers, retain_bytes=0):
    """Has the lab make the configs and keys. The daemons are then ours to start, and to wait for."""
    log = ["--retain-mib", "0", "--segment-mib", "4"]  # The check reads whole histories, and damages old segments.
    for command in (["up", "--shape", shape, "--controllers", ",".join(map(str, controllers)), *log], ["down"]):
        subprocess.run(["toruscast-lab", *command, "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    inventory = folder / "site/inventory.toml"
    head = inventory.read_text().partition("[log]")[0]
    # The check tells each node when to skip, so that it can judge the gap against what the neighbours then kept.
    text = f"skip_gaps = false\n{head}[log]\nsegment_bytes = {4 << 20}\nretain_bytes = {retain_bytes}\n"
    for node in controllers:
        state = ["state"] * (node != controllers[0])  # The first keeps none, so that both kinds of stream are tried.
        text += f'[[controller]]\nhost = "{node}"\ntopics = {["launch", "routes", "policy", "jobs", *state]}\n'
        text += f"state_topics = {state}\n" if state else ""
    inventory.write_text(text)
    shutil.rmtree(folder / "site/manifests")  # The cluster begins again, with the same keys.
    for home in (folder / "nodes").iterdir():
        shutil.rmtree(home / "data")
        (home / "config.toml").unlink()
    sites.toruscast("init", inventory)
    for home in (folder / "nodes").iterdir():
        sites.toruscast("first-boot", "--config", home / "config.toml")


def listed_controllers(folder):
    """The inventory's tables, by node."""
    inventory = tomllib.loads(pathlib.Path(folder, "site/inventory.toml").read_text())
    return {int(each["host"].removeprefix("cn")): each for each in inventory["controller"]}


def size_of(shape):
    return math.prod(map(int, shape.split("x")))


def neighbours_of(shape, node):
    found, stride = set(), 1
    for side in map(int, shape.split("x")):
        here = node // stride % side
        found |= {node + ((here + step) % side - here) * stride for step in (1, -1)}
        stride *= side
    return sorted(found - {node})


def distance(shape, one, other):
    hops = 0
    for side in map(int, shape.split("x")):
        hops += min((one - other) % side, (other - one) % side)
        one, other = one // side, other // side
    return hops


def in_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        return list(pool.map(function, items))


def wait_until(condition):
    deadline = time.time() + BOUND_S
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(0.05)
    return True


class Clients:
    """A process for each client, since one interpreter cannot encode the peak load."""

    def __init__(self, target, argument_lists):
        context = multiprocessing.get_context("spawn")
        self._stop = context.Event()
        self._processes = [context.Process(target=target, args=(self._stop, *arguments), daemon=True)
                           for arguments in argument_lists]
        for process in self._processes:
            process.start()

    def finish(self):
        self._stop.set()
        for process in self._processes:
            process.join(120)
            if process.exitcode != 0:
                raise RuntimeError(f"a recording client failed or hung: exit code {process.exitcode}")


class Cluster:
    def __init__(self, folder, record_folder, numbers=None, stays_whole=False):
        self.folder, self.record_folder = folder, record_folder
        self.recorder = record.Recorder(record_folder, "nodes")
        config = Node(folder, numbers[0] if numbers else 0, self.recorder).config
        self.shape = config["shape"]
        self.controllers = list(listed_controllers(folder))
        self.keepers = [node for node, listed in listed_controllers(folder).items() if "state_topics" in listed]
        # No run fills the 8 GiB that the shipped retention is sure to keep, so such a log must stay whole.
        self.trims = 0 < config["log"]["retain_bytes"] < 8 << 30 and not stays_whole
        self.more_queries = []  # Each is called again and again while the load runs, with random numbers of its own.
        self.more_clients = []  # These end with the subscribers.
        self.tells_to_skip = True
        self.cleanup = contextlib.ExitStack()
        self.nodes = {n: Node(folder, n, self.recorder) for n in numbers or range(size_of(self.shape))}
        self.recorder.note("cluster", size=size_of(self.shape), controllers=self.controllers,
                           retain_bytes=config["log"]["retain_bytes"] * self.trims, skew_s=1 if numbers else 0)
        self._quiet, self._ending = threading.Event(), threading.Event()

    def neighbours(self, node):
        return neighbours_of(self.shape, node)

    def note_trees(self):
        """Keeps each controller's families in `trees`. The `source` of a spare is its root."""
        self.trees = {source: [] for source in self.controllers}
        for source, family in itertools.product(self.controllers, range(4)):
            answer = subprocess.run(["toruscast", "trees", "--shape", self.shape, "--source", str(source), "--json",
                                     *["--family", str(family)] * (family > 0)], capture_output=True, check=not family)
            if answer.returncode == 0:  # A tiny torus has fewer spares.
                parents = json.loads(answer.stdout.splitlines()[-1])["parents"]
                self.trees[source].append({"source": parents.index([]) if family else source, "family": family, "parents": parents,
                                           "neighbours": [self.neighbours(n) for n in range(size_of(self.shape))]})
                self.recorder.note("trees", **self.trees[source][-1])

    def start_clients(self, rate, seed, watched, peak_mix, with_jobs=True):
        self.watched = sorted(watched)
        self._load = rate, seed, peak_mix
        self.start_load()
        self.subscribers = Clients(subscriber.run, [
            (self.record_folder, n, self.nodes[n].socket) for n in watched])
        self.appliers = Clients(applier.run, [
            (self.record_folder, n, self.nodes[n].socket, seed) for n in self.watched[:1] if with_jobs and not self.trims])
        relays = [n for n in watched if n not in self.controllers]
        self.convergers = Clients(applier.follow_state, [
            (self.record_folder, n, self.nodes[n].socket, seed, n != relays[0]) for n in relays[:2] if self.keepers])
        threading.Thread(target=self._sample, daemon=True).start()

    def start_load(self):
        rate, seed, peak_mix = self._load
        self._quiet.clear()
        self.publishers = Clients(publisher.run, [
            (self.record_folder, n, self.nodes[n].socket, rate / len(self.controllers), seed,
             peak_mix, n in self.keepers, self.trims)
            for n in self.controllers if n in self.nodes])
        self._askers = [threading.Thread(target=self._ask, args=(query, random.Random(seed)), daemon=True)
                        for query in (self._wait_for_all, self._get_any)]
        self._askers += [threading.Thread(target=self._ask, args=(query, random.Random(f"{seed}/{n}")), daemon=True)
                         for n, query in enumerate(self.more_queries)]
        for asker in self._askers:
            asker.start()

    def stop_load(self):
        if not all(asker.is_alive() for asker in self._askers):
            raise RuntimeError("a recording client has failed")
        self._quiet.set()
        self.publishers.finish()
        for asker in self._askers:
            asker.join()

    def _ask(self, query, rng):
        while not self._quiet.wait(0.1):
            query(rng)

    def _wait_for_all(self, rng):
        if local := [n for n in self.controllers if n in self.nodes]:
            queries.publish_and_wait(self.recorder, self.nodes[rng.choice(local)], range(size_of(self.shape)), 1)

    def _get_any(self, rng):
        if self.keepers:
            source = rng.choice(self.keepers)
            key = publisher.slot_key(source, rng.randrange(publisher.SLOTS + 1))  # The last is never published.
            queries.get(self.recorder, rng.choice(list(self.nodes.values())), source, key, rng.random() < 0.5)

    def fetch_state(self, numbers):
        """Asks these nodes for each keeper's oldest key, until they answer."""
        def fetch(pair):
            node, source = self.nodes[pair[0]], pair[1]
            wait_until(lambda: queries.get(self.recorder, node, source, publisher.slot_key(source, 0)))

        since = time.time()
        in_parallel(fetch, itertools.product(numbers, self.keepers))
        self.recorder.note("fetched", since=since, nodes=list(numbers), sources=self.keepers)

    def _sample(self):
        for node in itertools.cycle(self.nodes.values()):
            if self._ending.wait(0.1):
                return
            node.status()

    def probe(self, source, early=False):
        """Publishes one message, and returns {source: its seq} if it is acknowledged in time."""
        heads = {}
        connection = publisher.Connection(
            self.recorder, source, self.nodes[source].socket,
            lambda _, answer: heads.update({str(source): answer["seq"]} if "seq" in answer else {}), early)
        connection.send({"topic": "launch", "key": f"probe-{time.time_ns():x}", "bytes": 2048,
                         "retry_id": False, "valid": True})
        connection.close(wait_s=BOUND_S)
        return heads

    def wait_for(self, numbers, heads, ready=False, linked=False):
        """Waits until these nodes have delivered that far. To get them ready, it skips gaps as an operator would."""
        behind = list(numbers)

        def there(number):
            status = self.nodes[number].status()
            if status and ready and self.trims and self.tells_to_skip and is_behind_retention(status):
                self.nodes[number].skip_gap()
            if not status or (ready and (status["state"] != "ready" or status["log"]["has_holes"])):
                return False
            if linked and not all(link["up"] for link in status["links"]):
                return False
            return all(heads_of(status).get(source, 0) >= seq for source, seq in heads.items())

        def all_there():
            behind[:] = [n for n, done in zip(behind, in_parallel(there, behind)) if not done]
            return not behind

        return wait_until(all_there)

    def settle(self):
        """Waits until a fresh message from each controller is at every node, and all are ready."""
        if not self.wait_for(self.controllers, {}, ready=True):
            return False
        heads = {}
        for answer in in_parallel(self.probe, self.controllers):
            heads |= answer
        if len(heads) < len(self.controllers) or not self.wait_for(self.nodes, heads, ready=True, linked=True):
            return False
        return True

    def finish_clients(self):
        self.subscribers.finish()
        self.appliers.finish()
        self.convergers.finish()
        for clients in self.more_clients:
            clients.finish()

    def finish(self):
        self.finish_clients()
        self._ending.set()
        in_parallel(lambda node: node.end(signal.SIGTERM), self.nodes.values())
        in_parallel(lambda node: node.dump("final"), self.nodes.values())

    def kill(self):
        self._quiet.set()
        self._ending.set()
        for node in self.nodes.values():  # All must end, even if the record can no longer be written.
            self.cleanup.callback(node.end)
        self.cleanup.close()
