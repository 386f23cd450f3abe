"""The clients of the suite jobs. They use the Python library, both plain and with asyncio, and `applied --follow`."""

import asyncio
import base64
import contextlib
import hashlib
import json
import os
import pathlib
import random
import re
import subprocess
import sys
import threading
import time
from multiprocessing.synchronize import Event as Stop
from typing import Any

import publisher
import record
from subscriber import Subscriber
from workers import orders_folder

sys.path.insert(0, os.environ.get("TORUSCAST_PYTHON") or str(pathlib.Path(__file__).resolve().parents[2] / "python"))
import toruscast  # noqa: E402
import toruscast.aio  # noqa: E402

# Node N takes "host-N" and all under "common/". Some of these keys begin as others do.
TABLE_KEYS = ["common/a", "common/b", "common", "commonplace", "host-1", "host-12", "host-2", "host-21"]
FOLLOW_TIMEOUT_S = 5

Message = dict[str, Any]


class Desk:
    """Makes up messages, and records them and their answers."""

    def __init__(self, folder: pathlib.Path, size: int, rng: random.Random) -> None:
        self._folder, self._size, self.rng = folder, size, rng
        self.recorder = record.Recorder(folder, "launcher")

    def make(self, topic: str, sources: list[int], fails_on: list[int], **fields: Any) -> Message:
        """Notes the message as sent through each of `sources`."""
        message = {"topic": topic, "key": f"{topic}-{time.time_ns():x}-{self.rng.getrandbits(24):x}", "bytes": 2048,
                   "valid": True, "recurs": len(sources) > 1, **fields}
        digest = message["sha256"] = hashlib.sha256(publisher.payload_of(message)).hexdigest()
        for number in fails_on:
            (orders_folder(self._folder) / f"{digest}.{number}").touch()
        for source in sources:
            self.recorder.note("send", source=source, fingerprint=self.mark(message), message=message)
        return message

    def job(self, sources: list[int], targets: list[int] | None = None, **fields: Any) -> Message:
        targets = targets or self.rng.sample(range(self._size), self.rng.randint(1, 4))
        return self.make("tasks", sources, [n for n in targets if self.rng.random() < 0.1], targets=sorted(targets),
                         **fields)

    def table(self, source: int) -> Message:
        fails_on = [n for n in range(self._size) if self.rng.random() < 0.05]
        return self.make("tables", [source], fails_on, slot=self.rng.choice(TABLE_KEYS + TABLE_KEYS[:2] * 2))

    @staticmethod
    def mark(message: Message) -> str:
        return record.fingerprint(message["topic"], message.get("slot", message["key"]), message["sha256"])

    @staticmethod
    def arguments(message: Message) -> dict[str, Any]:
        """Those of the library's publish()."""
        return {"topic": message["topic"], "key": message.get("slot", message["key"]),
                "data": publisher.payload_of(message), "id": message["key"] * message["recurs"],
                "to": message.get("targets"), "after": [tuple(message["after"])] if "after" in message else None}

    def acknowledged(self, message: Message, since: float, place: tuple[int, int]) -> None:
        self.recorder.note("ack", since=since, fingerprint=self.mark(message), node=place[0], source=place[0],
                           seq=place[1])

    def failed(self, message: Message, error: Exception) -> None:
        self.recorder.note("turned_away" if isinstance(error, toruscast.Refused) else "unknown",
                           fingerprint=self.mark(message), error=str(error))


def fail_over(stop: Stop, folder: pathlib.Path, sockets: dict[int, str], size: int, seed: int) -> None:
    """Pipelines jobs through whichever of the controllers works, beginning with the first."""
    desk = Desk(folder, size, random.Random(f"{seed}/{list(sockets)}"))
    with contextlib.closing(toruscast.ReconnectingPublisher(list(sockets.values()))) as client:
        while not stop.wait(desk.rng.uniform(0.2, 1)):
            since, sent = time.time(), []
            for job in (desk.job(list(sockets)) for _ in range(desk.rng.randint(1, 4))):
                try:
                    sent.append((job, client.send(**desk.arguments(job))))
                except toruscast.Error as error:
                    desk.failed(job, error)
            for job, pending in sent:
                try:
                    desk.acknowledged(job, since, pending.result())
                    desk.recorder.note("launched", since=since, source=pending.result()[0])
                except toruscast.Error as error:
                    desk.failed(job, error)


