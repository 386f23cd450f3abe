"""An `apply` on every node, for the topics "orders" and "table", and the clients that ask for its results."""

import hashlib
import pathlib
import socket
import subprocess
import time

import publisher
import queries
import record

# The program fails where a file tells it to. It writes to the record before it exits, and so before any report.
HANDLER = """sum=$(sha256sum); sum=${sum::64}; code=0; [ -e "$3/$sum.$1" ] && code=3
printf '{"kind":"ran","t":%s,"node":%s,"topic":"%s","sha256":"%s","code":%s}\\n' \
"${EPOCHREALTIME/,/.}" "$1" "$TORUSCAST_TOPIC" "$sum" $code >> "$2"; exit $code"""


class Agents:
    def __init__(self, cluster):
        self._cluster, self._processes = cluster, {}
        self._rejects = cluster.folder / "rejects"
        self._rejects.mkdir()
        self._lines = pathlib.Path(cluster.record_folder, f"agents.{socket.gethostname()}.{time.time_ns()}.jsonl")
        cluster.cleanup.callback(self.stop)

    def supervise(self, _=None):
        """Starts each `apply` that does not run, as its unit would."""
        for number, node in self._cluster.nodes.items():
            if node.process and (number not in self._processes or self._processes[number].poll() is not None):
                self._processes[number] = subprocess.Popen(
                    ["toruscast", "apply", "--socket", node.socket, "--topic", "orders", "--topic", "table",
                     "--cursor", node.folder / "agent-cursor", "--", "bash", "-c", HANDLER, "bash", str(number),
                     self._lines, self._rejects], stderr=subprocess.DEVNULL)

    def kill(self, number):
        process = self._processes[number]
        process.kill()
        process.wait()

    def stop(self):
        for process in self._processes.values():
            process.kill()
            process.wait()

    def runs(self):
        return record.read([self._cluster.record_folder], "agents")["ran"]

    def reject(self, message, numbers):
        """Has the program fail for this message on these nodes. Returns the SHA-256 of its data."""
        digest = hashlib.sha256(publisher.payload_of(message)).hexdigest()
        for number in numbers:
            (self._rejects / f"{digest}.{number}").touch()
        return digest

    def order_any(self, rng):
        numbers = list(self._cluster.nodes)
        self.order(rng, rng.sample(numbers, rng.randint(1, len(numbers) // 3)), wait_s=2)

    def order(self, rng, targets, wait_s, owed=False):
        """Sends an order, which half of the time fails on a few nodes. If `owed`, all its targets are healthy."""
        message = {"topic": "orders", "key": f"order-{time.time_ns():x}", "bytes": 2048, "retry_id": False,
                   "valid": True}
        order = {"sha256": self.reject(message, rng.choices(targets, k=rng.choice([0, 0, 1, 3]))),
                 "targets": sorted(targets), "owed": owed}
        since = time.time()
        code, answer = queries.publish(self._cluster.recorder, self._controller(), message, "--wait", "applied",
                                       "--to", queries.hostlist(targets), wait_s=wait_s)
        self._note_results(order, since, code, answer)
        return order | {"seq": answer.get("seq")}

    def ask_again(self, order, wait_s):
        since = time.time()
        code, answer = queries.ask(self._controller(), "applied", str(order["seq"]), "--wait", "--timeout",
                                   str(wait_s), wait_s=wait_s + 5)
        self._note_results(order | {"again": True}, since, code, answer)

    def _controller(self):
        return self._cluster.nodes[self._cluster.controllers[0]]

    def _note_results(self, order, since, code, answer):
        outcomes = [[node, group["outcome"], group.get("exit_code")]
                    for group in answer.get("results", []) for node in group["nodes"]]
        self._cluster.recorder.note("results", since=since, code=code, outcomes=outcomes, **order)
