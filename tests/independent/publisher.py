"""A client that publishes through `toruscast publish --jsonl`, and records every try and answer."""

import base64
import collections
import contextlib
import hashlib
import json
import random
import subprocess
import threading
import time

import record

TOPICS = ["launch", "routes", "policy"]
MAX_BYTES = 65536
JOBS_PER_S = 2  # of each controller; `apply` starts a process for each
SLOTS = 16  # keys of each controller's state
LINES = [b"10.%d.%d.0/24 via 10.0.0.%d dev ib0 proto static metric %d\n",
         b"-A INPUT -s 10.%d.%d.0/24 -p tcp -m tcp --dport %d -m mark --mark %#x -j ACCEPT\n",
         b"MODULE_%d_ROOT=/opt/spack/linux-debian12-zen3/gcc-12.2.0/package-%d.%d-%02x\n"]


def slot_key(source, slot):
    return f"slot-{source}-{slot}"


def draw_message(rng, key):
    """Mostly 2 to 64 KB with a mean near 6, half with a retry id, and a few that must be refused."""
    low, high = rng.choices([(2048, 4096), (4096, 16384), (16384, MAX_BYTES), (0, 1),
                             (MAX_BYTES, MAX_BYTES)], [80, 14, 4, 1, 1])[0]
    message = {"topic": rng.choice(TOPICS), "key": key, "bytes": rng.randint(low, high),
               "retry_id": rng.random() < 0.5, "valid": True}
    if rng.random() < 0.02:
        message |= rng.choice([{"topic": "forbidden"}, {"bytes": MAX_BYTES + 1}])
        message |= {"valid": False, "retry_id": False}
    return message


def draw_peak_size(rng):
    """A power law from 2 to 64 KB with a mean of 10."""
    power, low = -0.63, 2048
    return round((low ** power + rng.random() * (MAX_BYTES ** power - low ** power)) ** (1 / power))


