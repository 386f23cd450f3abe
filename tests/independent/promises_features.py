"""The promises of what is built on the broadcast: --wait, get, apply, torus and retention.

They are written as those in promises.py are.
"""

import bisect
import collections
import itertools

from evidence import attacks_between, by_node, deliveries, during, is_void, last_before, promise, rogues_of, trims
from record import fingerprint


def places(record, topic):
    """{fingerprint: (source, seq, message)} for a topic's messages that are known to have a seq."""
    sent = {send["fingerprint"]: send["message"] for send in record["send"] if send["message"]["topic"] == topic}
    found = {mark: (source, seq) for _, source, seq, mark in deliveries(record) if mark in sent}
    found |= {ack["fingerprint"]: (ack["source"], ack["seq"]) for ack in record["ack"] if ack["fingerprint"] in sent}
    return {mark: (*place, sent[mark]) for mark, place in found.items()}


def views_of_disks(record):
    """{node: [(since, t, heads)]}, by `since`: how far each status sample and each dump saw its log go."""
    views = collections.defaultdict(list)
    for status in record["status"]:
        views[status["node"]].append((status["since"], status["t"], status["heads"]))
    for dump in (dump for dump in record["dump"] if dump["when"] != "rotten" and not trims(record)):
        views[dump["node"]].append((dump["t"], dump["t"], {str(source): seq for source, seq, _ in dump["messages"]}))
    return {node: sorted(found, key=lambda view: view[0]) for node, found in views.items()}


@promise
def wait_is_true(record):
    """`publish --wait` confirms only nodes that have the message on disk, and exits 0 only for all."""
    views, damage, skew_s = views_of_disks(record), by_node(record["damage"]), record["cluster"][0]["skew_s"]
    for arrival in record["arrival"]:
        name = f"{arrival['source']}:{arrival['seq']}"
        if (arrival["code"] == 0) != (arrival["confirmed"] == sorted(arrival["asked"])):
            yield f"the wait for {name} ended with {arrival['code']}, and confirmed {arrival['confirmed']}"
        rogues = rogues_of(attacks_between(record, arrival["since"], arrival["t"]))
        for node in set(arrival["confirmed"]) - rogues if len(rogues) <= 2 else []:
            first = bisect.bisect(views[node], arrival["t"] + skew_s, key=lambda view: view[0])
            for _, seen, heads in views[node][first:first + 1]:
                if last_before(damage[node], seen) < arrival["since"] - skew_s:
                    has = heads.get(str(arrival["source"]), 0)
                    yield None if has >= arrival["seq"] else f"node {node} was said to have {name}; at {seen} it had {has}"
    for held in record["held"]:
        for arrival in during(record["arrival"], held):
            absent = set(held["down"]) & set(arrival["confirmed"])
            yield f"{sorted(absent)} were down, and confirmed {arrival['source']}:{arrival['seq']}" if absent else None


@promise
def wait_hides_nobody(record):
    """With two faults, `publish --wait` confirms every healthy node."""
    for arrival in (arrival for arrival in record["arrival"] if arrival["owed"]):
        hidden = set(arrival["asked"]) - set(arrival["confirmed"])
        yield f"{arrival['source']}:{arrival['seq']} was not confirmed by {sorted(hidden)}" if hidden else None


@promise
def no_healthy_liar(record):
    """`torus` shows no healthy node as lying, until more than two have lied or crashed as controllers."""
    controllers = record["cluster"][0]["controllers"]
    for view in record["torus"]:
        rogues = rogues_of(attacks_between(record, 0, view["t"]))
        crashed = {end["node"] for end in record["exit"] if end["t"] < view["t"] and end["node"] in controllers}
        if len(rogues | crashed) <= 2:
            wronged = set(view["lying"]) - rogues - crashed
            yield f"{sorted(wronged)} shown as lying at {view['t']}" if wronged else None


