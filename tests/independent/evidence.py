"""Views of the record that several promises share, and the list of the promises."""

import collections
import math
import statistics
from collections.abc import Iterator
from typing import Any

from record import OWN

Event = dict[str, Any]
Record = dict[str, list[Event]]  # by kind
Findings = Iterator[str | None]  # what a check yields

# The documents say "soon". This is what that is taken to mean, with room for a busy two-core machine.
BOUND_S = 30

# A ready node is "about a second" behind at most, and up to 2 s more in the first moments of a fault.
STALE_S = 3

# The first pass of the scrub begins this long after a start.
FIRST_SCRUB_S = 60

# A start scans 64 MiB in whole segments, and reads some of that twice. The suite's logs are about twice as long.
MOST_OF_LOG_READ = 0.8

# Spares count as closed at a node that has delivered this many messages of every source without a copy from one.
CALM_MESSAGES = 10

# What a link's `problem` must say of each kind of impostor.
REFUSALS = {"stranger": ["an unknown key"], "old key": ["an unknown key"], "stale epoch": ["a stale epoch"],
            "swapped cables": ["a swapped cable", "a flipped axis", "a misplaced neighbour"]}

PROMISES = []


def promise(function):
    PROMISES.append(function)
    return function


def deliveries(record):
    """(node, source, seq, fingerprint) of all that any subscriber or any disk showed."""
    for event in record["deliver"]:
        yield event["node"], event["source"], event["seq"], event["fingerprint"]
    for dump in record["dump"]:
        for message in dump["messages"]:
            yield dump["node"], *message


def final_logs(record):
    """{node: {(source, seq): fingerprint}} for every node. One that left no log has an empty one."""
    logs = {node: {} for node in range(record["cluster"][0]["size"])}
    for dump in record["dump"]:
        if dump["when"] == "final":
            logs[dump["node"]] = {(source, seq): mark for source, seq, mark in dump["messages"]}
    return logs


def by_node(events):
    groups = collections.defaultdict(list)
    for event in events:
        groups[event["node"]].append(event)
    return groups


def during(events, held):
    return [event for event in events if held["since"] < event["since"] and event["t"] < held["t"]]


def first_acks(record, held):
    """Acknowledgements of messages that were first sent while these faults were in force."""
    older = {send["fingerprint"] for send in record["send"] if send["t"] <= held["since"]}
    return [ack for ack in during(record["ack"], held) if ack["fingerprint"] not in older]


def reaches(status, heads):
    return all(status["heads"].get(str(source), 0) >= seq for source, seq in heads.items())


def trims(record):
    return record["cluster"][0]["retain_bytes"] > 0


def last_before(events, moment):
    return max((event["t"] for event in events if event["t"] < moment), default=-1)


def attacks_between(record, start, end):
    """The attacks that were in force at some time between these two."""
    return [attack for attack in record["attack"] if attack["t"] < end
            and not any(attack["t"] < lifted["t"] < start for lifted in record["lifted"])]


def rogues_of(attacks):
    return {node for attack in attacks for node in attack["rogues"]}


def rotted_at(record, node):
    """When bits first flipped on this node's disk, or infinity."""
    return min((damage["t"] for damage in record["damage"] if damage["node"] == node and damage["how"] == "rot"),
               default=math.inf)


def lost_to_rot(record, node):
    """(source, first seq, last seq) of all that this node's status called lost after its disk had rotted."""
    since = rotted_at(record, node)
    return {tuple(span) for status in record["status"] if status["node"] == node and status["t"] > since
            for span in status.get("lost", [])}


def skippable(record, node):
    """(source, first seq, last seq) for each skip: from the node's head before it to its head when next ready."""
    statuses = by_node(record["status"])[node]
    for skip in by_node(record["skip"])[node]:
        before = next((status["heads"] for status in reversed(statuses) if status["t"] < skip["t"]), {})
        after = next((status["heads"] for status in statuses
                      if status["since"] > skip["t"] and status["state"] == "ready"), {})
        for source, head in before.items():
            yield int(source), head + 1, after.get(source, math.inf)


def covers(spans, source, first, last):
    """Whether these (source, first seq, last seq) together hold every seq from `first` to `last`."""
    for origin, start, end in sorted(spans):
        if origin == source and start <= first <= end:
            first = end + 1
    return first > last


def may_have_holes(record, node):
    return bool(by_node(record["skip"])[node] or lost_to_rot(record, node))


def kept_from(record, log, with_holes):
    """{source: the first seq that a log must hold}. Retention may take its start, or all up to its last hole."""
    first = collections.defaultdict(lambda: 1)
    for source, seq in sorted(log) if trims(record) else []:
        if (source, seq - 1) not in log and (with_holes or source not in first):
            first[source] = seq
    return first


def seq_of_fence(fence, streams):
    """A fence names an entry and not a seq, so this asks the nodes whose status of the stream ends at that entry."""
    seqs = [stream["delivered"] for stream in streams if stream["last_entry"] == fence]
    if len(seqs) <= 2:
        raise RuntimeError(f"only {len(seqs)} nodes stopped at the fence {fence}")
    return statistics.mode(seqs)


def is_forgeable(record, source, seq):
    """Whether the controller was compromised when it sent this, so that it may be anything."""
    return any(attack["node"] == source and attack["first_seq"] <= seq <= attack["last_seq"]
               for attack in record["compromised"])


def is_void(record, source, first, last):
    """Whether these are exactly the seqs that a revoked controller's successor or a forced start has left out."""
    if last + 1 - first in range(1 << 40, 1 << 44, 1 << 32):
        return any(forced["source"] == source for forced in record["forced"])
    return any((attack["node"], attack["last_seq"] + 1, attack["last_seq"] + attack.get("unused", 0))
               == (source, first, last) for attack in record["compromised"])


def bookkeeping(record):
    """(source, seq) of the messages of rollouts and standbys, on controllers that were asked for such."""
    sources = {source for event in record["bookkeeping"] for source in event["sources"]}
    return {(source, seq) for _, source, seq, mark in (deliveries(record) if sources else ())
            if source in sources and mark.startswith(OWN)}


def fence_before(record, source, seq):
    """The last seq that stood at this source's latest revocation before `seq`, or 0."""
    return max((attack["last_seq"] for attack in record["compromised"]
                if attack["revoked"] and attack["node"] == source and attack["last_seq"] < seq), default=0)


def strands_an_entry(record: Record, event: Event) -> bool:
    """Whether a controller was cut off during this event, and its last entry reached only some of the other nodes."""
    for cut in (cut for cut in record["partition"] if cut["since"] < event["t"] and event["since"] < cut["t"]):
        last = {status["node"]: status for status in during(record["status"], cut) if status["node"] not in cut["inside"]}
        for source in set(cut["inside"]) & set(record["cluster"][0]["controllers"]):
            if len({status["heads"].get(str(source)) for status in last.values()}) > 1:
                return True
    return False


def drop_hostile_claims(record):
    """Nothing is promised of what a compromised controller tells its own clients."""
    for attack in record["compromised"]:
        # An honest one that is revoked refuses what it would have taken, and is held to all else.
        for kind in ("refused",) if attack.get("honest") else ("ack", "refused", "status", "get", "arrival", "torus"):
            record[kind] = [event for event in record[kind] if not (
                event.get("node", event.get("source")) == attack["node"]
                and attack["since"] < event["t"] and event.get("since", event["t"]) < attack["clean_at"]
                and not (kind == "ack" and event["seq"] > attack["last_seq"] and event["t"] > attack["clean_at"]))]
    return record
