"""A sound record of the episodes about MACs, real disks and the index, and doctorings of it, for promises_test.py."""

PROPOSED = "the controller proposed an entry, but it lacks the signature of a key that this node accepts"
FORGED = "an entry lacks the controller's signature"
SPOILED = "a majority of the trees agreed on entry 7, but 3 or more brought false shards of it"


def stalls(forged=FORGED, spoiled=SPOILED):
    """One source waits at a forged entry, and another at one whose shards are spoiled. Each has this alarm."""
    return [{"source": 0, "lacks_bytes": False, "alarm": forged}, {"source": 1, "lacks_bytes": True, "alarm": spoiled}]


def sound_record():
    """Node 0 signs with a wrong key, and node 2 is then among forgers. Node 1 has a real disk and a reader."""
    events = {}

    def add(name, kind, t, /, **fields):
        events[name] = {"kind": kind, "t": t, "since": t - 0.01, **fields}

    for macs, checks in (("good", 1), ("none", 190), ("at risk", 200)):
        add(macs, "counted", 1, node=1, source=0, macs=macs, entries=200, checks=checks, late_macs=1, macs_in_step=True)
    for node in (2, 3):
        add(f"good at {node}", "counted", 1, node=node, source=0, macs="good", entries=200, checks=0, late_macs=0,
            macs_in_step=True)
    for count in events.values():
        count |= {"seals": 190, "chained": 0}
    events["good at 2"] |= {"late_macs": 1, "chained": 1}
    events["none"] |= {"checks": 80, "chained": 110}
    events["good at 3"] |= {"checks": 60, "late_macs": 60}  # The scheduler was unkind to it.
    add("lone", "lone", 2, node=1, messages=20, checks=20)
    add("acceptor", "status", 3, node=1, alarms=[PROPOSED], heads={"0": 0}, peak_bytes=40, bound_bytes=50)
    add("bystander", "status", 3, node=2, alarms=[], heads={"0": 0})
    add("missigned", "missigned", 4, since=2, acceptors=[1])
    add("send", "send", 6, source=0, fingerprint="a")
    add("ack", "ack", 7, node=0, source=0, seq=1, fingerprint="a")
    add("victim", "status", 8, node=2, alarms=[FORGED], heads={"0": 0})
    add("forged", "forged", 9, since=5, node=2, stalls=stalls())
    add("ring", "ring", 10, node=1, tails=[3, 5, 8])
    add("hung", "overwrite_hung", 11, node=1, wanted="kernel", threads=["worker", "kernel"])
    add("pages", "pages", 12, node=1, source=0, entries=1500, runs=[[1, 256], [257, 256]])
    for seq in (2, 3):
        add(f"deliver {seq}", "deliver", 14, since=13, node=1, source=0, seq=seq)
    add("read", "read", 15, node=1, after={"0": 1}, heads={"0": 3}, sessions=[13])
    add("unpaged", "unpaged", 16, node=1, had={"0": 3}, heads={"0": 3}, has_holes=False)
    add("fits", "bound", 17, node=1, defaults=True, controllers_near=1, bound_bytes=63, memory_bytes=64, told=False)
    add("over", "bound", 17, node=2, defaults=True, controllers_near=2, bound_bytes=75, memory_bytes=64, told=True)
    return events


DOCTORINGS = [
    ("macs_spare_checks", "good", {"checks": 11}),
    ("macs_spare_checks", "good", {"checks": 2}),
    ("macs_spare_checks", "good", {"late_macs": 2}),
    ("macs_spare_checks", "good", {"checks": 11, "late_macs": 11}),
    ("macs_spare_checks", "good at 3", {"checks": 200, "late_macs": 200}),
    ("macs_spare_checks", "good", {"macs_in_step": False}),
    ("macs_spare_checks", "good", {"entries": 0, "checks": 0, "late_macs": 0}),
    ("macs_spare_checks", "good at 2", {"late_macs": 2}),
    ("macs_spare_checks", "good at 2", {"checks": 2}),
    ("no_mac_means_a_check", "none", {"checks": 0}),
    ("no_mac_means_a_check", "none", {"checks": 79}),
    ("no_mac_means_a_check", "none", {"checks": 0, "chained": 190}),
    ("no_mac_means_a_check", "none", {"entries": 0}),
    ("no_mac_means_a_check", "lone", {"checks": 19}),
    ("no_mac_means_a_check", "at risk", {"checks": 0}),
    ("forgers_raise_an_alarm", "victim", {"alarms": []}),
    ("forgers_raise_an_alarm", "forged", {"stalls": []}),
    ("forgers_raise_an_alarm", "forged", {"stalls": stalls(forged="")}),
    ("forgers_raise_an_alarm", "forged", {"stalls": stalls(spoiled="")}),
    ("forgers_raise_an_alarm", "forged", {"stalls": stalls(forged=SPOILED)}),
    ("forgers_raise_an_alarm", "victim", {"heads": {"0": 1}}),
    ("acceptors_check_signatures", "acceptor", {"alarms": [FORGED]}),
    ("acceptors_check_signatures", "acceptor", None),
    ("acceptors_check_signatures", "bystander", {"alarms": [FORGED]}),
    ("commits_are_asynchronous", "ring", {"tails": [3]}),
    ("commits_are_asynchronous", "ring", {"tails": []}),
    ("commits_are_asynchronous", "hung", {"threads": ["worker"]}),
    ("index_is_paged", "pages", {"runs": [[1, 256], [1, 256]]}),
    ("far_readers_get_all", "deliver 3", None),
    ("far_readers_get_all", "deliver 2", {"since": 12}),
    ("damaged_pages_cost_no_entry", "unpaged", {"heads": {"0": 2}}),
    ("damaged_pages_cost_no_entry", "unpaged", {"has_holes": True}),
    ("resident_within_bounds", "acceptor", {"peak_bytes": 51}),
    ("bounds_fit_or_are_told", "fits", {"told": True}),
    ("bounds_fit_or_are_told", "over", {"told": False}),
    ("bounds_fit_or_are_told", "over", {"controllers_near": 1}),
]
CHECKS = {name for name, _, _ in DOCTORINGS}
