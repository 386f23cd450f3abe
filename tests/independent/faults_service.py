"""Episodes in which a node must go on serving, and tell the truth, while it is busy or damaged. See faults.py.

They count work where they can and time nothing, so that a slow machine makes them longer and does not fail them.
"""

import contextlib
import re
import resource
import struct
import time

import publisher
import queries
import raw_client
import subscriber
from cluster import Clients, wait_until
from evidence import BOUND_S, FIRST_SCRUB_S, MOST_OF_LOG_READ, STALE_S
from faults_controllers import ControllerFaults
from node import heads_of
from raw_client import RawClient, RawPublisher

MOST_TURNS = 1000  # that a subscriber is given to draw level
PUBLISHERS, TABLES_EACH = 128, 13  # 104 MiB, which is well over the 64 MiB that a start scans
CROWD = 1200  # A node keeps 1,024 clients.
KILLS = 5
# 4,000 of these a second overdraw an account. A liar on a busy machine may not send enough of the cheaper forms.
DEAR_FORMS = ("roll-call", "rows-wanted")


def connects_of(status):
    return [link["connects"] for link in status["links"]]


class ServiceFaults(ControllerFaults):
    def __init__(self, cluster, rng):
        self._source = cluster.nodes[cluster.keepers[0]]
        far = [n for n in cluster.nodes if n not in (*cluster.controllers, *cluster.neighbours(self._source.id))]
        # The first of these has all the subscribers. The second is restarted, and the third has the bad disk and cables.
        self.read_node, self._restarted, self._slow = (cluster.nodes[n] for n in rng.sample(far, 3))
        super().__init__(cluster, rng)
        self._slow.use_faulty_disk()
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    def _choose_hubs(self):
        return [self._slow.id]

    def deck(self):
        deck = [(self.crowd,), (self.rot_in_place,), (self.hung_disk,), (self.slow_cables,), (self.thaw,),
                (self.frame_flood, "roll-call"), (self.missing_state,)]
        self.rng.shuffle(deck)
        return [(self.backlog,), *deck, (self.kills,), (self.full_disk,)]  # The backlog fills the logs for the rest.

    def backlog(self):
        """Many publishers send tables to a controller that has no majority, and then one sends a small order."""
        neighbours = self.cluster.neighbours(self._source.id)
        paused = [n for n in neighbours if n in self.relays][:len(neighbours) // 2]
        with contextlib.ExitStack() as stack:
            *senders, small = (self._connect(stack, RawPublisher, self._source, self.cluster.recorder)
                               for _ in range(PUBLISHERS + 1))
            for sender in (*senders, small):  # The daemon now knows each of them for a publisher.
                sender.publish("hello", 0)
            self._await_acks([*senders, small])
            with self._held(dict.fromkeys(paused, "pause")):
                for sender in senders * TABLES_EACH:
                    sender.publish("table", publisher.MAX_BYTES)
                time.sleep(1.5)  # A client that counts as stalled is disconnected after a second.
                blocked = sum(sender.step() and bool(sender.unsent) for sender in senders)
                small.publish("order", 200)
                self._source.status()  # By its answer, the daemon has seen the order.
                # The subscriber begins level with its node. One that came later would be reading history from the disk.
                turns = []
                draw_level, greedy = self._follow(stack, turns)
                draw_level()
                assert turns.pop() < MOST_TURNS, "the subscriber did not draw level with a quiet node"
            for reader in greedy:
                reader.subscribe(from_start=True, with_data=True)
            self._await_acks([*senders, small], draw_level)
        tables = [seq for sender in senders for seq in sender.seqs[1:]]
        self._note("backlog", source=self._source.id, publishers=PUBLISHERS, blocked=blocked,
                   dropped=sum(bool(sender.waiting) for sender in (*senders, small)),
                   table_bytes_before_order=publisher.MAX_BYTES * sum(seq < small.seqs[-1] for seq in tables))
        self._note("followed", node=self.read_node.id, turns=turns)

    def _follow(self, stack, turns):
        """Returns a function that counts the answers to `status` that it takes for a subscriber to draw level.

        It also returns eight clients that are to read the whole log meanwhile, with its data.
        """
        asker, live, *greedy = (self._connect(stack, RawClient, self.read_node) for _ in range(10))
        live.subscribe(from_start=True, with_data=False)
        seen = {}

        def draw_level():
            for reader in greedy:
                with contextlib.suppress(BlockingIOError):
                    reader.socket.recv(4 << 20)
            head, count = heads_of(asker.status())[str(self._source.id)], 0
            while count < MOST_TURNS:
                seen.update(struct.unpack_from("<IQ", fields) for kind, fields in live.replies()
                            if kind == raw_client.DELIVERY)
                if seen.get(self._source.id, 0) >= head:
                    break
                asker.status()
                count += 1
            if head > seen.get("head", 0):  # A sample in which the node had nothing new shows nothing.
                turns.append(count)
            seen["head"] = head

        return draw_level, greedy

    def crowd(self):
        """More clients than a node keeps sit on a controller, idle or subscribed."""
        for subscribes in (False, True):
            with contextlib.ExitStack() as stack:
                crowd = []
                for _ in range(CROWD):
                    crowd.append(self._connect(stack, RawClient, self._source))
                    if subscribes:
                        crowd[-1].subscribe(from_start=False, with_data=False)
                        if len(crowd) % 50 == 0:  # Or they would make room for each other while they count as idle.
                            crowd[-1].await_reply()
                code, said = queries.check(self._source)
                published = bool(self.cluster.probe(self._source.id))
                goodbyes = sum(any(kind == raw_client.GOODBYE for kind, _ in client.replies()) for client in crowd)
            self._note("crowded", node=self._source.id, code=code, said=said, published=published, goodbyes=goodbyes)

    def rot_in_place(self):
        """Bits flip in old entries of a running node, and a subscriber then reads its whole log."""
        node = self.read_node
        with self._rotten(node, "read") as heads:
            after = dict.fromkeys(heads, 0)
            Clients(subscriber.read_back, [(self.cluster.record_folder, node.id, node.socket, after, heads)]).finish()

    @contextlib.contextmanager
    def _rotten(self, node, found_by):
        before = node.status()
        flips = node.rot_messages(self.rng, b"table-", count=3)
        since = time.time()
        yield heads_of(before)
        wait_until(lambda: (status := node.status()) and not status["log"]["has_holes"])
        heads = self.cluster.probe(self._source.id)
        self.cluster.wait_for([node.id], heads)
        after = node.status()
        self._note("rotted", since=since, node=node.id, heads=heads, retain_bytes=0)
        self._note("repaired", since=since, node=node.id, found_by=found_by, flips=flips,
                   found=after["log"].get("damaged_entries", 0), has_holes=after["log"]["has_holes"],
                   lost=after["log"]["lost"], connects=[connects_of(before), connects_of(after)])

    def kills(self):
        """A node with a long log is killed again and again.

        A start also scans the segments that have the only copy of some state, until that is saved. So this goes on
        until one start has read little.
        """
        node, reads = self._restarted, []
        deadline = time.time() + BOUND_S
        while len(reads) < KILLS or (min(reads) > node.log_bytes() * MOST_OF_LOG_READ and time.time() < deadline):
            node.end()
            node.start()
            wait_until(node.status)
            reads.append(node.bytes_read())
            time.sleep(self.rng.uniform(0, 0.2) if len(reads) < KILLS else 1)
        closed = [path for path in node.data.glob("segment-*") if not path.suffix]
        self._note("started", node=node.id, reads=reads, log_bytes=node.log_bytes(),
                   stubs=sum(path.stat().st_size < 2**20 for path in closed))

    def full_disk(self):
        """A node starts on a disk with no free byte. The disk then goes, and the node's old one comes back."""
        node, edit = self._restarted, ("retain_bytes = 0\n", f"retain_bytes = {8 << 30}\n")
        node.end()
        node.snapshot()
        node.edit_config(*edit)
        with node.on_a_full_disk():
            node.start()
            heads = self.cluster.probe(self._source.id)
            serves = self.cluster.wait_for([node.id], heads, ready=True)
            self._note("full", node=node.id, serves=serves and bool(heads))
            self._await_check(node, "small disk", 1, "disk")
            node.end()
        node.rollback()
        node.edit_config(*edit[::-1])
        node.start()

    def hung_disk(self):
        node = self._slow
        node.set_disk("hung")
        with self._lagging(node, "hung disk") as ask:
            self._await_check(node, "hung disk", 2, "disk", ask)
        node.set_disk("quick")

    def missing_state(self):
        """A node that may keep one key cannot hold the state of a controller that has more."""
        node = self._restarted
        wait_until(lambda: any(kept["keys"] > 1 for kept in node.status()["kept"]))
        for record in node.data.glob("max-state-keys-*"):  # or it would keep its former limit
            record.unlink()
        self._set_own_limits([node], "--max-state-keys", "1")
        self._await_check(node, "missing state", 1, "state")
        self._set_own_limits([node])

    def slow_cables(self):
        """Each of a node's cables passes at most 64 KiB in 0.2 s, and the controller sends several times as much."""
        node = self._slow
        with contextlib.ExitStack() as stack:
            sender = self._connect(stack, RawPublisher, self._source, self.cluster.recorder)
            stack.enter_context(self._spoiled(node.id, ["delay"] * len(self.cluster.neighbours(node.id))))
            ask = stack.enter_context(self._lagging(node, "slow cables"))
            acknowledged, deadline = [], time.time() + BOUND_S
            while time.time() < deadline:
                for _ in range(16 * (len(acknowledged) < 12)):
                    sender.publish("slow", publisher.MAX_BYTES)
                self._await_acks([sender])
                acknowledged.append((time.time(), sender.seqs[-1]))
                old = max((seq for t, seq in acknowledged if t < time.time() - STALE_S - 0.5), default=0)
                if ask() < old:
                    break
                time.sleep(0.05)

    def thaw(self):
        """A request waits for a node that is paused, though for less time than it takes its links to fall."""
        node = self._slow
        with contextlib.ExitStack() as stack, self._lagging(node, "pause"):
            client = self._connect(stack, RawClient, node)
            client.status()
            node.pause()
            self.cluster.probe(self._source.id)
            time.sleep(STALE_S + 0.1)
            since = time.time()
            client.request(raw_client.STATUS)
            node.resume()
            node.note_status(client.await_status(), since)

    def frame_flood(self, form):
        """A liar floods its neighbours with one kind of frame. The lab's rogue does that only as a controller."""
        liar = self.cluster.controllers[0]
        victims = [self.cluster.nodes[n] for n in self.cluster.neighbours(liar)]

        def overdrafts():
            return sum(link.get("overdrafts", 0) for victim in victims
                       for link in (victim.status() or {"links": []})["links"] if link["neighbour"] == liar)

        before = overdrafts()
        with self._held({liar: "mute"}):
            wait_until(self.cluster.nodes[liar].status)
            self.cluster.nodes[liar].act({"kind": "frame-flood", "form": form})
            if form in DEAR_FORMS:
                wait_until(lambda: overdrafts() > before)
                self._note("frame_flood", node=liar, form=form, overdrafts=overdrafts() - before)
            time.sleep(1)
            self._show_progress([liar])

    @contextlib.contextmanager
    def _lagging(self, node, cause):
        """Gives a function that asks the node for a key and its status, and returns its head."""
        def ask():
            queries.get(self.cluster.recorder, node, self._source.id, publisher.slot_key(self._source.id, 0))
            status = node.status()
            return heads_of(status)[str(self._source.id)] if status else float("inf")

        since = time.time()
        yield ask
        self._note("lagged", since=since, node=node.id, source=self._source.id, cause=cause)

    def _await_check(self, node, trouble, code, word, meanwhile=lambda: None):
        answers = []

        def is_told():
            meanwhile()
            answers.append(queries.check(node))
            return answers[-1][0] == code and word in answers[-1][1]

        wait_until(is_told)
        self._note("checked", node=node.id, trouble=trouble, code=answers[-1][0], said=answers[-1][1])

    @staticmethod
    def _connect(stack, kind, *arguments):
        client = kind(*arguments)
        stack.callback(client.socket.close)
        return client

    @staticmethod
    def _await_acks(senders, meanwhile=lambda: time.sleep(0.005)):
        """Gives up only when nothing has been acknowledged for BOUND_S."""
        count, deadline = -1, 0
        while any([sender.step() for sender in senders]):
            if count < (count := sum(len(sender.seqs) for sender in senders)):
                deadline = time.time() + BOUND_S
            if time.time() > deadline:
                return
            meanwhile()


class LongServiceFaults(ServiceFaults):
    """Adds what takes over a minute, or needs six links a node."""

    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        for node in cluster.nodes.values():
            node.edit_config("scrub_bytes_per_s = 4194304\n", "scrub_bytes_per_s = 33554432\n")

    def deck(self):
        # The first of these restart several nodes, which is quicker while the logs are short.
        deck = [(self.mended_beside_a_villain, kind) for kind in ("wipe", "lie")]
        deck += [(self.frame_flood, form) for form in ("large-copy", "backfill-request", "rows-wanted")]
        return deck + super().deck() + [(self.scrub,)]

    def scrub(self):
        """Bits flip where nobody reads."""
        node = self._slow
        with self._rotten(node, "scrub"):
            passes, deadline = node.status()["log"]["scrub_passes"], time.time() + 2 * FIRST_SCRUB_S + BOUND_S
            while time.time() < deadline:  # A pass that is under way may have been there already.
                log = node.status()["log"]
                if log["damaged_entries"] >= 3 or log["scrub_passes"] > passes + 1:
                    break
                time.sleep(0.5)

    def mended_beside_a_villain(self, kind):
        """While a controller equivocates, its neighbour is reimaged, or lies and is repaired. Then another node lies.

        The controller then restarts honestly, which has to do, unless that neighbour has come back among rival locks.
        The manual then asks for a revocation: see known issue 130.
        """
        villain = self._villain
        key = {villain.id: str(villain.folder / "signing.key")}
        beside, afar = self._accomplice("beside"), self._accomplice("afar")

        def forgot():
            status = self.cluster.nodes[beside[0]].status()
            return status and any(source["forgot"] for source in status["sources"])

        def abstains():
            status = self.cluster.nodes[beside[0]].status()
            return status and any(source["abstains"] for source in status["sources"])

        with self._compromised([]):
            villain.act({"kind": "equivocate", "until_unix_ns": time.time_ns() + 120 * 10**9})
            for kinds in (dict.fromkeys(beside, kind), dict.fromkeys(afar, "lie")):
                time.sleep(0.5)
                with self._held(kinds, key):
                    time.sleep(self.rng.uniform(1, 2) * ("lie" in kinds.values()))
            villain.act()
            villain.end()
            villain.start()
            ready = self.cluster.wait_for([villain.id], {}, ready=True)
            if not ready and self._villain_names_locks() and (forgot() if kind == "wipe" else abstains()):
                print(time.strftime("%T"), f"  neighbours of {villain.id} are locked, so it is revoked", flush=True)
                villain.end()
                self._fence_and_replace([])
                self._publish_state_again()
            else:
                self._last_seq = max(self.cluster.probe(villain.id).values(), default=0)
        # A node that does not answer has not shown that it remembers.
        self._note("remembered", node=beside[0], forgot=not wait_until(lambda: forgot() is False))

    def _villain_names_locks(self):
        """Whether it says that neighbours are locked, although it has links to all of them."""
        status = self._villain.status()
        return status and status["state"] == "recovering" and all(link["up"] for link in status["links"]) and re.search(
            r"on which nodes \d[\d, ]* are locked", status["reason"])
