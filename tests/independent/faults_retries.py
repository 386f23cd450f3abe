"""Episodes in which orders are retried, fail over or wait for long, also from C++ programs. See faults.py."""

import concurrent.futures
import contextlib
import hashlib
import itertools
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import publisher
import queries
import record
from cluster import Cluster, wait_until
from evidence import BOUND_S
from faults_cuts import NetworkFaults
from launchers import Desk, Message, outcomes_of, toruscast

TOPIC = "chores"
LATER_ORDERS = 5200  # more than a node keeps the results of
WAITS_FOR = {"staged": "plan", "after-staged": "staged", "slow": "", "after-slow": "slow"}
# A run whose key begins with "slow" lasts for as long as the file in $1 exists.
HANDLER = 'case $TORUSCAST_KEY in slow*) while [ -e "$1" ]; do sleep 0.1; done;; esac; echo "$TORUSCAST_KEY" >> "$2"'


class RetryFaults(NetworkFaults):
    TABLES = [{"topics": [TOPIC]}, {"topics": [TOPIC], "state_topics": ["state"]}, {"state_topics": ["state", "plans"]}]

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        super().__init__(cluster, rng)
        self._first, self._second, self._keeper = (cluster.nodes[n] for n in cluster.controllers)
        self._pair = [self._first.id, self._second.id]
        self._sockets = [self._first.socket, self._second.socket]
        self._desk = Desk(cluster.record_folder, len(cluster.nodes), random.Random(rng.random()))
        self._first.use_faulty_disk()

    def deck(self) -> list[tuple[Any, ...]]:
        deck = [(self.retry_beside_its_first_try,), (self.retry_through_a_cut_controller,), (self.waiting_jobs,),
                (self.jobs_that_name_a_table_fail_over,)]
        deck += [(self.restart_under_cpp_publishers, hang) for hang in ("disk", "daemon") * 4]
        self.rng.shuffle(deck)
        return [*deck, (self.hasty_large_orders,)]

    def retry_beside_its_first_try(self) -> None:
        """A large order waits for paused neighbours in one connection, and is retried in haste in another."""
        order = self._desk.make(TOPIC, [self._first.id], [], bytes=200_000, retry_id=True)
        paused = self._relays_beside(self._first.id, len(self.cluster.neighbours(self._first.id)) // 2)
        with concurrent.futures.ThreadPoolExecutor() as pool, self._held(dict.fromkeys(paused, "pause")):
            pool.submit(queries.publish, self.cluster.recorder, self._first, order, wait_s=BOUND_S)
            time.sleep(1)
            self._try_large(order, 2, max_wait=1)

    def retry_through_a_cut_controller(self) -> None:
        """The first controller dies with a job unanswered. The second is cut off, and lacks the table that it names."""
        with self._lone_publisher() as client:
            with self._cut_off([self._second.id]):
                job = self._desk.make(TOPIC, self._pair, [], after=self._plan())
                time.sleep(1)
                self._first.set_disk("hung")
                self._try(job, lambda: client.publish(**self._desk.arguments(job), timeout=2))
                with self._held({self._first.id: "kill"}):
                    self._first.set_disk("quick")
                    self._try(job, lambda: client.publish(**self._desk.arguments(job), timeout=6))

    def jobs_that_name_a_table_fail_over(self) -> None:
        """Their controller is cut off, and so lacks that table."""
        with self._lone_publisher() as client:
            def launch() -> bool:
                job, since = self._desk.make(TOPIC, self._pair, [], after=plan), time.time()
                if place := self._try(job, lambda: client.publish(**self._desk.arguments(job), timeout=BOUND_S)):
                    self._note("launched", since=since, source=place[0])
                return bool(place)

            with self._cut_off([self._first.id]):
                since, plan = time.time(), self._plan()
                wait_until(launch)
                self._note("failed_over", since=since, source=self._first.id)

    def waiting_jobs(self) -> None:
        """Jobs wait for a running one and for a table, while their node runs thousands of others and then restarts."""
        node, name = self.cluster.nodes[self.rng.choice(self.relays)], f"{time.time_ns():x}"
        hold, ran = node.folder / "hold", node.folder / f"ran-{name}"
        hold.touch()
        ran.touch()
        with contextlib.ExitStack() as stack:
            for topic in (TOPIC, "plans"):
                process = stack.enter_context(subprocess.Popen(
                    ["toruscast", "apply", "--socket", node.socket, "--cursor", node.folder / f"{topic}.cursor",
                     "--topic", topic, *["--jobs", "4"] * (topic == TOPIC), "--", "sh", "-c", HANDLER, "sh", hold, ran],
                    stderr=subprocess.DEVNULL))
                stack.callback(process.terminate)
            stack.callback(hold.unlink, missing_ok=True)
            wait_until(lambda: {TOPIC, "plans"} <= {each["topic"] for each in node.status()["appliers"]})
            places: dict[str, tuple[int, int]] = {"plan": self._plan("slow")}
            with toruscast.Publisher(self._first.socket) as client:
                for key, after in WAITS_FOR.items():
                    job = self._desk.make(TOPIC, [self._first.id], [], key=f"{key}-{name}", targets=[node.id],
                                          **{"after": places[after]} if after else {})
                    places[key] = self._try(job, lambda: client.publish(**self._desk.arguments(job)))
                for _ in range(LATER_ORDERS):
                    client.send(**self._desk.arguments(self._desk.make(TOPIC, [self._first.id], [], bytes=8,
                                                                       targets=[node.id])))
            runs = -1
            while runs < (runs := len(ran.read_text().split())) < LATER_ORDERS:
                wait_until(lambda: len(ran.read_text().split()) > runs)
            time.sleep(2)
            node.end(signal.SIGTERM)
            node.start()
            self.cluster.settle()
            time.sleep(2)
            hold.unlink()
            for key, (_, seq) in list(places.items())[1:]:
                _, answer = queries.ask(self._first, "applied", str(seq), "--wait", "--timeout", str(BOUND_S),
                                        wait_s=BOUND_S + 5)
                self._note("waited", key=key, later_runs=runs, outcomes=outcomes_of(answer) if answer else [],
                           runs=ran.read_text().split().count(f"{key}-{name}"))

    def restart_under_cpp_publishers(self, hang: str) -> None:
        """They pipeline orders and know both controllers. The first hangs, and is stopped meanwhile."""
        stop, node = threading.Event(), self._first
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            programs = [pool.submit(self._publish_in_cpp, stop) for _ in range(6)]
            time.sleep(self.rng.uniform(0.3, 0.4))
            node.set_disk("hung") if hang == "disk" else node.pause()
            time.sleep(0.5)
            process, ending = node.process, pool.submit(node.end, signal.SIGTERM)
            time.sleep(1.5)
            node.set_disk("quick") if hang == "disk" else os.kill(process.pid, signal.SIGCONT)
            ending.result()
            stop.set()
            node.start()
        for program in programs:
            program.result()

    def hasty_large_orders(self) -> None:
        """Each is given up after a moment and retried at once, five times. Every node must then hand them all over."""
        source, pace_s, seqs = self._first.id, 0.1, [self.cluster.probe(self._first.id)[str(self._first.id)]]

        def publish(_: int) -> None:
            nonlocal pace_s
            order = self._desk.make(TOPIC, [source], [], bytes=66_000)
            for timeout in [*(self._desk.rng.random() * pace_s * 0.7 for _ in range(5)), BOUND_S]:
                since = time.time()
                if place := self._try_large(order, timeout):
                    pace_s = 0.8 * pace_s + 0.2 * (time.time() - since) * (1 if timeout == BOUND_S else 1.3)
                    return seqs.append(place[1])

        def follow(number: int) -> None:
            reached, handed, socket = seqs[0], set(), self.cluster.nodes[number].socket
            with toruscast.Subscriber(socket, after={source: reached}, topics=TOPIC) as stream:
                while reached < max(seqs) and (order := stream.next(BOUND_S)):
                    if order.source == source:
                        handed.add(reached := order.seq)
            self._note("handed_over", node=number, source=source, lacks=sorted(set(seqs[1:]) - handed))

        end = time.time() + 25
        with concurrent.futures.ThreadPoolExecutor(len(self.cluster.nodes)) as pool:
            while time.time() < end and len(seqs) < 400:
                list(pool.map(lambda _: [publish(n) for n in range(5)], range(3)))
            list(pool.map(follow, self.cluster.nodes))

    @contextlib.contextmanager
    def _lone_publisher(self) -> Iterator[Any]:
        """The steady load rests. It would stall a controller that is cut off, and so tell the publisher to leave."""
        self.cluster.stop_load()
        with contextlib.closing(toruscast.ReconnectingPublisher(self._sockets)) as client:
            time.sleep(2)
            yield client
        self.cluster.start_load()

    def _plan(self, name: str = "quick") -> tuple[int, int]:
        plan = self._desk.make("plans", [self._keeper.id], [], slot=name)
        with toruscast.Publisher(self._keeper.socket) as client:
            return client.publish(**self._desk.arguments(plan), timeout=BOUND_S)

    def _try(self, message: Message, call: Callable[[], tuple[int, int]]) -> Any:
        """Returns the source and seq, or None."""
        since = time.time()
        try:
            place = call()
        except toruscast.Error as error:
            return self._desk.failed(message, error)
        self._desk.acknowledged(message, since, place)
        return place

    def _try_large(self, order: Message, timeout: float, **options: Any) -> Any:
        def call() -> tuple[int, int]:
            with toruscast.Publisher(self._first.socket, **options) as client:
                return client.publish_large(TOPIC, order["key"], publisher.payload_of(order), id=order["key"],
                                            timeout=timeout)

        return self._try(order, call)

    def _publish_in_cpp(self, stop: threading.Event) -> None:
        """tests/cluster/scripted_client.cc makes one call for each line. Its orders are empty."""
        with subprocess.Popen(["scripted_client", "ReconnectingPublisher", *self._sockets], stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, text=True) as program:
            program.stdout.readline()
            for name in itertools.takewhile(lambda _: not stop.is_set(), iter(lambda: os.urandom(8).hex(), None)):
                marks = {key: record.fingerprint(TOPIC, key, hashlib.sha256().hexdigest())
                         for key in (f"cpp-{name}-{n}" for n in range(4))}
                for (key, mark), source in itertools.product(marks.items(), self._pair):
                    self._note("send", source=source, fingerprint=mark,
                               message={"topic": TOPIC, "key": key, "valid": True, "recurs": True, "bytes": 0})
                print(*(f"send {TOPIC} {key} {key}" for key in marks), *["answer"] * len(marks), sep="\n",
                      file=program.stdin, flush=True)
                replies = [program.stdout.readline().strip() for _ in range(2 * len(marks))]
                for mark, answer in zip(marks.values(), replies[len(marks):]):
                    self._note("answered", fingerprint=mark, sources=self._pair, answer=answer)
