"""Views of the record that several promises share, and the list of the promises."""

import collections

# The documents say "soon". This is what that is taken to mean, with room for a busy two-core machine.
BOUND_S = 30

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
    return all(status["heads"][str(source)] >= seq for source, seq in heads.items())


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


def kept_from(record, log):
    """{source: the first seq that a log must hold}. Retention may take any but an unbroken end."""
    first = collections.defaultdict(lambda: 1)
    for source, seq in sorted(log) if trims(record) else []:
        if (source, seq - 1) not in log:
            first[source] = seq
    return first


def is_forgeable(record, source, seq):
    """Whether the controller was compromised when it sent this, so that it may be anything."""
    return any(attack["node"] == source and attack["first_seq"] <= seq <= attack["last_seq"]
               for attack in record["compromised"])


def fence_before(record, source, seq):
    """The last seq that stood at this source's latest revocation before `seq`, or 0."""
    return max((attack["last_seq"] for attack in record["compromised"]
                if attack["revoked"] and attack["node"] == source and attack["last_seq"] < seq), default=0)


def drop_hostile_claims(record):
    """Nothing is promised of what a compromised controller tells its own clients."""
    for attack in record["compromised"]:
        for kind in ("ack", "refused", "status", "get", "arrival", "torus"):
            record[kind] = [event for event in record[kind] if not (
                event.get("node", event.get("source")) == attack["node"]
                and attack["since"] < event["t"] and event.get("since", event["t"]) < attack["clean_at"]
                and not (kind == "ack" and event["seq"] > attack["last_seq"] and event["t"] > attack["clean_at"]))]
    return record
