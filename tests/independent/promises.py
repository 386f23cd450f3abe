"""The promises of the broadcast itself, a function each. They see the record, and nothing else.

Each yields once for every piece of evidence: None if the promise held there, or else what was wrong.
An event's `t` is after the thing happened, and its `since` is before it can have.
"""

import bisect
import collections
import re

from evidence import (BOUND_S, attacks_between, bookkeeping, by_node, covers, deliveries, during, fence_before,
                      final_logs, first_acks, is_forgeable, is_void, kept_from, last_before, lost_to_rot,
                      may_have_holes, promise, reaches, rogues_of, rotted_at, skippable, trims)
from record import OWN


@promise
def exact_bytes(record):
    """A node delivers only the topic, key and bytes that the source sent."""
    sent = {(send["source"], send["fingerprint"]) for send in record["send"]}
    own = bookkeeping(record)
    for node, source, seq, mark in deliveries(record):
        real = (source, mark) in sent or (source, seq) in own or is_forgeable(record, source, seq)
        yield None if real else f"node {node} has {source}:{seq} as {mark}, never sent"


@promise
def one_value(record):
    """A (source, seq) is one message: on every node, across restarts, and as acknowledged."""
    acks = [(ack["node"], ack["source"], ack["seq"], ack["fingerprint"]) for ack in record["ack"]]
    first = {}
    for sightings in (acks, deliveries(record)):
        for node, source, seq, mark in sightings:
            other, known = first.setdefault((source, seq), (node, mark))
            yield None if mark == known else f"{source}:{seq} is {known} at node {other}, {mark} at node {node}"


@promise
def in_order(record):
    """Each source's seq k comes right after k-1, in a subscription and in a log."""
    sessions, hidden = collections.defaultdict(list), bookkeeping(record)
    for event in record["deliver"]:
        sessions[event["node"], event["since"]].append(event)
    for session in record["subscribe"]:
        last = {int(source): seq for source, seq in session["after"].items()}
        for event in sessions[session["node"], session["since"]]:
            source, seq = event["source"], event["seq"]
            before, last[source] = last.get(source, seq - 1 - event["gap"] if trims(record) else 0), seq
            while before + 1 < seq and (source, before + 1) in hidden:
                before += 1
            yield None if seq == before + 1 + event["gap"] else (
                f"the subscriber of node {event['node']} has {source}:{seq} after {before}, with a gap of {event['gap']}")
    skips, trimming = by_node(record["skip"]), trims(record)
    for dump in (dump for dump in record["dump"] if dump["when"] != "rotten"):
        last, skipped = {}, last_before(skips[dump["node"]], dump["t"]) >= 0
        lost = lost_to_rot(record, dump["node"]) if rotted_at(record, dump["node"]) < dump["t"] else set()
        for source, seq, _ in dump["messages"]:
            before, last[source] = last.get(source, seq - 1 if trimming else 0), seq
            named = (source, before + 1, seq - 1) in lost or is_void(record, source, before + 1, seq - 1)
            yield None if seq == before + 1 or (skipped and seq > before) or named else (
                f"the {dump['when']} log of node {dump['node']} has {source}:{seq} after {before}")


@promise
def durable(record):
    """What a node delivered, reported or acknowledged is on its disk after a crash."""
    claims = by_node(record["deliver"] + record["ack"] + record["status"])
    damage = by_node(record["damage"])
    for dump in record["dump"]:
        node = dump["node"]
        if dump["when"] in ("rotten", "running"):
            continue
        intact_since = last_before(damage[node], dump["t"])
        on_disk = {str(source): seq for source, seq, _ in dump["messages"]}
        owed = collections.Counter()
        for claim in claims[node]:
            if intact_since < claim["since"] and claim["t"] < dump["t"]:
                for source, seq in claim["heads"].items() if "heads" in claim else [(claim["source"], claim["seq"])]:
                    owed[str(source)] = max(owed[str(source)], seq)
        for source, seq in owed.items():
            if trims(record) and source not in on_disk:  # The entry that is always kept may be an empty one.
                continue
            has = on_disk.get(source, 0)
            yield None if has >= seq else f"node {node} showed {source}:{seq}; at {dump['t']} its disk ends at {has}"


@promise
def never_lost(record):
    """An acknowledged publish ends up in every node's log."""
    for node, log in final_logs(record).items():
        first = kept_from(record, log, may_have_holes(record, node))
        for ack in (ack for ack in record["ack"] if ack["seq"] >= first[ack["source"]]):
            kept = log.get((ack["source"], ack["seq"])) == ack["fingerprint"]
            yield None if kept else f"node {node} lacks {ack['source']}:{ack['seq']}"