def payload_of(message):
    """It follows from the key, so that a later process can retry from the record alone."""
    size = message["bytes"]
    noise = hashlib.shake_128(message["key"].encode())
    if "period" in message:
        return noise.digest(message["period"]) * (size // message["period"])
    if not message.get("text"):
        return noise.digest(size)
    draws = noise.digest(size // 8 + 8)  # Four for a line, which has over 32 bytes.
    line, rule = LINES[draws[0] % len(LINES)], b"-=#"[:1 + draws[1] % 3]
    lines = [b"# %b %b\n" % (message["key"].encode(), rule * draws[2])]
    lines += [line % tuple(draws[at:at + 4]) for at in range(0, len(draws) - 3, 4)]
    return b"".join(lines)[:size]


class Connection:
    """One run of the command. `answered(message, answer)` hears of each try; {} is no answer."""

    def __init__(self, recorder, source, socket, answered, early=False):
        self._recorder, self._source, self._answered, self._early = recorder, source, answered, early
        self.waiting = collections.deque()
        self._in_doubt = False
        wait = ["--wait", "early"] if early else []
        self._process = subprocess.Popen(["toruscast", "publish", "--socket", socket, "--jsonl", *wait],
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                         stderr=subprocess.DEVNULL, bufsize=0)
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def usable(self):
        # Once its daemon is gone, the command answers "unknown" to every further line.
        return self._reader.is_alive() and not self._in_doubt

    def send(self, message):
        data = payload_of(message)
        key = message.get("slot", message["key"])
        line = {"topic": message["topic"], "key": key}
        if "expired" in message:
            line["expires_unix_ms"] = int(time.time() + (-600 if message["expired"] else 86400)) * 1000
        if message["retry_id"]:
            line["id"] = message.get("id", message["key"])
        mark = record.fingerprint(message["topic"], key, hashlib.sha256(data).hexdigest())
        self._recorder.note("send", source=self._source, fingerprint=mark, message=message)
        self.waiting.append((message, mark, time.time()))
        with contextlib.suppress(BrokenPipeError):
            self._process.stdin.write(b'%b,"data":"%b"}\n' % (json.dumps(line)[:-1].encode(), base64.b64encode(data)))

    def _read(self):
        with open(self._process.stdout.fileno(), "rb", closefd=False) as lines:
            for answer in map(json.loads, lines):
                message, mark, since = self.waiting.popleft()
                self._recorder.note("ack" if "seq" in answer else answer["outcome"], fingerprint=mark,
                                    node=self._source, since=since, early=self._early, **answer)
                self._in_doubt |= answer.get("outcome") == "unknown"
                self._answered(message, answer)

    def close(self, wait_s):
        self._process.stdin.close()
        self._reader.join(wait_s)
        self._process.kill()
        self._reader.join()
        self._process.wait()
        self._process.stdout.close()
        for message, _, _ in self.waiting:
            self._answered(message, {})


class Publisher:
    """Steady load on one controller. It retries what has an id, and repeats some that succeeded."""

    def __init__(self, folder, source, socket, rate, seed, peak_mix, keeps_state, trims):
        self._source, self._socket, self._rate = source, socket, rate
        self._peak_mix, self._keeps_state, self._trims = peak_mix, keeps_state, trims
        self._cold_is_set = False
        self._rng = random.Random(f"{seed}/{source}")
        self._unsettled = collections.deque()
        self._settled = collections.deque(maxlen=1000)
        self._recall(record.read([folder], f"publisher-{source}"))
        self._recorder = record.Recorder(folder, f"publisher-{source}")
        self._key_prefix = f"{source}-{time.time_ns():x}"
        self._count = 0

    def _recall(self, earlier):
        """Takes over from a publisher that died with its machine."""
        acknowledged = {ack["fingerprint"] for ack in earlier["ack"]}
        for mark, message in {s["fingerprint"]: s["message"] for s in earlier["send"]}.items():
            self._answered(message, {"seq"} if mark in acknowledged else {})

    def _answered(self, message, answer):
        self._cold_is_set |= "seq" in answer and message["topic"] == "state"
        if message["retry_id"]:
            (self._settled if "seq" in answer else self._unsettled).append(message)

    def _next(self):
        if self._settled and self._rng.random() < 0.02:
            return self._rng.choice(self._settled)
        self._count += 1
        message = self._draw()
        # Text compresses, so the peak has none, and where logs must be filled only the state has some.
        may_be_text = not self._peak_mix and (not self._trims or message["topic"] == "state")
        return message | {"text": may_be_text and self._count % 3 == 0}

    def _draw(self):
        message = draw_message(self._rng, f"{self._key_prefix}-{self._count}")
        if not message["valid"] or message["bytes"] < 2048:
            return message
        if self._peak_mix:
            message["bytes"] = draw_peak_size(self._rng)
        if self._rng.random() < min(0.1, JOBS_PER_S / self._rate):
            return message | {"topic": "jobs", "expired": self._rng.random() < 0.25}
        if self._keeps_state and self._rng.random() < 0.1:
            # Slot 0 is set at first and never again, so that retention passes it.
            slot = self._rng.randrange(1, SLOTS) if self._cold_is_set else 0
            return message | {"topic": "state", "slot": slot_key(self._source, slot)}
        return message

    def _feed(self, connection, stop):
        # The last acknowledged are the ones that a restarted controller is likeliest to forget.
        retries = {message["key"]: message for message in list(self._settled)[-5:]}
        due = time.time()
        while connection.usable():
            for _ in range(len(self._unsettled)):
                message = self._unsettled.popleft()
                retries[message["key"]] = message
            while retries:
                connection.send(retries.popitem()[1])
            if stop.is_set():
                return
            due = max(due + self._rng.expovariate(self._rate), time.time() - 1)
            time.sleep(max(0, due - time.time()))
            connection.send(message := self._next())
            while self._trims and message["text"]:  # It comes on top of the rate that fills the logs.
                connection.send(message := self._next())

    def run(self, stop):
        """Its connections ask for the default answer and the early one in turn. Only source 0 begins with the default."""
        last_rounds, early = 3, self._source != 0
        while last_rounds:
            last_rounds -= stop.is_set()
            connection = Connection(self._recorder, self._source, self._socket, self._answered, early)
            early = not early
            self._feed(connection, stop)
            connection.close(wait_s=15)
            time.sleep(0.1)


def run(stop, *arguments):
    Publisher(*arguments).run(stop)


def tables(stop, folder, source, socket, per_s):
    """Sends 64 KiB at a time, in bursts of ten. The declared rate counts all of that, and the logs get a sixteenth."""
    connection = Connection(record.Recorder(folder, f"tables-{source}"), source, socket, lambda *_: None)
    due = time.time()
    while connection.usable() and not stop.wait(max(0, due - time.time())):
        for _ in range(10):
            connection.send({"topic": "routes", "key": f"table-{time.time_ns():x}", "bytes": MAX_BYTES, "text": True,
                             "period": MAX_BYTES // 16, "retry_id": False, "valid": True})
        due = max(due + 10 / per_s, time.time() - 1)
    connection.close(wait_s=60)


def flood(stop, folder, source, socket, size):
    """Sends as fast as the daemon reads."""
    connection = Connection(record.Recorder(folder, f"flooder-{source}"), source, socket, lambda *_: None)
    while connection.usable() and not stop.is_set():
        connection.send({"topic": "launch", "key": f"flood-{source}-{time.time_ns():x}", "bytes": size,
                         "retry_id": False, "valid": True})
    connection.close(wait_s=60)
