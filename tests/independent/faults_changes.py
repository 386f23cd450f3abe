"""Episodes in which the operator changes the cluster: its manifest, its keys and its numbering. See faults.py."""

import concurrent.futures
import contextlib
import hashlib
import re
import shutil
import signal
import subprocess
import time

import keys
import network
import publisher
import queries
import sites
from cluster import in_parallel, listed_controllers, wait_until
from evidence import BOUND_S, REFUSALS, STALE_S, seq_of_fence
from faults_cuts import message
from faults_features import FeatureFaults
from node import ask_status
from record import fingerprint

UNUSED_SEQS = 100_000  # that a successor leaves out by default


def edit(file, old, new):
    text = file.read_text()
    if old not in text:
        raise RuntimeError(f"{file} lacks {old}")
    file.write_text(text.replace(old, new, 1))


class ChangeFaults(FeatureFaults):
    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        self._site, self._carrier = cluster.folder / "site", cluster.nodes[cluster.controllers[0]]
        self._inventory = self._site / "inventory.toml"
        self._program = "toruscast"  # that signs and pushes

    def deck(self):
        deck = [(self.topic_comes_and_goes,), (self.controller_comes_and_goes,), (self.rival_drafts,),
                (self.carrier_dies,), (self.new_keys,), (self.swapped_cables,), (self.revoke_plane,),
                (self.take_over, "kill")]
        self.rng.shuffle(deck)
        return [(self.foreign_site,), *deck, (self.reimage_after_changes,), (self.renumber,), (self.read_everywhere,)]

    def topic_comes_and_goes(self):
        """Both changes are pushed beside a liar, while another node is cut off."""
        liar, away = self._relays_beside(self._carrier.id, 2)
        with self._procedure("topic"), self._held({liar: "lie"}), self._cut_off([away]):
            edit(self._inventory, '"orders"', '"orders", "passing"')
            self._push(self._carrier, self._sign(), faulty=[liar, away])
            self._publish(self._carrier.id, [message("passing", "added")])
            edit(self._inventory, ', "passing"', "")
            self._push(self._carrier, self._sign(), faulty=[liar, away])
            self._publish(self._carrier.id, [message("passing", "retired", valid=False)])
            time.sleep(STALE_S)
            self._survey([away])

    def controller_comes_and_goes(self):
        """It is added and removed twice. Its stream must then outlast the renumbering."""
        host = self.cluster.nodes[self.rng.choice(self.relays)]
        self.relays.remove(host.id)  # Its stream stays, and other episodes take a relay to have none.
        before = self._inventory.read_text()

        def add():
            self._inventory.write_text(f'{before}\n[[controller]]\nhost = "cn{host.id}"\ntopics = ["launch"]\n')
            change = self._sign()
            shutil.copy(self._site / f"hosts/cn{host.id}/signing.key", host.folder)
            self._push(self._carrier, change)
            self._expect_publishes(host.id)

        with self._procedure("controller"):
            for _ in range(2):
                add()
                self._inventory.write_text(before)
                change = self._sign()
                self._publish(host.id, [message("launch", "newcomer") for _ in range(50)])
                self._push(self._carrier, change)

    def rival_drafts(self):
        """Two copies of the site's folder each sign the next version, and both are pushed at once."""
        folders = [self._site, shutil.copytree(self._site, self.cluster.folder / "copy")]
        for folder in folders:
            edit(folder / "inventory.toml", '"orders"', f'"orders", "{folder.name}"')
        drafts = list(zip([self._carrier, self._keeper], map(self._sign, folders)))
        codes = in_parallel(lambda draft: self._push(*draft, expected=None), drafts)
        self._note("drafts", codes=codes)
        if codes[0] != 0:
            shutil.rmtree(self._site)
            folders[1].rename(self._site)

    def carrier_dies(self):
        """The controller dies amid the push, and the same file is pushed on another."""
        edit(self._inventory, '"orders"', '"orders", "orphan"')
        change = self._sign()
        with self._procedure("push"), concurrent.futures.ThreadPoolExecutor() as pool:
            self._announce(self._carrier, change)
            pool.submit(queries.ask, self._carrier, "config", "push", change)
            time.sleep(self.rng.uniform(0.01, 0.08))
            with self._held({self._carrier.id: "kill"}):
                self._push(self._keeper, change, faulty=[self._carrier.id])

    def foreign_site(self):
        """Somebody without our keys sets up a site of the same name. It pushes a change, and plugs a host in."""
        folder = self.cluster.folder / "foreign"
        folder.mkdir()
        sites.toruscast("init", shutil.copy(self._inventory, folder))
        edit(folder / "inventory.toml", '"orders"', '"orders", "forbidden"')
        self._push(self._carrier, self._sign(folder), expected=False)
        victim = self.rng.choice(self.relays)
        self._impersonate("stranger", victim, folder / f"hosts/cn{victim}")

    def new_keys(self):
        """One change replaces every node key and every signing key, while a node is down. A thief has its old key."""
        away = self.cluster.nodes[self.rng.choice(self.relays)]
        loot = shutil.copytree(self._site / f"hosts/cn{away.id}", self.cluster.folder / "loot")
        with self._procedure("keys"), self._held({away.id: "kill"}):
            for number, node in self.cluster.nodes.items():
                keys.make(self.cluster, node, "node", *["signing"] * (number in self.cluster.controllers))
            self._push(self._carrier, self._sign(), faulty=[away.id])
            self._show_progress([away.id])
        self.cluster.settle()
        self._impersonate("old key", away.id, loot)

    def swapped_cables(self):
        """A node dials only on its + ports, so only their addresses can stand in for cables."""
        node = self.cluster.nodes[self.rng.choice(self.relays)]
        sound = node.config_file.read_text()
        ends = self.rng.sample([n for n in self.cluster.neighbours(node.id)
                                if f'{network.address(node.id, n)}"\nport = "+' in sound], 2)
        one, other = (network.address(node.id, n) for n in ends)
        with self._held({node.id: "kill"}):
            self._await_unlinked(node.id, ends)
            node.config_file.write_text(other.join(part.replace(other, one) for part in sound.split(one)))
        self._watch_refusals("swapped cables", node.id, node.socket, ends)
        with self._held({node.id: "kill"}):
            node.config_file.write_text(sound)

    def revoke_plane(self):
        """An honest controller is revoked while it is cut off with its plane, where it goes on taking orders."""
        villain, since = self._villain, time.time()
        reinstall = keys.make_successor(self.cluster, villain)
        change = self._sign(self._site, "--revoke", f"cn{villain.id}", "--successor")
        self._note("attack", kinds={villain.id: "revoked"}, rogues=[], stolen=False)
        plane, rest = self._plane_through(villain.id), self._all_but([villain.id])
        with self._cut_off(plane):
            self.cluster.probe(villain.id, early=True)
            self._push(self._carrier, change, faulty=plane, expected=None, wait_s=6)
            self.cluster.probe(villain.id, early=True)
        self._push(self._carrier, change, faulty=plane)
        version = keys.version_at(self._carrier)
        wait_until(lambda: set(in_parallel(lambda n: keys.version_at(self.cluster.nodes[n]), rest)) == {version})
        statuses = []

        def all_are_level():
            statuses[:] = in_parallel(lambda n: self.cluster.nodes[n].status(), rest)
            return len({stream["last_entry"] for stream in streams()} | set(fences())) == 1

        def streams():
            return [stream for status in statuses for stream in status["sources"] if stream["source"] == villain.id]

        def fences():
            return [kept["fence"] for status in statuses for kept in status["kept"] if kept["source"] == villain.id]

        wait_until(all_are_level)
        last_seq = seq_of_fence(fences()[0], streams())
        gives = in_parallel(lambda n: "data" in queries.ask(self.cluster.nodes[n], "get", "state",
                                                            publisher.slot_key(villain.id, 0))[1], rest)
        self._note("fenced", source=villain.id, last_seq=last_seq, nodes=rest, fences=fences(), gives_state=gives,
                   heads=[stream["delivered"] for stream in streams()])
        villain.end()
        villain.wipe()
        reinstall()
        clean_at = time.time()
        villain.start()
        self.cluster.wait_for(rest, self._expect_publishes(villain.id))
        self._note("compromised", since=since, node=villain.id, clean_at=clean_at, first_seq=last_seq + 1,
                   last_seq=last_seq, revoked=True, accomplices=[], honest=True, unused=UNUSED_SEQS)
        self._publish_state_again()

    def reimage_after_changes(self):
        """The node begins with the first manifest, in which neither it nor any neighbour has its present key."""
        with self._procedure("replacement"), self._held({self.rng.choice(self.relays): "wipe"}):
            self.cluster.probe(self._carrier.id)

    def renumber(self):
        """The axes x and y change places, so hosts get other ids and trees, and keep their neighbours.

        This is the last episode with faults, since the check goes on naming each node by its host.
        """
        cluster, side = self.cluster, int(self.cluster.shape.split("x")[0])
        order = [n // side % side + n % side * side + n // side**2 * side**2 for n in cluster.nodes]
        laggard = cluster.nodes[self.rng.choice([n for n in self.relays if order[n] == n])]
        with self._procedure("renumbering"):
            cluster.stop_load()
            cluster.more_queries.remove(self._agents.order_any)  # It names its targets by their ids.
            end = {"topic": "toruscast.end-of-epoch", "key": "1", "valid": True, "recurs": True}
            for source in listed_controllers(cluster.folder):
                self._note("send", source=source, message=end,
                           fingerprint=fingerprint(end["topic"], end["key"], hashlib.sha256().hexdigest()))
                receipt = keys.toruscast("end-epoch", "--socket", cluster.nodes[source].socket).splitlines()[-1]
                edit(self._inventory, f'host = "cn{source}"', f'host = "cn{source}"\nsource = {source}\n{receipt}')
            keys.toruscast("config", "show", "--socket", self._carrier.socket, "--save", cluster.folder / "saved")
            in_parallel(lambda node: node.end(signal.SIGTERM), cluster.nodes.values())
            hosts = ",".join(f"cn{n}" for n in order)
            addresses = ",".join(cluster.nodes[n].config["listen"].partition(":")[0] for n in order)
            self._inventory.write_text(re.sub("hosts = .*\naddresses = .*",
                                              f'epoch = 2\nhosts = "{hosts}"\naddresses = "{addresses}"',
                                              self._inventory.read_text()))
            sites.toruscast("init", self._inventory, "--base", cluster.folder / "saved")
            for node in (cluster.nodes[n] for n in self._all_but([laggard.id])):
                self._give_files(node)
                node.start()
            laggard.start()
            self._watch_refusals("stale epoch", laggard.id, laggard.socket, cluster.neighbours(laggard.id))
            with self._held({laggard.id: "kill"}):
                self._give_files(laggard)
            cluster.settle()
            self.read_everywhere()
            cluster.fetch_state(cluster.nodes)
            cluster.start_load()
            self.take_over("none")

    def _give_files(self, node):
        node.push()
        network.plug_in(node.id, node.config_file)

    @contextlib.contextmanager
    def _procedure(self, name):
        since = time.time()
        yield
        self._note("procedure", since=since, name=name)

    def _sign(self, folder=None, *options):
        """Returns the file, whose name ends in the version that it follows."""
        folder = folder or self._site
        change = self.cluster.folder / f"{folder.name}.{keys.version_at(self._carrier)}"
        subprocess.run([self._program, "config", "sign", folder / "inventory.toml", "--out", change, *options],
                       check=True, capture_output=True)
        return change

    def _announce(self, carrier, change):
        """A change has no id, and may be logged again while it waits. A rise of the level is then "confirmed"."""
        for ending in ["", " confirmed"] if self._program != "toruscast" else [""]:
            keys.note_change(self.cluster, carrier, change, change.suffix[1:] + ending, valid=change.stem != "foreign",
                             recurs=True)

    def _push(self, carrier, change, faulty=(), expected=True, wait_s=BOUND_S):
        """`expected` says whether the change must come into force, or is None if either may happen."""
        self._announce(carrier, change)
        since = time.time()
        code, answer = queries.ask(carrier, "config", "push", change, "--timeout", str(wait_s), wait_s=wait_s + 10,
                                   program=self._program)
        done = time.time()
        statuses = in_parallel(lambda n: self.cluster.nodes[n].status(), self._all_but(faulty))
        quorum = statuses[0]["quorum"]
        self._note("pushed", since=since, done=done, code=code, expected=expected, version=int(change.suffix[1:]) + 1,
                   needed=quorum["needed"], sentinels=[each["node"] for each in quorum["sentinels"]], faulty=faulty)
        return code

    def _impersonate(self, how, number, folder):
        """While a node is down, a daemon with these files takes its address and its cables."""
        ends = self.cluster.neighbours(number)
        network.plug_in(number, folder / "config.toml")
        with self._held({number: "kill"}):
            self._await_unlinked(number, ends)
            with subprocess.Popen(["toruscastd", "--config", folder / "config.toml"],
                                  stderr=subprocess.DEVNULL) as impostor:
                try:
                    self._watch_refusals(how, number, folder / "client.sock", ends)
                finally:
                    impostor.kill()

    def _links_to(self, number, ends):
        statuses = in_parallel(lambda n: self.cluster.nodes[n].status(), ends)
        return [link for status in statuses if status for link in status["links"] if link["neighbour"] == number]

    def _await_unlinked(self, number, ends):
        wait_until(lambda: not any(link["up"] for link in self._links_to(number, ends)))

    def _watch_refusals(self, how, number, socket, ends):
        """Samples both ends of these links until one gives a reason, and then for a few more rounds of dialling."""
        since, problems = time.time(), set()

        def is_refused():
            links = self._links_to(number, ends) + (ask_status(socket) or {"links": []})["links"]
            problems.update(link["problem"] for link in links)
            return any(reason in problem for problem in problems for reason in REFUSALS[how])

        wait_until(is_refused)
        for _ in range(6):
            time.sleep(0.25)
            is_refused()
        self._note("impostor", since=since, how=how, node=number, ends=ends, problems=sorted(problems))
