"""Episodes for pulled entries, stretches of large messages, and disks that stall or hang. See faults.py."""

import contextlib
import random
import signal
import threading
import time

import publisher
from cluster import in_parallel, wait_until
from faults import ROGUES
from faults_controllers import ControllerFaults

BURST_CONNECTIONS, BURST_MESSAGES = 4, 24


class DataPathFaults(ControllerFaults):
    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        source = self._source = rng.choice(cluster.controllers)
        self._far = [n for n in self.relays if n not in cluster.neighbours(source)]
        # The nodes whose disks will hang. Each gets a subscriber.
        self.hung = {"controller": source, "beside": self._relays_beside(source, 1)[0], "afar": rng.choice(self._far)}
        for number in self._choose_faulty_disks():
            cluster.nodes[number].use_faulty_disk()

    def _choose_faulty_disks(self):
        return self.cluster.nodes

    def deck(self):
        pairs = [("lie", "lie"), ("lie", "slow"), ("pause", "kill"), ("slow", "wipe"), ("mute", "behind")]
        deck = [(self.pair, where, *kinds) for where in ("beside", "afar") for kinds in pairs]
        deck += [(self.two_cables, "corrupt", "delay"), (self.orphan, 0), (self.orphan, 2)]
        deck += [(self.mid_burst, how) for how in ("kill", "kill", "stop", "wipe")]
        endings = ["return", "kill", "stop", "fail"]
        deck += [(self.hang, "controller", ending) for ending in endings]
        for where in ("beside", "afar"):
            deck += [(self.hang, where, ending) for ending in endings]
        deck += [(self.stalls, "kill"), (self.stalls, "lie")]
        self.rng.shuffle(deck)
        return [(self.calm,)] + deck  # First, so that no spare trees are still open.

    def calm(self):
        """Counts the bytes that each node takes in while nothing is wrong."""
        def counts(number):
            status = self.cluster.nodes[number].status()
            return sum(link["bytes_received"] for link in status["links"]), status["payload_bytes_delivered"]

        time.sleep(1)
        seconds, before = [], in_parallel(counts, self.relays)
        for _ in range(4):
            time.sleep(1)
            after = in_parallel(counts, self.relays)
            seconds += [[new[0] - old[0], new[1] - old[1]] for old, new in zip(before, after)]
            before = after
        self._note("calm", seconds=seconds)

    def pair(self, where, *kinds):
        """Two faults during a burst, beside a controller or around a node that is not.

        A node that is "slow" runs for a fifth of the time. One that is "behind" or wiped catches up meanwhile.
        """
        centre = self._source if where == "beside" else self.rng.choice(self._far)
        candidates = [n for n in self._relays_beside(centre, len(self.relays)) if where == "beside" or n in self._far]
        faulty = dict(zip(candidates, kinds))
        returning = {n: "wipe" if kind == "wipe" else "kill" for n, kind in faulty.items() if kind in ("wipe", "behind")}
        lasting = {n: kind for n, kind in faulty.items() if kind in ("pause", "kill", *ROGUES)}
        with self._slowed([n for n, kind in faulty.items() if kind == "slow"]), self._held(lasting, "lie" in kinds):
            with self._held(returning):
                self._burst(self._source)
            self._burst(self._source)
            self._show_progress(list(faulty))

    def mid_burst(self, how):
        """A controller ends amid messages of 64 KiB, beside a dead neighbour. All are then retried."""
        controller = self.cluster.nodes[self.rng.choice(self.cluster.controllers)]

        def end():
            controller.end(signal.SIGTERM if how == "stop" else signal.SIGKILL)

        with self._held(dict.fromkeys(self._relays_beside(controller.id, 1), "kill")):
            messages = self._burst(controller.id, end)
            controller.dump("crashed")
            if how == "wipe":
                controller.wipe()
            controller.start()
            self._expect_publishes(controller.id)
            self._send(controller.id, messages, lambda *_: None)

    def hang(self, where, ending, mode="hung"):
        """A quick disk hangs. Two more nodes are paused, so that somebody depends on that node.

        Beside the controller, that is the controller, which needs its word. Afar it is a neighbour,
        which needs what it relays. Returns where the write hung.
        """
        node, claims = self.cluster.nodes[self.hung[where]], {}
        dependent = self._source if where == "beside" else None
        if where == "afar":
            dependent = self.rng.choice([n for n in self.cluster.neighbours(node.id) if n in self._starvable])
        paused = [n for n in self._relays_beside(dependent, 3) if n != node.id][:2] if dependent is not None else []
        with self._held(dict.fromkeys(paused, "pause")):
            time.sleep(0.3)
            node.set_disk(mode)
            since = time.time()
            if not wait_until(node.disk_hangs_on):
                raise RuntimeError("the daemon wrote nothing to its faulty disk")
            if mode == "blocking":  # Writes that were not asynchronous went through until now.
                since = time.time()
            unanswered = 0
            for _ in range(10):
                unanswered += not node.status()
                if where == "afar":
                    self.cluster.nodes[dependent].status()
                time.sleep(0.15)
            if where == "controller":
                self._show_progress([node.id])
            elif where == "beside":
                self._note("held", since=since, faulty=[node.id, *paused], down=paused, gagged=dependent)
            else:
                claims = {"dependent": dependent, "source": self._source}
            thread = node.disk_hangs_on()
            self._note("hung", since=since, node=node.id, thread=thread, unanswered=unanswered, **claims)
            self._end_hang(node, ending)
        return thread

    def _end_hang(self, node, ending):
        if ending == "return":
            return node.set_disk("quick")
        if ending == "stop":
            threading.Timer(0.5, node.set_disk, ["quick"]).start()
            node.end(signal.SIGTERM)
            time.sleep(0.5)
        elif ending == "kill":  # The write that hangs is lost, as it would be in a power cut.
            node.end()
        else:
            node.fail_disk()
        node.dump("crashed")
        node.set_disk("quick")
        node.start()

    def stalls(self, kind):
        """Every disk stalls again and again, with two faults on top."""
        for node in self.cluster.nodes.values():
            node.set_disk("stalling")
        self._burst(self._source)
        time.sleep(3)
        self._within_budget(dict.fromkeys(self._relays_beside(self._source, 2), kind), stolen=kind == "lie")
        for node in self.cluster.nodes.values():
            node.set_disk("quick")

    def _burst(self, source, interrupt=None):
        """Publishes messages of 64 KiB as fast as it can. `interrupt` is called after some of the answers."""
        prefix, answers = f"burst-{time.time_ns():x}", threading.Semaphore(0)
        messages = [{"topic": "launch", "key": f"{prefix}-{number}", "bytes": publisher.MAX_BYTES, "retry_id": True,
                     "valid": True} for number in range(BURST_CONNECTIONS * BURST_MESSAGES)]
        sender = threading.Thread(target=self._send, args=(source, messages, lambda *_: answers.release()))
        sender.start()
        if interrupt:
            for _ in range(self.rng.randint(1, len(messages) // 2)):
                answers.acquire()
            interrupt()
        sender.join()
        return messages

    def _send(self, source, messages, answered):
        def send(share):
            connection = publisher.Connection(self.cluster.recorder, source, self.cluster.nodes[source].socket, answered)
            for message in share:
                connection.send(message)
            connection.close(wait_s=30)

        in_parallel(send, [messages[first::BURST_CONNECTIONS] for first in range(BURST_CONNECTIONS)])

    @contextlib.contextmanager
    def _slowed(self, numbers):
        def throttle(node, rng):
            while not over.is_set():
                node.pause()
                time.sleep(pause_s := rng.uniform(0.002, 0.05))
                node.resume()
                time.sleep(pause_s / 4)

        over = threading.Event()
        threads = [threading.Thread(target=throttle, args=(self.cluster.nodes[n], random.Random(self.rng.random())),
                                    daemon=True) for n in numbers]
        for thread in threads:
            thread.start()
        yield
        over.set()
        for thread in threads:
            thread.join()
