"""The promises about controllers that die, lie or flood, and about rights. See promises.py."""

import collections

from evidence import BOUND_S, by_node, deliveries, during, final_logs, first_acks, promise


@promise
def agreement(record):
    """A lying controller, also with one more liar, cannot give two healthy nodes different bytes for a seq."""
    for attack in record["compromised"]:
        first = {}
        for node, source, seq, mark in deliveries(record):
            if source == attack["node"] != node and attack["first_seq"] <= seq <= attack["last_seq"]:
                other, known = first.setdefault(seq, (node, mark))
                yield None if mark == known else f"{source}:{seq} is {known} at node {other}, {mark} at node {node}"


@promise
def revocation_is_clean(record):
    """After the runbook's steps no node is forked or alarmed, and only the clean controller's messages follow."""
    for attack in (attack for attack in record["compromised"] if attack["revoked"]):
        source = attack["node"]
        end = min((a["first_seq"] for a in record["compromised"] if a["since"] > attack["t"]), default=float("inf"))
        sent = {mark for mark, since in last_tries(record).items() if since > attack["clean_at"]}
        for node, log in final_logs(record).items():
            planted = [seq for (origin, seq), mark in log.items()
                       if origin == source and attack["last_seq"] < seq < end and mark not in sent]
            yield f"node {node} has {source}:{min(planted)}, which is past the fence" if planted else None
        for status in record["status"]:
            if attack["clean_at"] < status["since"] < attack["t"] and status["node"] not in attack["accomplices"]:
                wrong = status["state"] == "forked" or (status["alarms"] and not attack["accomplices"])
                yield f"node {status['node']} is {status['state']}, with {status['alarms']}" if wrong else None


def last_tries(record):
    """{fingerprint: the last time at which it was sent or answered}"""
    events = sorted(record["send"] + record["ack"] + record["unknown"], key=lambda event: event["t"])
    return {event["fingerprint"]: event["t"] for event in events}


@promise
def outlives_its_controller(record):
    """What was acknowledged or delivered reaches every healthy node while its controller and one more stay down."""
    for outage in record["orphaned"]:
        source = outage["source"]
        seqs = [event["seq"] for event in record["ack"] + record["deliver"]
                if event["source"] == source and event["t"] < outage["owed_at"]]
        seqs += [status["heads"][str(source)] for status in record["status"] if status["t"] < outage["owed_at"]]
        owed, statuses = max(seqs, default=0), by_node(during(record["status"], outage))
        for node in set(range(record["cluster"][0]["size"])) - set(outage["down"]):
            has = max((status["heads"][str(source)] for status in statuses[node]), default=-1)
            yield None if has >= owed else f"node {node} stayed at {has}, not {source}:{owed}, with {outage['down']} down"


@promise
def controller_returns(record):
    """A controller publishes again beside a dead and a reimaged neighbour, when forced, and once revoked."""
    for restart in record["restarted"]:
        acked = any(ack["source"] == restart["source"] and ack["t"] < restart["since"] + BOUND_S
                    for ack in first_acks(record, restart))
        yield None if acked else f"controller {restart['source']} acknowledged nothing by {restart['t']}"


@promise
def force_needs_consent(record):
    """`force-recovery` works with four answers and --accept-risk, and is refused without either."""
    for command in (command for command in record["command"] if "safe" in command):
        yield None if (command["code"] == 0) == command["safe"] else f"{command['words']}: {command['said']}"


@promise
def fork_is_told(record):
    """A controller that came back from a backup with its neighbours says `forked`, or has the true history."""
    for restore in record["restored"]:
        source = restore["node"]
        had = max(ack["seq"] for ack in record["ack"] if ack["source"] == source and ack["t"] < restore["since"])
        told = any(status["state"] == "forked" or (status["state"] == "ready" and status["heads"][str(source)] >= had)
                   for status in by_node(during(record["status"], restore))[source])
        yield None if told else f"controller {source} said neither by {restore['t']}"


@promise
def floods_keep_nobody_from_ready(record):
    """While two controllers flood, every other node is `ready`, also one that has just restarted."""
    starts = by_node(record["start"])
    for flood in record["flooded"]:
        statuses = by_node(during(record["status"], flood))
        for node in set(range(record["cluster"][0]["size"])) - set(flood["flooders"]):
            started = max((start["t"] for start in starts[node] if start["t"] < flood["t"]), default=0)
            ready = any(status["state"] == "ready" and status["since"] > started for status in statuses[node])
            yield None if ready else f"node {node} was not ready during the flood that ended at {flood['t']}"


@promise
def rate_is_enforced(record):
    """A flooder's neighbours hold it to its max_bytes_per_s."""
    sizes = {send["fingerprint"]: send["message"].get("bytes", 2048) for send in record["send"]}
    for flood in record["flooded"]:
        fresh = collections.Counter()
        for mark, source in {ack["fingerprint"]: ack["source"] for ack in first_acks(record, flood)}.items():
            fresh[source] += sizes[mark]
        # The documents allow a burst of 200 ms, a debt of as much, and one entry, which is under 1 MiB.
        allowed = flood["bytes_per_s"] * (flood["t"] - flood["since"] + 0.4) + 2**20
        for source in flood["flooders"]:
            yield None if fresh[source] <= allowed else f"{source} sent {fresh[source]} bytes, not {allowed:.0f}"


@promise
def rights_hold(record):
    """Reading, publishing a topic and operating are separate rights, and a grant gives each."""
    for command in (command for command in record["command"] if "allowed" in command and command["user"]):
        yield None if (command["code"] == 0) == command["allowed"] else (
            f"{command['user']} ran {command['words']} on node {command['node']}: {command['said'] or 'it worked'}")