@promise
def all_or_none(record):
    """What any node delivered, acknowledged or not, ends up in every log and every subscription."""
    anywhere = {(source, seq) for _, source, seq, _ in deliveries(record)}
    holders = {f"node {node}": (log.keys(), may_have_holes(record, node)) for node, log in final_logs(record).items()}
    seen, hidden = by_node(record["deliver"]), bookkeeping(record)
    for node in by_node(record["subscribe"]):
        holders[f"the subscriber of node {node}"] = {(e["source"], e["seq"]) for e in seen[node]} | hidden, True
    for name, (held, with_holes) in holders.items():
        first = kept_from(record, held, with_holes)
        missing = {(source, seq) for source, seq in anywhere - held if seq >= first[source]}
        yield f"{name} lacks {len(missing)}, from {min(missing)}" if missing else None


@promise
def sent_once(record):
    """No message gets two seqs, however often it is retried with its id."""
    seqs = collections.defaultdict(set)
    sightings = {sighting[1:] for sighting in deliveries(record)}
    for source, seq, mark in sightings | {(ack["source"], ack["seq"], ack["fingerprint"]) for ack in record["ack"]}:
        if not is_forgeable(record, source, seq):  # A revoked controller's successor forgets the ids.
            seqs[mark, fence_before(record, source, seq)].add(seq)
    # A key's deletions all look alike, and a take-over publishes each value again.
    recurring = {send["fingerprint"] for send in record["send"] if send["message"].get("recurs")}
    for (mark, _), found in seqs.items():
        if mark not in recurring and not mark.startswith(OWN):
            yield None if len(found) == 1 else f"{mark} has the seqs {sorted(found)}"


@promise
def refusals(record):
    """A refused message is never delivered; nor is one too long, or outside the controller's topics."""
    barred = {send["fingerprint"] for send in record["send"] if not send["message"]["valid"]}
    tries = collections.Counter(send["fingerprint"] for send in record["send"])
    refused = collections.Counter(answer["fingerprint"] for answer in record["refused"])
    barred |= {mark for mark, count in refused.items() if count == tries[mark]}
    taken = {mark for *_, mark in deliveries(record)} | {ack["fingerprint"] for ack in record["ack"]}
    for mark in barred:
        yield f"{mark} was delivered or acknowledged" if mark in taken else None


@promise
def two_faults_stall_nothing(record):
    """While two nodes or cables are faulty, healthy controllers publish and every healthy node delivers."""
    cluster = record["cluster"][0]
    for held in (held for held in record["held"] if held.get("within_budget")):
        acks, statuses = first_acks(record, held), by_node(during(record["status"], held))
        for source in set(cluster["controllers"]) - set(held["faulty"]):
            seq = min((ack["seq"] for ack in acks if ack["source"] == source), default=None)
            if seq is None:
                yield f"controller {source} acknowledged nothing with {held['faulty']} faulty"
                continue
            for node in set(range(cluster["size"])) - set(held["faulty"]):
                moved = any(reaches(status, {source: seq}) for status in statuses[node])
                yield None if moved else f"node {node} did not get {source}:{seq} with {held['faulty']} faulty"


@promise
def catches_up(record):
    """Soon after faults end, every node is ready, linked, and has all that was acknowledged."""
    # On several machines nobody records the end of a fault, but the last start is one.
    for end in record["lifted"] or record["start"][-1:]:
        heads = {ack["source"]: ack["seq"] for ack in sorted(record["ack"], key=lambda ack: ack["seq"])
                 if ack["t"] < end["t"]}
        there = {status["node"] for status in record["status"]
                 if end["t"] < status["since"] and status["t"] < end["t"] + BOUND_S
                 and status["state"] == "ready" and not status["links_down"] and reaches(status, heads)}
        for node in range(record["cluster"][0]["size"]):
            yield None if node in there else f"node {node} was not ready at {heads} {BOUND_S} s after {end['t']}"


@promise
def no_majority_no_delivery(record):
    """A node with three trees delivers nothing new, and says which message is undecided."""
    for held in (held for held in record["held"] if "starved" in held):
        node, acks = held["starved"], first_acks(record, held)
        statuses = by_node(during(record["status"], held))[node]
        for ack in acks:
            taken = any(reaches(status, {ack["source"]: ack["seq"]}) for status in statuses)
            yield f"node {node} delivered {ack['source']}:{ack['seq']} on three trees" if taken else None
        named = any(seq == status["heads"][source] + 1
                    for status in statuses for source, seq in status["waiting"].items())
        yield None if named else f"node {node} did not name the message that it waited for"


@promise
def no_majority_no_ack(record):
    """A controller with three neighbours acknowledges nothing new."""
    for held in (held for held in record["held"] if "gagged" in held):
        seqs = [ack["seq"] for ack in first_acks(record, held) if ack["source"] == held["gagged"]]
        yield f"controller {held['gagged']} acknowledged {seqs[0]}" if seqs else None


