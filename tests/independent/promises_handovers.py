"""The promises about values whose topic changes hands, judged on what faults_handovers.py saw. See promises.py."""

import collections

from evidence import Findings, Record, promise


@promise
def acknowledged_values_stand(record: Record) -> Findings:
    """After a take-over or a change of the inventory, each key has its last acknowledged value, or a later one."""
    writes = collections.defaultdict(list)
    for write in record["write"]:
        writes[write["topic"], write["key"]].append(write)
    for reading in record["standing"]:
        for topic, key, given in reading["values"]:
            due = max((write["number"] for write in writes[topic, key]
                       if write["outcome"] == "acknowledged" and write["t"] < reading["since"]), default=0)
            if isinstance(given, str):
                is_right = not due or topic in reading["may_be_withheld"]
            else:
                sent = [write["number"] for write in writes[topic, key] if write["outcome"] != "refused"]
                is_right = given >= due and given in [0, *sent]
            yield None if is_right else (
                f"node {reading['node']} gave {given!r} for {topic} {key} at {reading['t']}; {due} was acknowledged")


@promise
def steps_succeed_under_load(record: Record) -> Findings:
    """Take-overs and pushes succeed beside pipelined writers, and an owner that stays takes writes and refuses none."""
    for step in record["step"]:
        yield None if step["code"] == 0 else f"{step['what']} exited {step['code']} at {step['t']}"
    for stay in record["owner_stayed"]:
        writes = [write for write in record["write"] if stay["since"] < write["t"] < stay["t"]]
        for topic in {write["topic"] for write in writes}:
            outcomes = {write["outcome"]: write["error"] for write in writes if write["topic"] == topic}
            yield None if "acknowledged" in outcomes and "refused" not in outcomes else (
                f"writes of {topic} were answered {outcomes} by {stay['t']}")
