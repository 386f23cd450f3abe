"""A sound record of the episodes about spare trees, and doctorings of it, for promises_test.py."""

SIZE, BOX = 14, [8, 9, 10]
NEEDY, STARVED, ROOT = 7, 11, 12


def trees():
    """Not a torus. Nodes 1 to 6 hear the source, 7 hears those in trees that the box has cut, and 11 is beside the box."""
    parents = [[]] + [[0] * 6] * (SIZE - 1)
    parents[NEEDY] = [1, 2, 3, STARVED, STARVED, STARVED]
    parents[STARVED] = [1, 2, 3, *BOX]
    neighbours = [[1, 2, 3, 4, 5, 6]] * SIZE
    neighbours[STARVED] = parents[STARVED]
    return {"source": 0, "parents": parents, "neighbours": neighbours}


def sound_record():
    """A slow box, in which node 1 comes back on an empty disk, and then the same box with three liars."""
    events = {}

    def add(name, kind, t, /, **fields):
        events[name] = {"kind": kind, "t": t, "since": t - 0.01, **fields}

    def publish(name, t, seq):
        add(f"send {name}", "send", t, source=0, fingerprint=name, message={"valid": True, "topic": "launch"})
        add(f"ack {name}", "ack", t + 0.1, node=0, source=0, seq=seq, fingerprint=name)

    def sweep(name, t, head, off=True, bad_copies=0):
        for node in set(range(SIZE)) - set(BOX):
            add(f"{name} {node}", "status", t, node=node, state="ready", heads={"0": 0 if node == STARVED else head},
                on_spares=[0] * (off and node == NEEDY), bad_copies=bad_copies, tally_bytes=1 << 20, memory_bytes=64 << 20)

    add("cluster", "cluster", 0, size=SIZE, controllers=[0], retain_bytes=0, skew_s=0)
    add("trees", "trees", 1, **trees())
    add("spare", "trees", 2, source=ROOT, family=1)
    publish("a", 11, 1)
    sweep("slow", 15, 1)
    events["wiped"] = events["slow 1"] | {"t": 17, "since": 16.5}
    add("returned", "returned", 18, since=16, nodes=[1], others=[2, NEEDY])
    add("outage", "outage", 20, since=10, name="ring", how="delay", box=BOX, liars=[], forecast=[STARVED],
        promised=True, long=True)
    add("lifted", "lifted", 21)
    sweep("mended", 22, 1, off=False)
    publish("b", 101, 2)
    sweep("lied to", 102, 2)
    sweep("lied to again", 103, 2, bad_copies=1)
    add("lying root", "outage", 110, since=100, name="ring", how="pause", box=BOX, liars=[ROOT, 13, 6], forecast=[],
        promised=False)
    for node in range(SIZE):
        for name, t, head in (("calm", 112, 2), ("still calm", 113, 12)):
            add(f"{name} {node}", "status", t, node=node, state="ready", heads={"0": head}, on_spares=[], spare_copies=5)
    add("mended", "mended", 114, since=111)
    add("final", "dump", 120, node=NEEDY, when="final", messages=[[0, 1, "a"], [0, 2, "b"]])
    return events


DOCTORINGS = [
    ("box_stalls_nobody", "slow 7", {"heads": {"0": 0}}),
    ("box_stalls_nobody", "slow 7", None),
    ("box_stalls_nobody", "ack a", None),
    ("box_delays_nobody", "slow 2", {"heads": {"0": 0}}),
    ("box_delays_nobody", "slow 7", {"heads": {"0": 0}, "since": 11.5}),
    ("ready_on_spares", "slow 7", {"state": "catching-up"}),
    ("ready_on_spares", "wiped", {"heads": {"0": 0}}),
    ("ready_on_spares", "wiped", {"state": "catching-up"}),
    ("spares_are_shown", "slow 7", {"on_spares": []}),
    ("spares_are_shown", "mended 7", {"on_spares": [0]}),
    ("spares_are_shown", "mended 7", {"t": 60}),
    ("spares_close", "still calm 7", {"spare_copies": 6}),
    ("spares_close", "still calm 7", {"heads": {"0": 3}}),
    ("forecast_is_true", "outage", {"forecast": []}),
    ("forecast_is_true", "outage", {"forecast": [NEEDY, STARVED]}),
    ("lying_root_forges_nothing", "final", {"messages": [[0, 1, "a"], [0, 2, "forged"]]}),
    ("bounded_tallies", "slow 2", {"tally_bytes": 17 << 20}),
]
CHECKS = {name for name, _, _ in DOCTORINGS}
