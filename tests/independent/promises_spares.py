"""The promises of the spare trees. They are written as those in promises.py are."""

import bisect
import collections
import statistics

import boxes
from evidence import BOUND_S, CALM_MESSAGES, by_node, deliveries, during, first_acks, promise, reaches

STALL_S = 3  # A node waits at most 2 s before it turns to the spares, and the lab calls a further second a stall.
DETOUR_S = 0.2  # A slow box delays each way in and out by this much, so no message can have crossed it in that time.
SET_ASIDE_BYTES = 52 << 20  # of memory_bytes, for all but the tallies
SPARE_RESERVE_BYTES = 512 << 10


def own_trees(record):
    return {trees["source"]: trees for trees in record["trees"] if not trees.get("family")}


def faulty_in(outage):
    return outage["box"] + outage["liars"]


def owed_in(record, outage):
    return boxes.well_connected(record["trees"][0]["neighbours"], faulty_in(outage))


def describe(outage):
    return f"the {outage['name']} ({outage['how']}) and liars {outage['liars']}, until {outage['t']}"


def promised(record):
    return [outage for outage in record["outage"] if outage["promised"]]


def first_seqs(record, outage):
    """{controller: the first seq that it was sent and acknowledged in this outage, or None}."""
    acks = first_acks(record, outage)
    return {source: min((ack["seq"] for ack in acks if ack["source"] == source), default=None)
            for source in record["cluster"][0]["controllers"]}


def lags(record, outage, source, nodes):
    """(status, seconds): for how long the oldest message of the outage that each sample lacks had been acknowledged."""
    acks = sorted((ack["seq"], ack["t"]) for ack in first_acks(record, outage) if ack["source"] == source)
    for status in (status for status in during(record["status"], outage) if status["node"] in nodes):
        lacked = bisect.bisect(acks, status["heads"][str(source)], key=lambda ack: ack[0])
        yield status, max(0, status["since"] - acks[lacked][1]) if lacked < len(acks) else 0


@promise
def box_stalls_nobody(record):
    """With a box off and two liars, every node with four honest live neighbours delivers from every controller."""
    for outage in promised(record):
        statuses = by_node(during(record["status"], outage))
        for source, seq in first_seqs(record, outage).items():
            if seq is None:
                yield f"controller {source} acknowledged nothing with {describe(outage)}"
                continue
            for node in owed_in(record, outage):
                moved = any(reaches(status, {source: seq}) for status in statuses[node])
                yield None if moved else f"node {node} did not get {source}:{seq} with {describe(outage)}"


@promise
def box_delays_nobody(record):
    """None of those nodes is ever 3 s behind, and none waits most of the time for a box that is slow."""
    for outage in promised(record):
        for source, trees in own_trees(record).items():
            for status, lag_s in lags(record, outage, source, owed_in(record, outage)):
                yield None if lag_s < STALL_S else (
                    f"node {status['node']} was {lag_s:.1f} s behind {source} at {status['t']}, with {describe(outage)}")
            needy = boxes.need_spares(trees, faulty_in(outage)) if outage["how"] == "delay" else ()
            waits = collections.defaultdict(list)
            for status, lag_s in lags(record, outage, source, needy):
                waits[status["node"]].append(lag_s)
            for node, usual_s in zip(waits, map(statistics.median, waits.values())):
                yield None if usual_s < DETOUR_S else (
                    f"node {node} was mostly {usual_s:.2f} s behind {source}, with {describe(outage)}")


@promise
def ready_on_spares(record):
    """Those nodes say "ready". One that returns in mid-outage says so too, but only once it has what the others had."""
    for outage in promised(record):
        ready = {status["node"] for status in during(record["status"], outage) if status["state"] == "ready"}
        for node in owed_in(record, outage):
            yield None if node in ready else f"node {node} was never ready with {describe(outage)}"
    for returned in record["returned"]:
        had = {status["node"]: status["heads"] for status in record["status"] if status["t"] < returned["since"]}
        floor = {source: min(had[node][source] for node in returned["others"]) for source in had[returned["others"][0]]}
        ready = by_node(status for status in during(record["status"], returned) if status["state"] == "ready")
        for node in returned["nodes"]:
            yield None if ready[node] else f"node {node} came back at {returned['since']}, and did not get ready"
            for status in ready[node]:
                yield None if reaches(status, floor) else f"node {node} was ready at {status['heads']}; the others had had {floor}"


