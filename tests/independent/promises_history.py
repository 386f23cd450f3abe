"""The promises about old history: retries, gaps, rot, a vanished log, and `apply` on state. See promises.py."""

import collections

from evidence import by_node, during, fence_before, first_acks, is_forgeable, promise, reaches
from promises_features import places
from record import fingerprint


def holes(messages):
    """(source, the seq before, the seq after) for each break in a log."""
    last = {}
    for source, seq, _ in messages:
        if seq > last.setdefault(source, seq) + 1:
            yield source, last[source], seq
        last[source] = seq


@promise
def retries_outlive_retention(record):
    """A retry gets its first seq after an outage past retention, also on an empty disk."""
    marks = {send["message"].get("key"): send["fingerprint"] for send in record["send"]}
    for retry in record["retried"]:
        before = {ack["fingerprint"]: ack["seq"] for ack in record["ack"] if ack["t"] < retry["since"]}
        after = {ack["fingerprint"]: ack["seq"] for ack in during(record["ack"], retry)}
        for key in (key for key in retry["keys"] if marks[key] in before):
            first, again = before[marks[key]], after.get(marks[key])
            yield None if first == again else f"{key} had seq {first}, and its retry got {again}"


@promise
def gaps_are_narrow(record):
    """A skip leaves out nothing that four sound neighbours still keep, whatever the other two say."""
    dumps = by_node(record["dump"])
    for skip in record["skipped"]:
        kept = [{(source, seq) for source, seq, _ in dump["messages"]} for node in skip["sound"]
                for dump in dumps[node] if dump["when"] == "running" and skip["since"] < dump["t"] < skip["t"]]
        later = next(dump for dump in dumps[skip["node"]] if dump["t"] > skip["t"] and dump["when"] != "rotten")
        everywhere = set.intersection(*kept)
        for source, before, after in holes(later["messages"]):
            needless = sorted(seq for of, seq in everywhere if of == source and before < seq < after)
            yield f"node {skip['node']} skipped {source}:{needless[0]} to {needless[-1]}" if needless else None
        yield None if everywhere else f"the neighbours {skip['sound']} had nothing in common, so nothing was shown"


@promise
def old_rot_stops_nothing(record):
    """Damage to history that the neighbours have trimmed stops no new message, and costs no intact one."""
    dumps = by_node(record["dump"])
    for rot in record["rotted"]:
        node = rot["node"]
        moved = any(reaches(status, rot["heads"]) for status in by_node(during(record["status"], rot))[node])
        yield None if moved and rot["heads"] else f"node {node} did not get to {rot['heads']}"
        rotten = [dump for dump in dumps[node] if dump["when"] == "rotten" and dump["t"] < rot["t"]][-1]
        later = next(dump for dump in dumps[node] if dump["t"] > rot["t"])
        dropped = {tuple(message) for message in rotten["messages"]} - {tuple(message) for message in later["messages"]}
        yield f"node {node} dropped {len(dropped)} intact messages, from {min(dropped)}" if dropped else None


@promise
def vanished_log_stops(record):
    """A daemon whose log is removed exits 1, says why, and delivers or acknowledges nothing new."""
    for loss in record["vanished"]:
        node = loss["node"]
        yield None if loss["code"] == 1 and "vanished" in loss["said"] else (
            f"node {node} ended with {loss['code']}, and said: {loss['said']}")
        statuses = by_node(during(record["status"], loss))[node]
        shown = {(event["source"], event["seq"]) for event in record["deliver"]
                 if event["node"] == node and event["t"] < loss["t"]}
        for ack in first_acks(record, loss):
            taken = ack["node"] == node or (ack["source"], ack["seq"]) in shown or any(
                reaches(status, {ack["source"]: ack["seq"]}) for status in statuses)
            yield f"node {node} took {ack['source']}:{ack['seq']} without a log" if taken else None


@promise
def apply_converges(record):
    """On a state topic `apply` hands over only real values, never goes back, and ends on each key's newest."""
    real, newest = places(record, "state"), {}
    for source, seq, message in real.values():
        if seq > fence_before(record, source, float("inf")) and not is_forgeable(record, source, seq):
            newest[source, message["slot"]] = max(seq, newest.get((source, message["slot"]), 0))
    sent = {send["fingerprint"] for send in record["send"]}
    for node, events in by_node(sorted(record["converge"] + record["handed"], key=lambda event: event["t"])).items():
        last = collections.Counter()
        for event in events:
            if event["kind"] == "converge":  # A start may follow a reboot, which undoes everything.
                last.clear()
                continue
            source, seq, key = event["source"], event["seq"], event["key"]
            if not is_forgeable(record, source, seq):
                name = f"node {node} was handed {key} as {source}:{seq} at {event['t']}"
                yield (f"{name}, which was never sent" if fingerprint("state", key, event["sha256"]) not in sent else
                       f"{name}, after {last[source, key]}" if seq < last[source, key] else None)
            last[source, key] = max(seq, last[source, key])
        for (source, key), seq in newest.items():
            yield None if last[source, key] >= seq else f"node {node} ended on {last[source, key]} for {key}, not {seq}"
