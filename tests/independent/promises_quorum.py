"""The promises about settling, freshness, partitions, `check` and back-pressure. See promises.py."""

import bisect
import collections
import itertools

from evidence import STALE_S, during, first_acks, promise, strands_an_entry

GET_AGE_S = 1.25
READY_AGE_S = 2
# A publisher that is not held back keeps to its schedule. One that a liar holds gets a fiftieth of it.
KEPT_PACE = 0.8


class Highest:
    """The highest seq that had been acknowledged before each time."""

    def __init__(self, acks):
        self._times = [ack["t"] for ack in acks]
        self._seqs = [0, *itertools.accumulate((ack["seq"] for ack in acks), max)]

    def before(self, moment):
        return self._seqs[bisect.bisect_left(self._times, moment)]


def highest_by(acks, key):
    groups = collections.defaultdict(list)
    for ack in acks:
        groups[key(ack)].append(ack)
    return {name: Highest(group) for name, group in groups.items()}


def messages_of(record):
    return {send["fingerprint"]: send["message"] for send in record["send"]}


def settled(record, acks):
    """All but the early answers, which an order gets only if its publisher has asked for that."""
    messages = messages_of(record)
    return [ack for ack in acks if not ack.get("early") or messages[ack["fingerprint"]]["topic"] == "state"]


def is_hostile(record, source, event):
    return any(attack["node"] == source and attack["since"] < event["t"] and event["since"] < attack["t"]
               for attack in record["compromised"])


def lacks(status, owed, age_s):
    """The first (source, seq) of `owed` that was acknowledged `age_s` before this sample, and is not in it."""
    due = ((source, highest.before(status["since"] - age_s)) for source, highest in owed.items())
    return next(((source, seq) for source, seq in due if status["heads"].get(str(source), 0) < seq), None)


def cut_off_sources(record, event):
    """The controllers that were cut off, with some nodes, from the node of this event."""
    return {source for cut in record["partition"] if during([event], cut) and event["node"] not in cut["inside"]
            for source in record["cluster"][0]["controllers"] if source in cut["inside"]}


@promise
def get_is_fresh(record):
    """`get` gives no value that was replaced 1.25 s before, and never denies a key that was acknowledged."""
    messages, skew_s = messages_of(record), record["cluster"][0]["skew_s"]
    owed = highest_by((ack for ack in record["ack"] if messages[ack["fingerprint"]]["topic"] == "state"),
                      lambda ack: (ack["source"], messages[ack["fingerprint"]]["slot"]))
    for get in record["get"]:
        slot = get["source"], get["key"]
        if get["answered"] and slot in owed and not is_hostile(record, get["source"], get):
            fence = max((attack["last_seq"] for attack in record["compromised"] if attack["revoked"]
                         and attack["node"] == get["source"] and attack["t"] < get["t"]), default=0)
            due = owed[slot].before(get["since"] - skew_s - (GET_AGE_S if get["seq"] else 0))
            yield None if due <= max(get["seq"], fence) else (
                f"node {get['node']} gave {get['key']} as seq {get['seq']} at {get['since']}, and not {due}")


@promise
def ready_has_all_settled(record):
    """A node that says `ready` has all that was acknowledged 2 s before, unless with an early answer."""
    age_s = READY_AGE_S + record["cluster"][0]["skew_s"]
    owed = highest_by(settled(record, record["ack"]), lambda ack: ack["source"])
    for status in (status for status in record["status"] if status["state"] == "ready" and owed):
        lacked = lacks(status, owed, age_s)
        yield lacked and f"node {status['node']} was ready at {status['since']} without {lacked}"


@promise
def settling_takes_a_quorum(record):
    """A controller that is cut off acknowledges nothing, unless it is asked for an order's early answer."""
    for cut in record["partition"]:
        acknowledged = {ack["fingerprint"] for ack in settled(record, first_acks(record, cut))
                        if ack["source"] in cut["inside"]}  # An order that has failed over is sent to both sides.
        for send in record["send"]:
            if cut["since"] < send["t"] < cut["t"] and send["source"] in cut["inside"]:
                yield f"{send['fingerprint']} was acknowledged" if send["fingerprint"] in acknowledged else None