@promise
def spares_are_shown(record):
    """Some node says `on_spares` while a source's own trees cannot serve all, and each stops soon after the outage."""
    for outage in promised(record):
        statuses = during(record["status"], outage)
        for source, trees in own_trees(record).items():
            if boxes.need_spares(trees, faulty_in(outage)):
                shown = any(source in status["on_spares"] for status in statuses)
                yield None if shown else f"no node was on the spares of {source} with {describe(outage)}"
        end = min((lifted["t"] for lifted in record["lifted"] if lifted["t"] > outage["t"]), default=outage["t"])
        stopped = {status["node"] for status in during(record["status"], {"since": end, "t": end + BOUND_S})
                   if not status["on_spares"]}
        for node in {status["node"] for status in statuses if status["on_spares"]}:
            yield None if node in stopped else f"node {node} stayed on spares after {describe(outage)}"


@promise
def spares_close(record):
    """After an outage the spares close by themselves: soon every node delivers without being sent a spare copy."""
    for mended in record["mended"]:
        first, closed = {}, set()
        for status in during(record["status"], {"since": mended["since"], "t": mended["since"] + BOUND_S}):
            before = first.setdefault((status["node"], status["spare_copies"]), status["heads"])
            if status["t"] < mended["t"] and reaches(status, {source: seq + CALM_MESSAGES for source, seq in before.items()}):
                closed.add(status["node"])
        for node in range(record["cluster"][0]["size"]):
            yield None if node in closed else f"node {node} was still sent spare copies at {mended['t']}"


@promise
def forecast_is_true(record):
    """Nobody stalls whom `check --without` did not name, and in the long run all whom it named do."""
    for outage in (outage for outage in record["outage"] if len(outage["liars"]) <= 2):
        heads, statuses = first_seqs(record, outage), by_node(during(record["status"], outage))
        for node in set(range(record["cluster"][0]["size"])) - set(faulty_in(outage)):
            moved = None not in heads.values() and any(reaches(status, heads) for status in statuses[node])
            if node not in outage["forecast"]:
                yield None if moved else f"node {node} stalled unforeseen with {describe(outage)}"
            elif outage.get("long"):
                yield f"node {node} was to stall, and delivered with {describe(outage)}" if moved else None


@promise
def lying_root_forges_nothing(record):
    """Three liars with the keys get no forgery delivered while spares are in use, although one is a spare's root."""
    roots = {trees["source"] for trees in record["trees"] if trees.get("family")}
    sent = {(send["source"], send["fingerprint"]) for send in record["send"]}
    for outage in (outage for outage in record["outage"] if len(outage["liars"]) == 3 and roots & set(outage["liars"])):
        statuses, first = during(record["status"], outage), first_seqs(record, outage)
        outvoted = by_node(statuses).values()
        if not (any(status["on_spares"] for status in statuses)
                and any(samples[-1]["bad_copies"] > samples[0]["bad_copies"] for samples in outvoted)):
            continue  # The attack was not felt, so it is no evidence.
        last = collections.Counter()
        for status in statuses:
            last |= status["heads"]
        for node, source, seq, mark in deliveries(record):
            if (first[source] or 0) <= seq <= last[str(source)]:
                yield None if (source, mark) in sent else f"node {node} has {source}:{seq} forged, with {describe(outage)}"


@promise
def bounded_tallies(record):
    """All families' tallies fit in their part of memory_bytes, also beside liars that ask for spares and spray into them."""
    for status in (status for status in record["status"] if "tally_bytes" in status):
        within = status["tally_bytes"] <= status["memory_bytes"] - SET_ASIDE_BYTES + SPARE_RESERVE_BYTES
        yield None if within else f"node {status['node']} had {status['tally_bytes']} bytes in tallies at {status['t']}"
