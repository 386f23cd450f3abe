"""A sound record of the episodes about pulls and hung disks, and doctorings of it, for promises_test.py."""


def sound_record():
    """Node 0 publishes a. The disk of node 1 then hangs, node 2 gets b through it, and the write fails."""
    events = {}

    def add(name, kind, t, /, **fields):
        events[name] = {"kind": kind, "t": t, "since": t - 0.01, **fields}

    add("calm", "calm", 1, seconds=[[160, 100], [110, 100], [5, 0]])
    for seq, name, t in ((1, "a", 2), (2, "b", 11)):
        add(f"send {name}", "send", t, source=0, fingerprint=name)
        add(f"ack {name}", "ack", t + 0.1, node=0, source=0, seq=seq, fingerprint=name)
    add("deliver", "deliver", 12, node=1, source=0, seq=1)
    add("arrival", "arrival", 13, source=0, seq=2, confirmed=[0, 2])
    add("hanging", "status", 14, node=1, heads={"0": 1})
    add("dependent", "status", 15, node=2, heads={"0": 2})
    add("hung", "hung", 20, since=10, node=1, unanswered=0, dependent=2, source=0)
    add("failed", "write_failed", 21, node=1, code=1, said="Input/output error. If the disk is full, free some space")
    return events


DOCTORINGS = [
    ("entries_come_once", "calm", {"seconds": [[160, 100], [151, 100]]}),
    ("entries_come_once", "calm", {"seconds": [[5, 0]]}),
    ("hung_disk_shows_nothing", "deliver", {"seq": 2}),
    ("hung_disk_shows_nothing", "hanging", {"heads": {"0": 2}}),
    ("hung_disk_shows_nothing", "arrival", {"confirmed": [0, 1, 2]}),
    ("hung_disk_shows_nothing", "ack b", {"node": 1}),
    ("hung_disk_stops_no_relay", "dependent", {"heads": {"0": 1}}),
    ("hung_disk_stops_no_relay", "dependent", {"t": 22}),
    ("hung_disk_stops_no_status", "hung", {"unanswered": 1}),
    ("failed_write_stops", "failed", {"code": -9}),
    ("failed_write_stops", "failed", {"said": "Input/output error"}),
]
CHECKS = {name for name, _, _ in DOCTORINGS}
