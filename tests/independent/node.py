"""One node, handled as an operator could: its process, its data folder, and the toruscast command."""

import concurrent.futures
import contextlib
import functools
import json
import multiprocessing
import os
import pathlib
import shutil
import signal
import struct
import subprocess
import threading
import time
import tomllib

import sites
from evidence import BOUND_S, FIRST_SCRUB_S
from record import fingerprint


@functools.cache
def readers():
    """Parsing a long log in this process would hold up the faults and the samples of status."""
    return concurrent.futures.ProcessPoolExecutor(8, multiprocessing.get_context("spawn"))


def ask_status(socket):
    """The node's status, or None if it is down or silent."""
    try:
        answer = subprocess.run(["toruscast", "status", "--socket", socket, "--json"],
                                capture_output=True, timeout=5)
    except subprocess.TimeoutExpired:
        return None
    return json.loads(answer.stdout.splitlines()[-1]) if answer.stdout else None


def heads_of(status):
    return {str(source["source"]): source["delivered"] for source in status["sources"]}


def spare_copies_of(status):
    return sum(link.get("spare_copies", 0) for link in status["links"])


def is_behind_retention(status):
    return any(part["state"] == "behind-retention" for part in (status, *status["sources"]))


def read_log(data, release=""):
    """Returns [source, seq, fingerprint] of each message, and what went wrong, if anything."""
    answer = subprocess.run(["toruscast" + release, "log", "dump", "--data", data, "--jsonl"], capture_output=True, text=True)
    messages = [[m["source"], m["seq"], fingerprint(m["topic"], m["key"], m["sha256"])]
                for m in map(json.loads, answer.stdout.splitlines())]
    return messages, (answer.stderr.strip() or "failed") if answer.returncode else ""


