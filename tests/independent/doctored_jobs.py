"""A sound record of the suites jobs, approvals, transport, skips, handovers and retries. planted.py doctors it."""

from typing import Any

import planted
from evidence import Event


def sound_record() -> dict[str, Event]:
    """Two nodes, which are both controllers. Node 1 runs the jobs."""
    events: dict[str, Event] = {}

    def add(kind: str, t: float, /, **fields: Any) -> None:
        events[f"{kind} {len(events)}"] = {"kind": kind, "t": t, "since": t - 0.01, **fields}

    def publish(t: float, seq: int, topic: str, key: str, source: int = 0, early: bool = False, **fields: Any) -> None:
        add("send", t, source=source, fingerprint=key, message={"topic": topic, "key": key, "sha256": key, **fields})
        add("ack", t + 0.1, node=source, source=source, seq=seq, fingerprint=key, early=early)

    def run(t: float, seq: int, topic: str, key: str, node: int = 1, ends: bool = True, **fields: Any) -> None:
        for kind, delay in (("began", 0), ("ended", 0.1))[:1 + ends]:
            add(kind, t + delay, **{"node": node, "worker": "runner", "topic": topic, "key": key, "source": 0,
                                    "seq": seq, "sha256": key, "deleted": False, "code": 0} | fields)

    def change(t: float, number: int, flaw: str = "", outcome: str = "acknowledged", by_thief: bool = False) -> None:
        add("change", t, key="rack", number=number, sha256=str(number), flaw=flaw, by_thief=by_thief, outcome=outcome)

    add("cluster", 0, size=2, controllers=[0, 1])
    publish(1, 1, "tables", "common/a", slot="common/a")
    publish(1, 2, "tables", "host-1", slot="host-1")
    publish(1, 3, "setting", "setting")
    publish(1, 7, "tasks", "job", targets=[1], after=[0, 1], table="common/a")
    publish(1, 1, "tasks", "job", source=1, targets=[1], after=[0, 1], table="common/a")
    add("rebooted", 1.5, nodes=[1])
    for node, seq, topic, key in ((0, 1, "tables", "common/a"), (1, 1, "tables", "common/a"),
                                  (1, 2, "tables", "host-1"), (1, 3, "setting", "setting")):
        run(2, seq, topic, key, node)
    run(2.2, 7, "tasks", "job")
    add("launched", 3, source=1)
    add("failed_over", 4, since=2, source=0)
    publish(5, 8, "tasks", "long", targets=[1])
    run(5.2, 8, "tasks", "long", ends=False)
    add("worker_ended", 6, node=1, worker="runner", signal="SIGKILL")
    add("outcome", 7, source=0, seq=8, owed=True, session=0, outcomes=[[1, "failed", -32768, ""]])
    for source, seq in ((0, 7), (1, 1)):
        add("outcome", 7.5, source=source, seq=seq, session=0, outcomes=[[1, "succeeded", 0, ""]])
    add("interrupted", 8, key="long", source=0, seq=8, checks=[[1, 1, ["an order was interrupted"]]])
    add("reckoned", 9)
    add("launching_ended", 9)

    change(10, 1)
    add("reading", 10.5, node=0, key="rack", sha256="1")
    change(11, 2)
    change(12, 1, "replay", "refused")
    change(13, 3, "none given", "unknown", by_thief=True)
    add("status", 13.5, node=1, state="ready", heads={"0": 9}, alarms=["it lacks approvals"])
    add("theft", 14, since=12.5, node=0)
    run(13, 9, "guarded", "rack", sha256="2")
    for node in range(2):
        add("reading", 15, node=node, key="rack", sha256="2")
    add("approvals_went_on", 16, since=10.6, keys=["rack"])

    add("status", 21, node=1, state="ready", heads={"0": 9})
    add("supplied", 22, since=20, liars=[2], deceived=[1], heads={"0": 9})
    add("cables", 23, node=0, ends=[1], kinds=["corrupt"])
    for liars in ([], [2]):
        add("cables_named", 24, cables=[[0, 1]], liars=liars, named={"status": [[0, 1]], "torus": [[0, 1]]})
    publish(25, 10, "launch", "early", early=True)
    add("short_of_receipts", 26, since=24.5, hung=[1], sentinels=[0, 1], needed=2)
    add("origins", 27, uid=0)
    for node in range(2):
        add("deliver", 31, node=node, source=0, seq=10, gap=node, fingerprint="early", uid=0, published_unix_ms=25_050)
    add("status", 32, node=1, state="ready", heads={"0": 10})
    run(33, 11, "policy", "later", worker="lenient")
    add("skipped_unasked", 34, since=30, node=1, skips=1, missed="missed", later="later", strict_exit=1,
        outcomes=[[1, "failed", 65, ""]], passed_over=1, check=[0, "has passed over 1 messages in gaps"])
    for node in (1, 2):
        add("status", 41, node=node, state="ready", heads={"0": 10 + node})
    add("taken_over", 42, since=40, done=41, source=1, code=0)
    add("get", 41, node=1, source=0, answered=True)
    add("spared", 42, since=40, nodes=[1], source=0)
    add("partition", 43, since=40, inside=[0])

    for number, outcome in enumerate(("acknowledged", "acknowledged", "unknown"), 1):
        add("write", 50, topic="signed", key="hot", number=number, outcome=outcome, error=None)
    add("owner_stayed", 51, since=49)
    add("step", 51, what="a push", code=0)
    for number in (3, 2):
        add("standing", 52, node=1, may_be_withheld=["shared"], values=[["signed", "hot", number]])
    add("unknown", 53, fingerprint="early")
    add("answered", 54, fingerprint="early", sources=[0, 1], answer="10")
    add("waited", 55, key="staged", runs=1, outcomes=[[1, "succeeded", 0, ""]])
    add("handed_over", 56, node=1, source=0, lacks=[])
    return events


DOCTORINGS: list[tuple[str, str, Event | None]] = []
CHECKS = planted.CHECKS
