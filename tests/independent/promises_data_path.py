"""The promises about pulled entries, and about disks that hang or fail. See promises.py."""

from evidence import by_node, during, promise, reaches

# Six shards of a quarter each are 1.5 times the payload, and a pulled entry is as much as the payload.
MOST_BYTES_BY_PULLS = 1.4


def sent_during(record, hang):
    """(source, seq) of each message that was first sent after the disk hung, and was ever acknowledged."""
    older = {send["fingerprint"] for send in record["send"] if send["t"] <= hang["since"]}
    newer = {send["fingerprint"] for send in record["send"] if send["t"] < hang["t"]} - older
    return {(ack["source"], ack["seq"]) for ack in record["ack"] if ack["fingerprint"] in newer}


@promise
def entries_come_once(record):
    """With `prefer_pull` and no fault, some node takes in less than six shards would be."""
    for calm in record["calm"]:
        least = min((received / payload for received, payload in calm["seconds"] if payload), default=float("inf"))
        yield None if least < MOST_BYTES_BY_PULLS else f"each node took in at least {least:.2f} times the payload"


@promise
def hung_disk_shows_nothing(record):
    """While its disk hangs, a node delivers, reports, acknowledges and confirms nothing new."""
    for hang in record["hung"]:
        node = hang["node"]
        statuses = by_node(during(record["status"], hang))[node]
        shown = {(event["source"], event["seq"]) for event in record["deliver"] + record["ack"]
                 if event["node"] == node and event["t"] < hang["t"]}
        shown |= {(arrival["source"], arrival["seq"]) for arrival in record["arrival"]
                  if node in arrival["confirmed"] and arrival["t"] < hang["t"]}
        for source, seq in sent_during(record, hang):
            taken = (source, seq) in shown or any(reaches(status, {source: seq}) for status in statuses)
            yield f"node {node} showed {source}:{seq} while its disk hung" if taken else None


@promise
def hung_disk_stops_no_relay(record):
    """A node whose disk hangs still relays: a neighbour that needs its tree delivers new messages."""
    for hang in (hang for hang in record["hung"] if "dependent" in hang):
        statuses = by_node(during(record["status"], hang))[hang["dependent"]]
        moved = any(reaches(status, {source: seq}) for source, seq in sent_during(record, hang) for status in statuses
                    if source == hang["source"])
        yield None if moved else f"node {hang['dependent']} got nothing new while the disk of {hang['node']} hung"


@promise
def hung_disk_stops_no_status(record):
    """A node whose disk hangs answers `status`, each time within 5 s."""
    for hang in record["hung"]:
        yield f"node {hang['node']} left {hang['unanswered']} unanswered by {hang['t']}" if hang["unanswered"] else None


@promise
def failed_write_stops(record):
    """If the write that hung then fails, the daemon exits 1, and says why and what to do."""
    for end in record["write_failed"]:
        told = end["code"] == 1 and "Input/output error" in end["said"] and "If the disk" in end["said"]
        yield None if told else f"node {end['node']} ended with {end['code']}, and said: {end['said']}"
