"""The promises about approvals. See promises.py."""

import collections

from evidence import Event, Findings, Record, attacks_between, during, promise, rogues_of
from promises_quorum import GET_AGE_S


def approved(record: Record) -> dict[tuple[str, str], Event]:
    """The changes that had their approvals, and may have been sent. The higher its number, the newer a change is."""
    return {(change["key"], change["sha256"]): change for change in record["change"]
            if not change["flaw"] and change["outcome"] != "refused"}


@promise
def flawed_changes_are_refused(record: Record) -> Findings:
    """A controller refuses a change whose approvals are too few, a stranger's, for something else, or outdated."""
    for change in (change for change in record["change"] if change["flaw"] and not change["by_thief"]):
        yield f"{change['key']} took a change at {change['t']}: {change['flaw']}" if (
            change["outcome"] == "acknowledged") else None


@promise
def only_approved_values_show(record: Record) -> Findings:
    """`get` and `apply` give only approved values, never an older one, and deny or delete no approved key."""
    good = approved(record)
    acknowledged = [change for change in good.values() if change["outcome"] == "acknowledged"]
    for reading in record["reading"]:
        node, key = reading["node"], reading["key"]
        if node not in rogues_of(attacks_between(record, reading["since"], reading["t"])):
            given = good.get((key, reading["sha256"]), {"number": -1})["number"] if reading["sha256"] else 0
            due = max((change["number"] for change in acknowledged if change["key"] == key
                       and change["t"] < reading["since"] - (GET_AGE_S if given else 0)), default=0)
            yield None if given >= due else f"node {node} gave change {given} of {key} at {reading['t']}, after {due}"
    last: dict[tuple[int, str], int] = collections.Counter()
    for run in (run for run in record["began"] if run["topic"] == "guarded"):
        slot, given = (run["node"], run["key"]), good.get((run["key"], run["sha256"]), {"number": -1})["number"]
        yield None if given >= last[slot] and not run["deleted"] else (
            f"node {run['node']} was handed change {given} of {run['key']} at {run['t']}, after {last[slot]}")
        last[slot] = max(given, last[slot])


@promise
def thieves_change_nothing(record: Record) -> Findings:
    """What a compromised owner sends without approvals raises an alarm, and is read nowhere."""
    for theft in record["theft"]:
        alarms = [alarm for status in during(record["status"], theft) for alarm in status["alarms"]]
        yield None if any("approvals" in alarm for alarm in alarms) else f"nobody noticed the thief by {theft['t']}"
        sent = {change["sha256"] for change in during(record["change"], theft) if change["by_thief"]}
        for event in record["reading"] + record["began"]:
            if event["t"] > theft["since"] and event["node"] != theft["node"]:
                yield f"node {event['node']} had a thief's value at {event['t']}" if event["sha256"] in sent else None


@promise
def approved_changes_go_on(record: Record) -> Findings:
    """After each episode an approved change is acknowledged. Then, and after a take-over, every key can be read."""
    for calm in record["approvals_went_on"]:
        outcomes = {change["outcome"] for change in during(record["change"], calm) if not change["flaw"]}
        yield None if "acknowledged" in outcomes else f"approved changes were {sorted(outcomes)} by {calm['t']}"
    for calm in record["approvals_went_on"] + record["approvals_handed_over"]:
        answered = {(reading["node"], reading["key"]) for reading in during(record["reading"], calm)}
        for node in range(record["cluster"][0]["size"]):
            for key in calm["keys"]:
                yield None if (node, key) in answered else f"node {node} did not answer for {key} by {calm['t']}"