@promise
def get_is_newest(record):
    """`get` gives a key's newest message of those that the node has delivered, or refuses."""
    history, starts = collections.defaultdict(dict), by_node(record["start"] + record["exit"])
    slots = {send["fingerprint"]: send["message"]["slot"] for send in record["send"] if send["message"]["topic"] == "state"}
    acks = [(ack["node"], ack["source"], ack["seq"], ack["fingerprint"]) for ack in record["ack"]]
    for _, source, seq, mark in itertools.chain(acks, deliveries(record)):
        if mark in slots:
            history[source, slots[mark]][seq] = mark
    for get in (get for get in record["get"] if get["answered"]):
        known, name = history[get["source"], get["key"]], f"node {get['node']} gave {get['key']} as seq {get['seq']}"
        attacks = [attack for attack in record["compromised"] if attack["node"] == get["source"]]
        if any(attack["since"] < get["t"] and get["since"] < attack["t"] for attack in attacks):
            continue
        # A revoked controller's successor begins with no state.
        fence = max((attack["last_seq"] for attack in attacks if attack["revoked"] and attack["t"] < get["t"]), default=0)
        known = {seq: mark for seq, mark in known.items() if seq > fence}
        newest = max((seq for seq in known if seq <= get["before"]), default=0)
        if known.get(get["seq"]) != get["fingerprint"]:
            yield f"{name}, with bytes that are not that message's, at {get['t']}"
        elif last_before(starts[get["node"]], get["t"]) < get["since"]:
            yield None if newest <= get["seq"] <= get["after"] else (
                f"{name} at {get['t']}; it had delivered {newest}, and no more than {get['after']}")


@promise
def state_returns(record):
    """A ready node answers `get`, also after retention, a lost disk, or its controller's death."""
    for fetched in record["fetched"]:
        answered = {(get["node"], get["source"]) for get in during(record["get"], fetched) if get["answered"]}
        for node in fetched["nodes"]:
            for source in fetched["sources"]:
                yield None if (node, source) in answered else f"node {node} gave no state of {source} by {fetched['t']}"


@promise
def apply_skips_nothing(record):
    """`apply` hands over each unexpired message in order, no expired one, and repeats one at most for a crash."""
    jobs = {mark: place[:2] for mark, place in places(record, "jobs").items() if not place[2]["expired"]}
    acknowledged = {jobs[ack["fingerprint"]] for ack in record["ack"] if ack["fingerprint"] in jobs}
    for node, events in by_node(sorted(record["apply"] + record["applied"], key=lambda event: event["t"])).items():
        last, done, may_repeat = collections.Counter(), set(), 0
        for event in events:
            if event["kind"] == "apply":
                may_repeat += event["after_crash"]
                continue
            source, seq = place = event["source"], event["seq"]
            name = f"node {node} applied {source}:{seq} at {event['t']}"
            if jobs.get(fingerprint("jobs", event["key"], event["sha256"])) != place:
                yield f"{name}, which had expired or was never sent"
            elif seq < last[source] or (seq == last[source] and not may_repeat):
                yield f"{name}, after {last[source]}"
            else:
                yield None
            may_repeat -= seq == last[source] and may_repeat > 0
            last[source] = seq
            done.add(place)
        if skipped := (acknowledged | {job for job in jobs.values() if job[1] < last[job[0]]}) - done:
            yield f"node {node} never applied {len(skipped)}, from {min(skipped)}"


@promise
def stops_behind_retention(record):
    """A node whose neighbours have trimmed what it lacks says so, refuses `get`, and does not skip unasked."""
    for outrun in record["outrun"]:
        node = outrun["node"]
        statuses, gets = (by_node(during(record[kind], outrun))[node] for kind in ("status", "get"))
        yield None if statuses and statuses[-1]["state"] == "behind-retention" else f"node {node} did not say so"
        passed = any(status["heads"][str(outrun["source"])] >= outrun["seq"] for status in statuses)
        yield f"node {node} went past {outrun['source']}:{outrun['seq']} unasked" if passed else None
        for get in [get for get in gets if get["source"] == outrun["source"]][-1:]:
            yield f"node {node} answered `get` at {get['t']}" if get["answered"] else None


@promise
def gaps_are_real(record):
    """A subscriber is shown a gap only for messages that retention or a skip has taken from that node."""
    dumps, damage = by_node(record["dump"]), by_node(record["damage"])
    for event in (event for event in record["deliver"] if event["gap"]):
        node, source, seq = event["node"], event["source"], event["seq"]
        held = any(m[0] == source and seq - event["gap"] <= m[1] < seq for dump in dumps[node]
                   if last_before(damage[node], dump["t"]) < event["since"] and event["t"] < dump["t"]
                   for m in dump["messages"])
        has_cause = trims(record) or is_void(record, source, seq - event["gap"], seq - 1)
        yield f"node {node} showed a needless gap before {source}:{seq}" if held or not has_cause else None