class Node:
    def __init__(self, cluster_dir, number, recorder):
        self.id = number
        self.folder = pathlib.Path(cluster_dir) / "nodes" / str(number)
        self.own_limits = []  # options of the lab's rogue, which set aside a limit of the manifest
        self._ran_with_own_limits = False
        self.config_file = self.folder / "config.toml"
        self.config = tomllib.loads(self.config_file.read_text())
        self.socket = str(self.folder / "client.sock")
        self.data = self.folder / "data"
        self.process = None
        self.dumped_heads = {}
        self._edits = []
        self._forges_windows = False
        self._most_log_bytes = 0
        self.release = ""  # what the names of its programs end in
        self._disk_control = None
        self._recorder = recorder

    def _note(self, kind, **fields):
        self._recorder.note(kind, node=self.id, **fields)

    def edit_config(self, old, new):
        text = self.config_file.read_text()
        if old not in text:
            raise RuntimeError(f"{self.config_file} lacks {old}")
        self.config_file.write_text(text.replace(old, new))
        self.config = tomllib.loads(self.config_file.read_text())
        self._edits.append((old, new))

    def push(self):
        """Takes its files from the site's folder, and keeps the edits that were made here."""
        sites.push(self.folder.parents[1], self.id)
        edits, self._edits = self._edits, []
        for edit in edits:
            self.edit_config(*edit)

    def use_faulty_disk(self):
        """From its next start on, the daemon writes through tests/cluster/faulty_disk.cc."""
        self._disk_control = self.folder / "faulty-disk"
        self._disk_control.write_bytes(b"q-")

    def set_disk(self, mode):
        """`mode` is "quick", "stalling", "hung", "blocking" (which hangs the call that submits a write) or "failing"."""
        with open(self._disk_control, "r+b") as control:
            control.write(mode[0].encode() + b"-")

    def disk_hangs_on(self):
        """Where a write hangs: "loop", "worker", "kernel" or None."""
        return {"l": "loop", "w": "worker", "a": "kernel"}.get(self._disk_control.read_text()[1])

    def aio_ring_tail(self):
        """The kernel advances this whenever an asynchronous write completes. None if the daemon has no ring."""
        process = pathlib.Path(f"/proc/{self.process.pid}")
        for mapping in (process / "maps").read_text().splitlines():
            if "[aio]" in mapping:
                with open(process / "mem", "rb", buffering=0) as memory:
                    memory.seek(int(mapping.split("-")[0], 16))
                    return struct.unpack("4I", memory.read(16))[3]  # struct aio_ring: id, nr, head, tail
        return None

    def said(self):
        return (self.folder / "stderr.log").read_text()

    def last_words(self):
        return self.said().splitlines()[-1]

    def _spawn(self, *command):
        environment, limits = dict(os.environ), self.config["log"]
        # A log whose limit has been lowered is still as long as the earlier limit allowed.
        self._most_log_bytes = limits["retain_bytes"] and max(self._most_log_bytes,
                                                              limits["retain_bytes"] + limits["segment_bytes"])
        if self._disk_control:
            library = pathlib.Path(shutil.which("toruscastd")).with_name("libfaulty_disk.so").resolve(strict=True)
            environment |= {"LD_PRELOAD": str(library), "FAULTY_DISK": str(self._disk_control)}
        with open(self.folder / "stderr.log", "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        self._forges_windows = False

    def start(self):
        self._note("start")
        if self._ran_with_own_limits:
            # The rogue has stored its altered manifest as the installed one, and a real daemon must refuse that.
            (self.data / "installed-manifest").unlink(missing_ok=True)
        self._ran_with_own_limits = bool(self.own_limits)
        program = ["toruscast-lab", "rogue", *self.own_limits] if self.own_limits else ["toruscastd" + self.release]
        self._spawn(*program, "--config", self.config_file)
        threading.Thread(target=self._watch_start, args=[self.process], daemon=True).start()

    def _watch_start(self, process):
        # A false "ready" is most likely in the first moments, so ask most often then.
        wait_s = 0.01
        while process is self.process and wait_s < 5:
            if (self.status() or {}).get("state") == "ready":
                return
            time.sleep(wait_s)
            wait_s *= 1.5

    def start_rogue(self, *acts):
        plan = self.folder / "plan.json"
        plan.write_text(json.dumps({"acts": acts}))
        self._spawn("toruscast-lab", "rogue", "--config", self.config_file, "--plan", plan)

    def act(self, *acts):
        """Gives a running rogue another plan."""
        self._forges_windows |= any(act["kind"] == "ask-spares" for act in acts)
        (self.folder / "plan.json").write_text(json.dumps({"acts": acts}))
        self.process.send_signal(signal.SIGUSR1)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        if self.process.returncode is None:
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def end(self, how=signal.SIGKILL):
        """Signals the process, unless there is none, and records how it ended."""
        process, self.process = self.process, None
        if process is None:
            return
        early = process.poll() is not None
        process.send_signal(how)
        try:
            process.wait(60)
        except subprocess.TimeoutExpired:
            process.kill()
        self._note("exit", signal=how.name, early=early, code=process.wait())

    def status(self):
        since, forged_before, process = time.time(), self._forges_windows, self.process
        status = ask_status(self.socket)
        if status:
            is_daemon = process and process is self.process and process.args[0].startswith("toruscastd")  # and not a rogue
            self.note_status(status, since, is_daemon, forged_before)
        return status

    def note_status(self, status, since, is_daemon=True, forged_before=False):
        sources = status["sources"]
        self._note("status", since=since, state=status["state"], heads=heads_of(status),
                   waiting={s["source"]: s["waiting_for"]["seq"] for s in sources
                            if s["waiting_for"] and s["undecided"]},
                   alarms=[s["alarm"] for s in sources if s["alarm"]],
                   bad_frames_from=[k["neighbour"] for k in status["links"] if k["bad_frames"]],
                   links_down=[k["neighbour"] for k in status["links"] if not k["up"]],
                   on_spares=[s["source"] for s in sources if s.get("on_spares")], tally_bytes=status["tally_bytes"],
                   spare_copies=spare_copies_of(status), forges_windows=forged_before or self._forges_windows,
                   bad_copies=sum(link["bad_copies"] for link in status["links"]),
                   lost=[[s["source"], s["first_seq"], s["last_seq"]] for s in status["log"].get("lost", [])],
                   peak_bytes=self._peak_bytes(), memory_bytes=self.config["memory_bytes"],
                   manifest=[status["manifest"]["version"], status["manifest"]["digest"]],
                   log_bytes=status["log"]["disk_bytes"], most_log_bytes=self._most_log_bytes,
                   bound_bytes=status.get("memory_bound_bytes") if is_daemon else None)

    def _peak_bytes(self):
        try:
            text = pathlib.Path(f"/proc/{self.process.pid}/status").read_text()
            return int(text.split("VmHWM:")[1].split()[0]) * 1024
        except (AttributeError, OSError, IndexError):  # It has just ended.
            return 0

    def dump(self, when):
        """Records the log on disk. `when` is "crashed", "running", "rotten" or "final"."""
        if not self.data.exists():
            return self._note("dump", when=when, error="no data folder", messages=[])
        # The tests' next release gives segments another name, which `log dump` does not know. It opens them by either.
        for path in self.data.glob("next-segment*"):
            path.rename(path.with_name(path.name.removeprefix("next-")))
        messages, error = readers().submit(read_log, self.data, self.release).result()
        self._note("dump", when=when, error=error, messages=messages)
        self.dumped_heads = {source: seq for source, seq, _ in messages}
        return self.dumped_heads

    def lose_log(self, move):
        """Takes the data folder from under the daemon, and records how that ends."""
        self._note("damage", how="vanish")
        if move:
            self.data.rename(self.folder / "moved")
        else:
            subprocess.run(["rm", "-rf", self.data], capture_output=True)
        since, process = time.time(), self.process
        while process.poll() is None and time.time() < since + BOUND_S:
            self.status()
        process.kill()
        self.process = None
        self._note("vanished", since=since, code=process.wait(), said=self.last_words())
        shutil.rmtree(self.folder / "moved", ignore_errors=True)
        self.wipe()

    def fail_disk(self):
        """Has every write fail, also one that hangs, and records how that ends."""
        self.set_disk("failing")
        process, self.process = self.process, None
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(BOUND_S)
        process.kill()
        self._note("write_failed", code=process.wait(), said=self.last_words())

    def full_segments(self):
        return sorted(path for path in self.data.glob("segment-*") if not path.suffix and path.stat().st_size > 2**20)[:-1]

    def log_bytes(self):
        return sum(path.stat().st_size for path in self.full_segments())

    def bytes_read(self):
        """What the process has read from files since it started, as the kernel counts it."""
        return int(pathlib.Path(f"/proc/{self.process.pid}/io").read_text().split("rchar:")[1].split()[0])

    @contextlib.contextmanager
    def on_a_full_disk(self):
        """Mounts a disk that holds the snapshot, and nothing more, over the data folder."""
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self.data], check=True)
        try:
            shutil.copytree(self.folder / "snapshot", self.data, dirs_exist_ok=True)
            subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(self.data).used}", "tmpfs", self.data], check=True)
            yield
        finally:
            subprocess.run(["umount", "--lazy", self.data], check=True)

    def skip_gap(self):
        self._note("skip")
        subprocess.run(["toruscast", "skip-gap", "--socket", self.socket], capture_output=True)

    def snapshot(self):
        shutil.rmtree(self.folder / "snapshot", ignore_errors=True)
        shutil.copytree(self.data, self.folder / "snapshot")

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)
        self._note("damage", how="wipe")

    def rollback(self):
        shutil.rmtree(self.data)
        (self.folder / "snapshot").rename(self.data)
        self._note("damage", how="rollback")

    def rot(self, rng, files=None, count=None):
        files = files or sorted(path for path in self.data.rglob("*") if path.is_file() and path.stat().st_size)
        flips = []
        for _ in range(count or rng.randint(1, 4)):
            path = files[int(rng.random() * len(files))]
            content = bytearray(path.read_bytes())
            offset = int(rng.random() * len(content.rstrip(b"\0")))
            content[offset] ^= 1 << rng.randrange(8)
            path.write_bytes(content)
            flips.append([path.name, offset])
        self._note("damage", how="rot", flips=flips)
        self.dump("rotten")
        return flips

    def is_beyond_scan(self, name):
        """Whether this is a segment that a start need not read, because 64 MiB of log follow it."""
        later = (path for path in self.data.glob("segment-*") if not path.suffix and path.name > name)
        return name.startswith("segment-") and sum(len(path.read_bytes().rstrip(b"\0")) for path in later) >= 64 << 20

    def await_scrub(self):
        """A start finds only the rot at the end of the log. If there is more, this gives the scrub time for one pass."""
        deadline = time.time() + FIRST_SCRUB_S + BOUND_S + 2 * self.log_bytes() / self.config["log"].get("scrub_bytes_per_s", 4 << 20)
        while readers().submit(read_log, self.data).result()[1] and time.time() < deadline:
            time.sleep(10)

    def rot_messages(self, rng, key_prefix, count):
        """Flips a bit of a large message in each of `count` old segments, in place. Returns that count."""
        flips = []
        for path in rng.sample([path for path in self.full_segments() if key_prefix in path.read_bytes()][:8], count):
            with open(path, "r+b") as file:
                content = file.read()
                offset = content.index(key_prefix) + 1000
                file.seek(offset)
                file.write(bytes([content[offset] ^ 1 << rng.randrange(8)]))
            flips.append([path.name, offset])
        self._note("damage", how="rot", flips=flips)
        self.dump("rotten")
        return count
