"""A sound record of the episodes about controllers and history, and doctorings of it, for promises_test.py."""

import itertools

import record

OLD, NEW = (record.fingerprint("state", "table", digest) for digest in ("old", "new"))
LOG = [[0, 1, "a"], [0, 2, "rival"], [0, 3, OLD], [0, 4, NEW]]


def sound_record():
    """A ring of three. Node 0 sends a, is compromised for seq 2, is revoked, and sends two values of a key."""
    events, clock = {}, itertools.count(10)

    def add(name, kind, **fields):
        now = next(clock)
        events[name] = {"kind": kind, "t": now, "since": now - 0.5, **fields}

    def publish(name, mark, seq, **message):
        add(f"send {name}", "send", source=0, fingerprint=mark, message={"valid": True, "key": name, **message})
        add(f"ack {name}", "ack", node=0, source=0, seq=seq, fingerprint=mark)

    def status(name, node, head):
        add(name, "status", node=node, state="ready", heads={"0": head}, waiting={}, alarms=[],
            bad_frames_from=[], links_down=[], peak_bytes=10, memory_bytes=64)

    def after(name):
        return events[name]["t"] + 0.1

    add("cluster", "cluster", size=3, controllers=[0], retain_bytes=0, skew_s=0)
    publish("a", "a", 1, topic="launch")
    status("survivor", 1, 1)
    add("orphaned", "orphaned", since=after("ack a"), owed_at=after("ack a"), source=0, down=[0, 2])
    add("ack a again", "ack", node=0, source=0, seq=1, fingerprint="a")
    add("retried", "retried", since=after("orphaned"), keys=["a"])
    add("hostile ack", "ack", node=0, source=0, seq=2, fingerprint="a")
    status("after the fence", 1, 2)
    add("compromised", "compromised", since=after("retried"), clean_at=after("hostile ack"), node=0,
        first_seq=2, last_seq=2, revoked=True, accomplices=[])
    publish("old", OLD, 3, topic="state", slot="table")
    add("restarted", "restarted", since=after("compromised"), source=0)
    status("restored controller", 0, 3)
    add("restored", "restored", since=after("restarted"), node=0)
    add("forced", "command", node=0, user="operator", words=[], code=0, said="", safe=True, allowed=True)
    add("denied", "command", node=0, user="reader", words=[], code=1, said="", allowed=False)
    add("not forced", "command", node=0, user="operator", words=[], code=1, said="", safe=False)
    publish("new", NEW, 4, topic="state", slot="table")
    status("flooded 1", 1, 4)
    status("flooded 2", 2, 3)
    add("vanished", "vanished", since=after("not forced"), node=2, code=1, said="the log has vanished")
    add("flooded", "flooded", since=after("not forced"), flooders=[0], bytes_per_s=1000)
    add("converge", "converge", node=1)
    for seq, digest in ((3, "old"), (4, "new")):
        add(f"handed {digest}", "handed", node=1, source=0, seq=seq, key="table", sha256=digest)
    add("running", "dump", node=2, when="running", error="", messages=LOG)
    add("skipped", "skipped", since=after("handed new"), node=1, sound=[2])
    add("rotten", "dump", node=1, when="rotten", error="Bytes 1 to 2 are damaged.", messages=LOG)
    status("rotten but moving", 1, 4)
    add("rotted", "rotted", since=after("rotten"), node=1, heads={"0": 4}, retain_bytes=0)
    for node in range(3):
        add(f"final {node}", "dump", node=node, when="final", error="Bytes 1 to 2 are damaged." * (node == 1), messages=LOG)
    return events


DOCTORINGS = [
    ("agreement", "final 2", {"messages": [LOG[0], [0, 2, "other"], *LOG[2:]]}),
    ("revocation_is_clean", "final 2", {"messages": [*LOG, [0, 5, "planted"]]}),
    ("revocation_is_clean", "final 2", {"messages": [*LOG, [0, 5, "a"]]}),
    ("revocation_is_clean", "after the fence", {"state": "forked"}),
    ("revocation_is_clean", "after the fence", {"alarms": ["two values"]}),
    ("outlives_its_controller", "survivor", {"heads": {"0": 0}}),
    ("outlives_its_controller", "survivor", None),
    ("controller_returns", "ack old", None),
    ("force_needs_consent", "forced", {"code": 1}),
    ("force_needs_consent", "not forced", {"code": 0}),
    ("fork_is_told", "restored controller", {"heads": {"0": 1}}),
    ("fork_is_told", "restored controller", {"state": "recovering"}),
    ("floods_keep_nobody_from_ready", "flooded 2", {"state": "catching-up"}),
    ("rate_is_enforced", "send new", {"message": {"valid": True, "topic": "launch", "bytes": 2**21}}),
    ("rights_hold", "denied", {"code": 0}),
    ("rights_hold", "forced", {"code": 1}),
    ("retries_outlive_retention", "ack a again", {"seq": 5}),
    ("retries_outlive_retention", "ack a again", None),
    ("gaps_are_narrow", "final 1", {"messages": [LOG[0], LOG[3]]}),
    ("old_rot_stops_nothing", "rotten but moving", {"heads": {"0": 3}}),
    ("old_rot_stops_nothing", "final 1", {"messages": LOG[1:]}),
    ("vanished_log_stops", "vanished", {"code": -9}),
    ("vanished_log_stops", "vanished", {"node": 0}),
    ("vanished_log_stops", "flooded 2", {"heads": {"0": 4}}),
    ("apply_converges", "handed new", None),
    ("apply_converges", "handed old", {"sha256": "forged"}),
    ("apply_converges", "handed old", {"t": 1000}),
    ("apply_converges", "converge", {"t": 1000}),
    # A compromise, and rot beyond repair, excuse what they touched and no more.
    ("exact_bytes", "compromised", {"last_seq": 1}),
    ("exact_bytes", "compromised", {"first_seq": 3}),
    ("one_value", "hostile ack", {"t": 1000, "since": 999}),
    ("sent_once", "final 2", {"messages": [*LOG, [0, 5, NEW]]}),
    ("stays_up", "final 1", {"error": "Bytes 3 to 4 are damaged."}),
    ("stays_up", "rotted", None),
]
