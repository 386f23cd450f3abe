"""The promises about the manifest, keys, wiring, revocation and the runbook's procedures. See promises.py."""

import statistics

from evidence import REFUSALS, during, final_logs, promise
from promises_quorum import READY_AGE_S


@promise
def pushes_tell_the_truth(record):
    """A sound change comes into force, and a foreign one nowhere. When `push` exits 0, a quorum has the version."""
    for push in record["pushed"]:
        name = f"the push of version {push['version']} exited {push['code']} at {push['done']}"
        yield None if push["expected"] in (None, push["code"] == 0) else name
        have = {status["node"] for status in during(record["status"], push) if status["manifest"][0] >= push["version"]}
        if push["code"] == 0:
            count = len((have | set(push["faulty"])) & set(push["sentinels"]))
            yield None if count >= push["needed"] else f"{name}, and at most {count} sentinels had it"
        elif push["expected"] is False:
            yield f"{name}, and {sorted(have)} had it" if have else None


@promise
def one_manifest(record):
    """Each version is the same on every node, also if two drafts of it are pushed at once."""
    digests = {}
    for status in (status for status in record["status"] if "manifest" in status):
        version, digest = status["manifest"]
        if version > 1:
            yield None if digests.setdefault(version, digest) == digest else (
                f"node {status['node']} has another version {version}")
    for drafts in record["drafts"]:
        yield None if drafts["codes"].count(0) == 1 else f"the pushes of two drafts exited {drafts['codes']}"


@promise
def ready_has_the_manifest(record):
    """No node is `ready` without the version that was in force 2 s before."""
    pushes = [push for push in record["pushed"] if push["code"] == 0]
    for status in (status for status in record["status"] if status["state"] == "ready"):
        if due := max((push["version"] for push in pushes if push["done"] < status["since"] - READY_AGE_S), default=0):
            yield None if status["manifest"][0] >= due else (
                f"node {status['node']} was ready at {status['t']} without version {due}")


def refused_links(record, kinds):
    for impostor in (impostor for impostor in record["impostor"] if impostor["how"] in kinds):
        told = any(reason in problem for problem in impostor["problems"] for reason in REFUSALS[impostor["how"]])
        yield None if told else f"of the {impostor['how']}, the links said only {impostor['problems']}"
        for status in (status for status in during(record["status"], impostor) if status["node"] in impostor["ends"]):
            yield None if impostor["node"] in status["links_down"] else (
                f"node {status['node']} had a link in spite of the {impostor['how']}")


@promise
def wrong_wiring_gets_no_link(record):
    """Swapped cables, and a node with the numbering of an earlier epoch, get no link, and `status` says why."""
    yield from refused_links(record, ["swapped cables", "stale epoch"])


@promise
def strangers_get_no_link(record):
    """A host with the right name, id and address, and a key of its own, gets no link."""
    yield from refused_links(record, ["stranger"])


@promise
def old_keys_get_no_link(record):
    """A node key that has been replaced gets no link."""
    yield from refused_links(record, ["old key"])


def kept_through(record, names):
    procedures = [procedure for procedure in record["procedure"] if procedure["name"] in names]
    logs = final_logs(record) if procedures else {}
    for procedure in procedures:
        acks = [ack for ack in record["ack"] if procedure["since"] < ack["t"] < procedure["t"]]
        if not acks:
            yield f"nothing was acknowledged during the {procedure['name']}"
        for ack in acks:
            lacking = [node for node, log in logs.items() if log.get((ack["source"], ack["seq"])) != ack["fingerprint"]]
            yield f"{lacking} lost {ack['source']}:{ack['seq']} in the {procedure['name']}" if lacking else None


@promise
def procedures_lose_nothing(record):
    """What is acknowledged while topics, controllers, nodes or the numbering change ends up in every log."""
    yield from kept_through(record, ["topic", "controller", "push", "replacement", "renumbering"])


@promise
def new_keys_lose_nothing(record):
    """Publishing goes on while every key is replaced, and all of it ends up in every log."""
    yield from kept_through(record, ["keys"])


@promise
def one_fence(record):
    """All nodes have one fence and stop at it, and it is past all that an honest controller has acknowledged."""
    for fenced in record["fenced"]:
        source, last_seq = fenced["source"], fenced["last_seq"]
        for node, fence, head in zip(fenced["nodes"], fenced["fences"], fenced["heads"], strict=True):
            yield None if fence == statistics.mode(fenced["fences"]) and head == last_seq else (
                f"node {node} has the fence {fence}, and stopped at {source}:{head} and not at {last_seq}")
        for ack in (ack for ack in record["ack"] if ack["source"] == source and ack["t"] < fenced["t"]):
            yield None if ack["seq"] <= last_seq else f"{source}:{ack['seq']} was acknowledged, and is void"


@promise
def revoked_state_is_withheld(record):
    """Once a controller is revoked, no node gives its state."""
    for fenced in record["fenced"]:
        for node, gives in zip(fenced["nodes"], fenced["gives_state"], strict=True):
            yield f"node {node} gave a value of {fenced['source']}" if gives else None


@promise
def upgrades_lose_nothing(record):
    """Publishing goes on while nodes roll to another release and back, and while the level rises, and none is lost."""
    yield from kept_through(record, ["upgrade"])


@promise
def old_releases_stay_out(record):
    """Once the level has risen, a daemon that is too old for it exits 1, and says so."""
    for start in record["too_old"]:
        yield None if start["code"] == 1 and "too old" in start["said"] else f"node {start['node']}: {start}"
