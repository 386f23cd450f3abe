"""A sound record of the episodes about busy, damaged and lagging nodes, and doctorings of it, for promises_test.py."""

MIB = 1 << 20


def sound_record():
    """Node 0 is a busy controller. Node 1 rots, restarts and falls behind."""
    events = {}

    def add(name, kind, t, /, **fields):
        events[name] = {"kind": kind, "t": t, "since": t - 0.01, **fields}

    add("backlog", "backlog", 1, publishers=128, blocked=128, dropped=0, table_bytes_before_order=4 * MIB)
    add("followed", "followed", 1, node=1, turns=[0, 0, 0, 40])
    add("crowded", "crowded", 2, code=0, said="OK", published=True, goodbyes=180)
    add("read", "read", 3.5, node=1, sessions=[3.1])
    for found_by, t in (("read", 4), ("scrub", 6)):
        add(f"by {found_by}", "repaired", t, since=t - 1, node=1, found_by=found_by, flips=3, found=3, has_holes=False,
            lost=[], connects=[[1, 2], [1, 2]])
    add("started", "started", 7, node=1, reads=[110 * MIB] + [70 * MIB] * 4, log_bytes=110 * MIB, stubs=1)
    add("full", "full", 8, node=1, serves=True)
    add("hung", "checked", 9, trouble="hung disk", code=2, said="the disk has hung")
    add("lacking", "checked", 9, trouble="missing state", code=1, said="lacks part of the state")
    add("ack", "ack", 10, source=0, seq=2)
    add("just behind", "status", 11, node=1, state="ready", heads={"0": 1})
    add("far behind", "status", 14, node=1, state="catching-up", heads={"0": 1})
    add("get", "get", 14, node=1, source=0, after=1, answered=False)
    add("lagged", "lagged", 15, since=9, node=1, source=0, cause="pause")
    add("flood", "frame_flood", 16, node=2, form="copy", overdrafts=7)
    add("remembered", "remembered", 17, node=1, forgot=False)
    return events


DOCTORINGS = [
    ("publishers_are_blocked", "backlog", {"dropped": 1}),
    ("publishers_are_blocked", "backlog", {"blocked": 127}),
    ("small_orders_pass", "backlog", {"table_bytes_before_order": 4 * MIB + 2 * 65536}),
    ("subscribers_keep_up", "followed", {"turns": [0, 3, 40]}),
    ("subscribers_keep_up", "followed", {"turns": [0, 0, 1, 1]}),
    ("subscribers_keep_up", "followed", {"turns": []}),
    ("crowds_lock_nobody_out", "crowded", {"code": 2}),
    ("crowds_lock_nobody_out", "crowded", {"published": False}),
    ("crowds_lock_nobody_out", "crowded", {"goodbyes": 0}),
    ("damage_is_repaired_in_place", "by read", {"connects": [[1, 2], [2, 2]]}),
    ("damage_is_repaired_in_place", "by read", {"has_holes": True}),
    ("damage_is_repaired_in_place", "by read", {"lost": [{"source": 0, "first_seq": 1, "last_seq": 1}]}),
    ("damage_is_repaired_in_place", "read", {"sessions": [3.1, 3.2]}),
    ("scrub_finds_rot", "by scrub", {"found": 2}),
    ("starts_read_the_end", "started", {"reads": [110 * MIB] * 5}),
    ("starts_read_the_end", "started", {"reads": [0] * 5}),
    ("starts_read_the_end", "started", {"log_bytes": 75 * MIB}),
    ("starts_read_the_end", "started", {"stubs": 4}),
    ("starts_on_a_full_disk", "full", {"serves": False}),
    ("check_sees_trouble", "hung", {"code": 1}),
    ("check_sees_trouble", "hung", {"said": "no answer"}),
    ("check_sees_trouble", "lacking", {"code": 0}),
    ("no_stale_answer", "far behind", {"state": "ready"}),
    ("no_stale_answer", "get", {"answered": True}),
    ("flooders_are_held_back", "flood", {"overdrafts": 0}),
    ("forgot_ends", "remembered", {"forgot": True}),
]
CHECKS = {name for name, _, _ in DOCTORINGS}
