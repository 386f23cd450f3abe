"""A rolling upgrade under load, to the build of a higher level that the tests make. See faults.py."""

import signal
import subprocess

import queries
from cluster import in_parallel, wait_until
from evidence import BOUND_S
from faults_changes import ChangeFaults, edit

OLD, NEW = "", "-next"  # what the programs' names end in


class UpgradeFaults(ChangeFaults):
    def deck(self):
        return [(self.roll, NEW, 0.5), (self.take_over, "plane cut"), (self.large_value,), (self.roll, OLD, 1),
                (self.roll, NEW, 1), (self.raise_too_soon,), (self.raise_level,), (self.downgrade_too_late,),
                (self.two_faults, "wipe", "pause"), (self.read_everywhere,)]

    def roll(self, release, share):
        """Restarts this share of the batches that `toruscast batches` gives, each once the one before is ready."""
        plans = []
        wait_until(lambda: plans.append(queries.ask(self._carrier, "batches", wait_s=BOUND_S)) or plans[-1][0] == 0)
        batches = plans[-1][1]["batches"]
        with self._procedure("upgrade"):
            for batch in batches[:round(len(batches) * share)]:
                self._install(release, [n for n in batch if self.cluster.nodes[n].release != release])

    def raise_too_soon(self):
        """One node has gone back to the old release."""
        laggard = self.rng.choice(self.relays)
        self._install(OLD, [laggard])
        self._program = "toruscast" + NEW
        edit(self._inventory, "shape", "level = 5\nshape")
        self._change = self._sign()
        self._push(self._carrier, self._change, expected=False)
        self._install(NEW, [laggard])

    def raise_level(self):
        with self._procedure("upgrade"):
            self._push(self._carrier, self._change)
            self.cluster.settle()

    def downgrade_too_late(self):
        node = self.cluster.nodes[self.rng.choice(self.relays)]
        with self._held({node.id: "kill"}):
            done = subprocess.run(["timeout", str(BOUND_S), "toruscastd" + OLD, "--config", node.config_file],
                                  capture_output=True, text=True)
            self._note("too_old", node=node.id, code=done.returncode, said=done.stderr)

    def _install(self, release, numbers):
        nodes = [self.cluster.nodes[n] for n in numbers]
        in_parallel(lambda node: node.end(signal.SIGTERM), nodes)
        self._show_progress(numbers)
        for node in nodes:
            node.release = release
            node.start()
        self.cluster.wait_for(numbers, {}, ready=True, linked=True)
