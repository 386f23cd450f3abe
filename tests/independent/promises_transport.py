"""The promises about the bulk path, damaged cables, receipts, origins, and skips that nobody asks for.

See promises.py.
"""

from evidence import Findings, Record, by_node, during, first_acks, promise, reaches
from promises_quorum import settled

SKIPPED = 65  # the exit code of an order that lies in a gap


@promise
def false_runs_hold_nobody_up(record: Record) -> Findings:
    """A node that has been sent false runs on the bulk path goes on to new messages while the liars are still there."""
    for attack in record["supplied"]:
        statuses = by_node(during(record["status"], attack))
        for node in attack["deceived"]:
            has_moved = attack["heads"] and any(reaches(status, attack["heads"]) for status in statuses[node])
            yield None if has_moved else f"node {node} did not reach {attack['heads']} beside {attack['liars']}"


@promise
def corrupting_cables_are_named(record: Record) -> Findings:
    """`status`, `torus`, `check` and the metrics name a cable that flips bits, and none that never has."""
    for survey in record["cables_named"]:
        guilty = [sorted([spoiled["node"], end]) for spoiled in record["cables"] if spoiled["t"] < survey["t"]
                  for end, kind in zip(spoiled["ends"], spoiled["kinds"]) if kind in ("corrupt", "drop", "forge")]
        for command, named in survey["named"].items():
            for cable in survey["cables"]:
                yield None if cable in named else f"`{command}` did not name the cable {cable} by {survey['t']}"
            for cable in named:
                yield None if cable in guilty else f"`{command}` named the sound cable {cable} at {survey['t']}"


@promise
def answers_take_receipts(record: Record) -> Findings:
    """A publish is acknowledged when a quorum of the sentinels has it on disk, and not when one fewer does."""
    for hang in record["short_of_receipts"]:
        acknowledged = {ack["fingerprint"] for ack in settled(record, first_acks(record, hang))}
        if len(hang["sentinels"]) - len(hang["hung"]) >= hang["needed"]:
            yield None if acknowledged else f"nothing was acknowledged with only the disks of {hang['hung']} hung"
            continue
        for send in (send for send in record["send"] if hang["since"] < send["t"] < hang["t"]):
            yield f"{send['fingerprint']} was acknowledged with the disks of {hang['hung']} hung" if (
                send["fingerprint"] in acknowledged) else None


@promise
def origins_are_true(record: Record) -> Findings:
    """A message has its publisher's user id, and a time between its first try and its first answer, on every node."""
    for default in record["origins"][:1]:
        sends = {send["fingerprint"]: send for send in reversed(record["send"])}
        answered = {(ack["source"], ack["seq"]): ack["t"] for ack in reversed(record["ack"])}
        times: dict[tuple[int, int], int] = {}
        for event in (event for event in record["deliver"] if event["fingerprint"] in sends):
            send, stamp = sends[event["fingerprint"]], event["published_unix_ms"]
            place = event["source"], event["seq"]
            is_true = (event["uid"] == send["message"].get("uid", default["uid"]) and stamp is not None
                       and int(send["t"] * 1000) <= stamp <= min(event["t"], answered.get(place, event["t"])) * 1000
                       and times.setdefault(place, stamp) == stamp)
            yield None if is_true else (
                f"node {event['node']} has {place} from user {event['uid']} at {stamp}; it was sent at {send['t']}")


@promise
def skips_go_on_and_tell(record: Record) -> Findings:
    """A node behind retention goes on by itself. Its subscriber, `apply`, `check` and the publisher hear of the gap."""
    for skip in record["skipped_unasked"]:
        node, name = skip["node"], f"node {skip['node']}, which came back at {skip['since']},"
        is_ready = any(status["state"] == "ready" for status in by_node(during(record["status"], skip))[node])
        yield None if is_ready and skip["skips"] else f"{name} counted {skip['skips']} skips, or was never ready"
        has_gap = any(event["node"] == node and event["gap"] and skip["since"] < event["t"] < skip["t"]
                      for event in record["deliver"])
        yield None if has_gap else f"{name} showed its subscriber no gap"
        ran = sorted((run["worker"], run["key"]) for run in record["began"]
                     if run["key"] in (skip["missed"], skip["later"]) and run["t"] < skip["t"])
        yield None if ran == [("lenient", skip["later"])] and skip["strict_exit"] == 1 else (
            f"{name} ran {ran}, and its strict `apply` ended with {skip['strict_exit']}")
        told = [outcome[:3] for outcome in skip["outcomes"]]
        yield None if told == [[node, "failed", SKIPPED]] else f"{name} gave {skip['outcomes']} for a skipped order"
        code, said = skip["check"]  # It names only the worst trouble.
        yield None if skip["passed_over"] and (code or "gap" in said) else (
            f"{name} counted {skip['passed_over']} orders as passed over, and said: {said}")
