"""The promises about MACs in place of signature checks. See promises.py."""

import collections

from evidence import by_node, during, first_acks, promise, reaches

FEW = 0.05  # of the entries
MOST = 0.5  # Not all, because one check serves a whole stretch.
UNSIGNED = "signature"  # Both alarms of the runbook about keys have this word.
SPOILED = "false shards"  # The alarm about trees that vote for an entry and alter its bytes.


def counted(record, macs):
    return [count for count in record["counted"] if count["macs"] == macs]


def describe(count):
    return f"node {count['node']} checked {count['checks']} signatures for {count['entries']} entries of {count['source']}"


@promise
def macs_spare_checks(record):
    """A node with the right keys and no fault on a shortest path to it gets every MAC, and few of them late."""
    counts_of = collections.defaultdict(list)
    for count in counted(record, "good"):
        # Each check is for a late MAC, and each late MAC costs a check, unless a later seal has covered its own.
        is_even = 0 <= count["late_macs"] - count["checks"] <= count["chained"]
        right = count["macs_in_step"] and is_even and count["entries"] > 0
        yield None if right else (f"{describe(count)} by {count['t']}, and {count['late_macs']} MACs were late"
                                  + ("" if count["macs_in_step"] else "; its MACs never caught up"))
        counts_of[count["node"], count["source"]].append(count)
    # The machine's scheduler makes MACs late in a few counts. A fault of the product makes them late in most counts,
    # or in most of those of some node.
    for counts in counts_of.values():
        over = [count for count in counts if count["checks"] >= MOST * count["entries"]]
        yield None if len(over) < len(counts) / 2 else f"{describe(over[0])}, and most in {len(over)} of its {len(counts)} counts"
    if good := counted(record, "good"):
        over = [count for count in good if count["checks"] >= FEW * count["entries"]]
        yield None if len(over) < len(good) / 2 else f"{len(over)} of {len(good)} counts had {FEW:.0%} or more checked"
    # Behind a fault in only one of the two trees, the other still brings the MACs.
    if spared := counted(record, "one tree"):
        over = [count for count in spared if count["checks"] >= MOST * count["entries"]]
        yield None if len(over) < len(spared) / 2 else f"{describe(over[0])}, although one tree was whole"


@promise
def no_mac_means_a_check(record):
    """A node without MACs checks each seal that no later one covers, and somebody behind a fault checks most."""
    def checks(count):
        return count["checks"] > MOST * count["entries"] > 0

    for count in counted(record, "none"):
        right = count["entries"] > 0 and count["checks"] >= count["seals"] - count["chained"] > 0
        yield None if right else f"{describe(count)} by {count['t']}: {count['seals']} seals, {count['chained']} chained"
    for lone in record["lone"]:  # These do not rest on the daemon's own count of seals.
        yield None if lone["checks"] >= lone["messages"] else f"node {lone['node']} checked {lone['checks']} lone messages"
    if at_risk := counted(record, "at risk"):
        yield None if any(map(checks, at_risk)) else "no node behind a fault checked signatures"


@promise
def forgers_raise_an_alarm(record):
    """A node whose majority lies without the signing key delivers nothing that they deny, and says what the entry lacks."""
    for attack in record["forged"]:
        node = attack["node"]
        statuses = by_node(during(record["status"], attack))[node]
        for ack in first_acks(record, attack):
            taken = any(reaches(status, {ack["source"]: ack["seq"]}) for status in statuses)
            # The liars vote truly for every fourth entry. On the bulk path that decides all before it, but none after.
            has_majority = attack.get("last_entries", {}).get(str(ack["source"]), 0) % 4 == 3
            yield f"node {node} delivered {ack['source']}:{ack['seq']} among forgers" if taken and not has_majority else None
        alarmed = attack["stalls"] and any(status["alarms"] for status in statuses)
        yield None if alarmed else f"node {node} raised no alarm by {attack['t']}"
        for stall in attack["stalls"]:
            right = (SPOILED if stall["lacks_bytes"] else UNSIGNED) in stall["alarm"]
            yield None if right else f"node {node} had the alarm {stall['alarm']!r} for {stall['source']} by {attack['t']}"


@promise
def acceptors_check_signatures(record):
    """Each acceptor refuses a proposal under a key that it does not list, and says so. No other node sees it."""
    for attack in record["missigned"]:
        statuses = by_node(during(record["status"], attack))
        for node in {*statuses, *attack["acceptors"]}:
            alarms = {alarm for status in statuses[node] for alarm in status["alarms"]}
            if node in attack["acceptors"]:
                right = any("proposed" in alarm and UNSIGNED in alarm for alarm in alarms)
            else:
                right = not alarms
            yield None if right else f"node {node} had the alarms {sorted(alarms)} by {attack['t']}"