def after_tables(stop: Stop, folder: pathlib.Path, keeper: tuple[int, str], launcher: tuple[int, str], size: int,
                 seed: int) -> None:
    """Publishes a table on one controller, and at once jobs that name it on another, at times behind a value."""
    desk = Desk(folder, size, random.Random(f"{seed}/after"))

    async def publish(client: toruscast.aio.Publisher, message: Message) -> int | None:
        since = time.time()
        try:
            place = await client.publish(**desk.arguments(message))
        except toruscast.Error as error:
            return desk.failed(message, error)
        desk.acknowledged(message, since, place)
        return place[1]

    async def session() -> None:
        async with toruscast.aio.Publisher(keeper[1]) as tables, toruscast.aio.Publisher(launcher[1]) as jobs:
            while not stop.is_set() and (seq := await publish(tables, table := desk.table(keeper[0]))):
                owner = [int(table["slot"].removeprefix("host-"))] if table["slot"].startswith("host-") else None
                batch = [desk.make("setting", [launcher[0]], [], slot="setting")] if desk.rng.random() < 0.3 else []
                batch += [desk.job([launcher[0]], targets, after=[keeper[0], seq], table=table["slot"])
                          for targets in (owner, None, None, None)]
                seqs = await asyncio.gather(*(publish(jobs, message) for message in batch))
                if not all(seqs):
                    return
                desk.recorder.note("pipeline", valid=[True] * len(seqs), answers=seqs)
                await asyncio.sleep(desk.rng.uniform(0.5, 1.5))

    while not stop.wait(0.2):
        with contextlib.suppress(toruscast.Error):
            asyncio.run(session())


def outcomes_of(answer: dict[str, Any]) -> list[list[Any]]:
    return [[node, group["outcome"], group["exit_code"], group["error"]]
            for group in answer["results"] for node in group["nodes"]]


def follow_by_command(stop: Stop, folder: pathlib.Path, source: int, socket: str) -> None:
    recorder, after = record.Recorder(folder, "launcher"), "0"
    while not stop.wait(0.2):
        session = time.time()
        command = ["toruscast", "applied", "--follow", "--topic", "tasks", "--jsonl", "--after", after,
                   "--timeout", str(FOLLOW_TIMEOUT_S), "--socket", socket]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            threading.Thread(target=lambda own: (stop.wait(), own.kill()), args=[process], daemon=True).start()
            for answer in (json.loads(line) for line in process.stdout if line.endswith("\n")):
                recorder.note("outcome", session=session, source=source, seq=answer["seq"],
                              outcomes=outcomes_of(answer))
            if named := re.search(r"--after (\d+)", process.stderr.read()):
                after = named[1]


def follow_by_asyncio(stop: Stop, folder: pathlib.Path, source: int, socket: str) -> None:
    recorder, after = record.Recorder(folder, "launcher"), 0

    async def follow(session: float) -> None:
        nonlocal after
        async with toruscast.aio.ResultFollower(socket, after=after, topics="tasks", timeout=FOLLOW_TIMEOUT_S) as each:
            while not stop.is_set():
                with contextlib.suppress(asyncio.TimeoutError):
                    results = await asyncio.wait_for(each.next(), 0.1)
                    recorder.note("outcome", session=session, source=source, seq=results.seq, outcomes=[
                        [node, group.outcome, group.exit_code, group.error]
                        for group in results.groups for node in group.nodes])
                after = each.after

    while not stop.wait(0.2):
        with contextlib.suppress(toruscast.Error):
            asyncio.run(follow(time.time()))


class AsyncSubscriber(Subscriber):
    """Its waits are cancelled all the time, which must lose nothing."""

    def _session(self) -> None:
        since = time.time()
        self.recorder.note("subscribe", node=self._node, since=since, after=self._position)
        with contextlib.suppress(toruscast.Error):
            asyncio.run(self._read(since))

    async def _read(self, since: float) -> None:
        after = {int(source): seq for source, seq in self._position.items()}
        async with toruscast.aio.Subscriber(self._socket, from_start=True, after=after, all_targets=True) as stream:
            while not self._done:
                with contextlib.suppress(asyncio.TimeoutError):
                    each = await asyncio.wait_for(stream.next(), 0.01)
                    self._deliver({"source": each.source, "seq": each.seq, "gap": each.gap, "topic": each.topic,
                                   "key": each.key, "data": base64.b64encode(each.data), "uid": each.uid,
                                   "published_unix_ms": each.published_unix_ms}, since)


def subscribe(stop: Stop, *arguments: Any) -> None:
    AsyncSubscriber(*arguments).run(stop)
