"""The `apply` programs of the suites jobs, approvals and skips, which record where each run begins and ends."""

import contextlib
import pathlib
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator

from cluster import Cluster

# The program fails where a file tells it to, and does not end while another file holds it.
HANDLER = r"""sum=$(sha256sum); sum=${sum::64}; code=0; [ -e "$3/$sum.$1" ] && code=3
form='{"kind":"%s","t":%s,"node":%s,"worker":"%s","topic":"%s","key":"%s","source":%s,"seq":%s,"sha256":"%s",'
form+='"deleted":%s,"code":%s}\n'; deleted=false; [ "$TORUSCAST_KIND" = deleted ] && deleted=true
facts=("$1" "$4" "$TORUSCAST_TOPIC" "$TORUSCAST_KEY" "$TORUSCAST_SOURCE" "$TORUSCAST_SEQ" "$sum" $deleted $code)
printf "$form" began "${EPOCHREALTIME/,/.}" "${facts[@]}" >> "$2"
sleep 0.15; while [ -e "$3/$sum.hold" ]; do sleep 0.1; done
printf "$form" ended "${EPOCHREALTIME/,/.}" "${facts[@]}" >> "$2"; exit $code"""


def orders_folder(record_folder: pathlib.Path) -> pathlib.Path:
    """Where the files are that make the program fail or wait."""
    return pathlib.Path(record_folder).with_name("worker-orders")


class Workers:
    def __init__(self, cluster: Cluster, options: dict[tuple[int, str], list[str]]) -> None:
        """`options` has those of each `apply`, by its node and a name."""
        self._cluster, self._options = cluster, options
        self._processes: dict[tuple[int, str], subprocess.Popen[bytes]] = {}
        self._resting: list[tuple[int, str]] = []
        self._lock = threading.Lock()
        self.orders = orders_folder(cluster.record_folder)
        self.orders.mkdir()
        self._lines = pathlib.Path(cluster.record_folder, f"workers.{socket.gethostname()}.{time.time_ns()}.jsonl")
        cluster.cleanup.callback(self._stop)

    def supervise(self, _: object = None) -> None:
        """Starts each `apply` that does not run, as its unit would."""
        for worker in self._options:
            with self._lock:
                if worker not in self._resting and self._cluster.nodes[worker[0]].process and not self.runs(worker):
                    self.start(worker)

    def start(self, worker: tuple[int, str]) -> None:
        number, name = worker
        node = self._cluster.nodes[number]
        with open(node.folder / f"{name}.log", "ab") as log:
            self._processes[worker] = subprocess.Popen(
                ["toruscast", "apply", "--socket", node.socket, "--cursor", node.folder / f"{name}.cursor",
                 *self._options[worker], "--", "bash", "-c", HANDLER, "bash", str(number), self._lines, self.orders,
                 name], stderr=log)

    def runs(self, worker: tuple[int, str]) -> bool:
        return worker in self._processes and self._processes[worker].poll() is None

    def exit_code(self, worker: tuple[int, str]) -> int | None:
        return self._processes[worker].poll()

    def on(self, numbers: Iterable[int], name: str = "") -> list[tuple[int, str]]:
        return [worker for worker in self._options if worker[0] in set(numbers) and name in ("", worker[1])]

    @contextlib.contextmanager
    def down(self, workers: list[tuple[int, str]], how: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        with self._lock:
            self._resting += workers
        since = time.time()
        running = [self._processes[worker] for worker in workers if self.runs(worker)]
        for process in running:
            process.send_signal(how)
        for process in running:
            process.wait()
        for number, name in workers:
            self._cluster.recorder.note("worker_ended", since=since, node=number, worker=name, signal=how.name)
        yield
        with self._lock:
            for worker in workers:
                self._resting.remove(worker)

    def _stop(self) -> None:
        with self._lock:
            self._resting += self._options
            for process in self._processes.values():
                process.kill()
                process.wait()
        for hold in self.orders.glob("*.hold"):
            hold.unlink()