@promise
def ready_is_true(record):
    """A node on an old, empty or rotten disk does not say "ready" while it lacks what all once had."""
    had = [collections.Counter() for _ in range(record["cluster"][0]["size"])]
    times, floors = [], []
    for status in record["status"]:
        had[status["node"]] |= status["heads"]
        times.append(status["t"])
        floors.append({source: min(heads[source] for heads in had) for source in status["heads"]})
    for status in (status for status in record["status"] if status["state"] == "ready"):
        if earlier := bisect.bisect_left(times, status["since"]):
            floor = floors[earlier - 1]
            yield None if reaches(status, floor) else (
                f"node {status['node']} was ready at {status['heads']} at {status['t']}; all had had {floor}")


@promise
def ready_takes_publishes(record):
    """Between a controller's saying "ready" and its next exit, it refuses no valid message."""
    valid = {send["fingerprint"] for send in record["send"] if send["message"]["valid"]}
    of_state = {send["fingerprint"] for send in record["send"] if send["message"]["topic"] == "state"}
    ready = by_node(status for status in record["status"] if status["state"] == "ready")
    starts, exits, damage = by_node(record["start"]), by_node(record["exit"]), by_node(record["damage"])
    for ack in record["ack"]:
        yield None
    for answer in (answer for answer in record["refused"] if answer["fingerprint"] in valid):
        node = answer["node"]
        if answer["fingerprint"] in of_state and last_before(damage[node], answer["t"]) >= 0:
            continue  # Having lost its disk, it may refuse state topics until it has its table back.
        # A rogue that takes the daemon's place has no `start`, so the exit before it has to count too.
        started = max(last_before(starts[node], answer["t"]), last_before(exits[node], answer["since"]))
        if any(started < status["since"] and status["t"] < answer["since"] for status in ready[node]):
            yield f"controller {node} was ready, and at {answer['t']} said: {answer['error']}"


@promise
def stays_up(record):
    """No daemon ends by itself, SIGTERM gives exit code 0, and the log that it leaves is readable."""
    for event in record["exit"]:
        wrong = event["early"] or (event["signal"] == "SIGTERM" and event["code"] != 0)
        yield f"node {event['node']} ended with {event['code']} before {event['t']}" if wrong else None
    for dump in (dump for dump in record["dump"] if dump["when"] == "final"):
        # Rot in history that no neighbour keeps cannot be mended, so that damage stays, but no other.
        node, news = dump["node"], dump["error"].splitlines()
        if rots := by_node(record["rotted"])[node]:
            known = {line for rotten in by_node(record["dump"])[node] if rotten["when"] == "rotten"
                     for line in rotten["error"].splitlines()}
            spans = {*filter(None, map(missing_span, known)), *lost_to_rot(record, node), *skippable(record, node)}
            if rots[-1]["retain_bytes"]:  # Retention takes only the start of a log.
                starts = {source: seq for source, seq, _ in reversed(dump["messages"])}
                spans |= {(source, 1, seq - 1) for source, seq in starts.items()}
            news = [line for line in news
                    if line not in known and not ((span := missing_span(line)) and covers(spans, *span))]
        yield f"the log of node {node}: {news[0]}" if news else None


def missing_span(line):
    """(source, first seq, last seq) if this line of `log dump` names missing messages, or else None."""
    found = re.search(r"source (\d+): seq (\d+) to (\d+) were trimmed, skipped or damaged", line)
    return found and tuple(map(int, found.groups()))


@promise
def bounded_memory(record):
    """A daemon's resident memory never passes its memory_bytes, also under a spray."""
    for status in record["status"]:
        within = status["peak_bytes"] <= status["memory_bytes"]
        yield None if within else f"node {status['node']} held {status['peak_bytes']} bytes by {status['t']}"


@promise
def no_false_blame(record):
    """Only rogues send bad frames, and no alarm sounds unless keys or over two nodes are in bad hands."""
    starts = by_node(record["start"])
    for status in record["status"]:
        attacks = attacks_between(record, last_before(starts[status["node"]], status["since"]), status["t"])
        # A rogue that asks for spares is sent copies outside its true windows, and counts them as bad frames.
        excused = status.get("forges_windows") and status["node"] in rogues_of(attacks)
        blamed = set() if excused else set(status["bad_frames_from"]) - rogues_of(attacks)
        yield f"node {status['node']} blames {sorted(blamed)} at {status['t']}" if blamed else None
        if status["alarms"] and not any(attack["stolen"] or len(attack["rogues"]) > 2 for attack in attacks):
            yield f"node {status['node']} at {status['t']}: {status['alarms'][0]}"


@promise
def independent_trees(record):
    """A node's parents are its neighbours, each once, and its paths to a source share no node."""
    for trees in record["trees"]:
        source, parents = trees["source"], trees["parents"]
        for node in set(range(len(parents))) - {source}:
            between = []
            for tree in range(len(parents[node])):
                hop = parents[node][tree]
                while hop != source and len(between) <= len(parents):  # A cycle repeats a node.
                    between.append(hop)
                    hop = parents[hop][tree]
            sound = len(set(between)) == len(between) and sorted(parents[node]) == trees["neighbours"][node]
            yield None if sound else f"the paths from {source} to {node} overlap, or miss a link"