@promise
def cut_off_nodes_say_so(record):
    """From 3 s after its cables are cut, a node is not `ready`, does not pass `check`, and answers no `get`."""
    for cut in record["partition"]:
        late = {"since": cut["since"] + STALE_S, "t": cut["t"]}
        for kind, vouches in (("status", lambda status: status["state"] == "ready"),
                              ("surveyed", lambda survey: survey["code"] == 0), ("get", lambda get: get["answered"])):
            for event in (event for event in during(record[kind], late) if event["node"] in cut["inside"]):
                yield f"node {event['node']} hid the cut in its {kind} at {event['t']}" if vouches(event) else None


def goes_on(record, spared):
    ready = {status["node"] for status in during(record["status"], spared) if status["state"] == "ready"}
    answered = {get["node"] for get in during(record["get"], spared)
                if get["answered"] and get["source"] == spared["source"]}
    for node in spared["nodes"]:
        yield None if node in ready & answered else f"node {node} did not go on without {spared['source']}"


@promise
def the_rest_goes_on(record):
    """With a controller and its plane cut off, every other node is `ready`, and answers for that controller's keys."""
    for spared in (spared for spared in record["spared"] if not strands_an_entry(record, spared)):
        yield from goes_on(record, spared)


@promise
def the_rest_passes_a_stranded_entry(record):
    """That is so also if the controller's last entry has reached only some of the nodes outside its plane."""
    for spared in (spared for spared in record["spared"] if strands_an_entry(record, spared)):
        yield from goes_on(record, spared)


@promise
def check_is_critical(record):
    """`check` is CRITICAL on a node that is silent, stuck, recovering or behind retention, and `--torus` is not OK."""
    for survey in record["surveyed"]:
        is_stuck = set(survey["stuck"]) - cut_off_sources(record, survey)
        if is_stuck or survey["state"] in ("down", "recovering", "behind-retention"):
            yield None if survey["code"] == 2 else f"node {survey['node']} was in trouble: {survey}"
    for check in record["torus_checked"]:
        yield None if check["code"] in (1, 2) else f"a node was off, and `check --torus` said: {check['said']}"


@promise
def check_as_worded(record):
    """`check` is CRITICAL also if the only stream that is stuck is that of a controller which is cut off."""
    for survey in record["surveyed"]:
        if survey["stuck"] and set(survey["stuck"]) <= cut_off_sources(record, survey):
            yield None if survey["code"] == 2 else f"node {survey['node']} was stuck, and said: {survey['said']}"


def bytes_per_s(record, since, until):
    sizes = {send["fingerprint"]: send["message"].get("bytes", 2048) for send in record["send"]}
    return sum(sizes[ack["fingerprint"]] for ack in record["ack"] if since < ack["t"] < until) / (until - since)


@promise
def slow_liar_slows_nobody(record):
    """Below the declared rate, a node that claims to be slow holds no publisher back, even past its backstop."""
    for run in record["backstop"]:
        yield None if run["reached"] else f"the controller never said that node {run['liar']} was falling behind"
        for since, until in ((run["began"], run["since"]), (run["since"], run["t"])):
            rate = bytes_per_s(record, since, until)
            yield None if rate >= KEPT_PACE * run["offered_bytes_per_s"] else (
                f"from {since} the controllers took {rate:.0f} bytes a second of {run['offered_bytes_per_s']}")


@promise
def backstop_binds_the_surplus(record):
    """Above the declared rate the controllers wait for a node at its backstop, name it, and still send that rate."""
    for run in record["throttled"]:
        share = bytes_per_s(record, run["since"], run["t"]) / run["declared_bytes_per_s"]
        yield None if KEPT_PACE <= share <= 1 / KEPT_PACE else f"the controllers sent {share:.2f} of the declared rate"
        yield None if run["liar"] in run["held_back_by"] else f"it was held back by {run['held_back_by']}"
