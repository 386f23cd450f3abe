"""A sound record of the episodes about features and changes, and doctorings of it, for promises_test.py."""

from record import fingerprint

LARGE = fingerprint("state", "large-0", "whole")
FIRST, SECOND = {"head": "one", "a": "one", "b": "one"}, {"head": "two", "a": "two"}
TRUE = [[0, "succeeded", 0], [1, "failed", 3]]
IMPOSTORS = {"stranger": "an unknown key", "old key": "an unknown key", "swapped cables": "a swapped cable",
             "stale epoch": "a stale epoch"}


def sound_record():
    """Two nodes. Node 0 uses each feature, hands its topic to node 1, pushes changes, and is revoked."""
    events = {}

    def add(name, kind, t, /, **fields):
        events[name] = {"kind": kind, "t": t, "since": t - 0.01, **fields}

    def ran(value, t, node, code=0, topic="table", name=""):
        add(name or f"{value} on {node}", "ran", t, node=node, topic=topic, sha256=value, code=code)

    def rollout(value, t, kept, rejects=()):
        add(f"rollout {value}", "rollout", t, sha256=value, fingerprint=value, code=int(not kept), owed=kept, reason="",
            outcome="kept" if kept else "withdrawn", canary=1, rejects=rejects, left_out=[], was_given=kept)

    def status(name, t, node, version):
        add(name, "status", t, node=node, state="ready", manifest=[version, "digest"], links_down=[2])

    add("cluster", "cluster", 0, size=2)
    ran("order", 1, 0, topic="orders")
    ran("order", 1, 1, code=3, topic="orders")
    for name, t in (("results", 2), ("again", 3)):
        add(name, "results", t, sha256="order", targets=[0, 1], outcomes=TRUE, code=1, owed=True, again=name == "again")
    add("restored", "host_restored", 3, node=1, orders=["order"])

    add("send", "send", 4, source=0, fingerprint=LARGE, message={"topic": "state", "bytes": 1 << 20})
    add("ack", "ack", 5, source=0, seq=1, fingerprint=LARGE)
    add("get", "get", 6, node=1, key="large-0", seq=1, fingerprint=LARGE)
    add("handed", "handed", 6, node=1, key="large-0", sha256="whole")
    add("spread", "spread", 7, since=5, key="large-0", seq=1, nodes=[1])
    for name in ("topic", "keys", "upgrade"):
        add(name, "procedure", 7, since=4, name=name)

    add("one", "txn", 10, source=0, name="one", parent=None, state=FIRST, outcome="acknowledged")
    add("first reading", "snapshot", 11, node=1, state=FIRST)
    add("refused", "txn", 12, source=0, name="refused", parent="one", state={"head": "refused"}, outcome="refused")
    add("lost", "txn", 13.5, source=0, name="lost", parent="one", state={"head": "lost"}, outcome="unknown")
    add("two", "txn", 14, source=1, name="two", parent="one", state=SECOND, outcome="acknowledged")
    add("second reading", "snapshot", 15, node=0, state=SECOND)
    add("taken over", "taken_over", 16, since=12, done=13, source=1, code=0)

    for node in range(2):
        ran("good", 20, node)
    rollout("good", 21, kept=True)
    ran("bad", 22, 1, code=3)
    rollout("bad", 23, kept=False, rejects=[1])
    ran("stranding", 24, 1)
    ran("good", 33, 1, name="back")
    add("stranded", "stranded", 40, since=25, node=1, timeout_s=4, sha256="good")
    add("rested", "rested", 41, sha256="good")

    quorum = {"version": 2, "needed": 2, "sentinels": [0, 1], "faulty": []}
    status("unmoved", 50.5, 0, 1)
    add("foreign push", "pushed", 51, since=50, done=50.2, code=1, expected=False, **quorum)
    for node in range(2):
        status(f"adopted {node}", 52.5, node, 2)
    add("push", "pushed", 53, since=52, done=52.2, code=0, expected=True, **quorum)
    add("drafts", "drafts", 53, codes=[0, 1])
    status("neighbour", 60, 1, 2)
    for how, problem in IMPOSTORS.items():
        add(how, "impostor", 61, since=59, how=how, node=2, ends=[1], problems=["", problem])
    add("fenced", "fenced", 70, source=0, last_seq=1, nodes=[1, 2, 3], fences=["1:a"] * 3, heads=[1] * 3,
        gives_state=[False] * 3)
    add("too old", "too_old", 71, node=1, code=1, said="this release is too old")
    for node in range(2):
        add(f"final {node}", "dump", 80, node=node, when="final", messages=[[0, 1, LARGE]])
    return events


DOCTORINGS = [
    ("results_are_true", "results", {"outcomes": [TRUE[0], [1, "succeeded", 0]], "code": 0}),
    ("results_are_true", "results", {"outcomes": [[0, "failed", 3], TRUE[1]]}),
    ("results_are_true", "results", {"outcomes": [TRUE[0], [1, "failed", 4]]}),
    ("results_are_true", "results", {"outcomes": [TRUE[0], [1, "expired", None]]}),
    ("results_are_true", "results", {"outcomes": TRUE[:1], "code": 0}),
    ("results_are_true", "results", {"code": 0}),
    ("results_are_true", "order on 0", {"t": 2.5}),
    ("results_hide_nobody", "results", {"outcomes": [TRUE[0], [1, "no-answer", None]]}),
    ("results_outlast_restarts", "again", {"outcomes": [TRUE[0], [1, "not-begun", None]]}),
    ("only_targets_run", "order on 1", {"node": 2}),
    ("restored_hosts_repeat_nothing", "order on 0", {"node": 1}),
    ("large_values_are_whole", "get", {"fingerprint": "cut short"}),
    ("large_values_are_whole", "handed", {"sha256": "cut short"}),
    ("large_values_are_whole", "final 1", {"messages": [[0, 1, "cut short"]]}),
    ("large_values_arrive", "get", {"seq": 0}),
    ("large_values_arrive", "spread", {"seq": None}),
    ("transactions_are_whole", "second reading", {"state": SECOND | {"a": "one"}}),
    ("transactions_are_whole", "second reading", {"state": SECOND | {"b": "one"}}),
    ("transactions_are_whole", "second reading", {"state": {"a": "two"}}),
    ("conditions_hold", "lost", {"outcome": "acknowledged"}),
    ("conditions_hold", "second reading", {"state": {"head": "lost"}}),
    ("conditions_hold", "second reading", {"state": {"head": "refused"}}),
    ("readings_are_current", "second reading", {"state": FIRST}),
    ("readings_are_current", "first reading", {"state": {}}),
    ("take_overs_lose_nothing", "second reading", {"state": FIRST}),
    ("take_overs_lose_nothing", "lost", {"outcome": "acknowledged"}),
    ("take_overs_lose_nothing", "two", {"outcome": "refused"}),
    ("take_overs_lose_nothing", "taken over", {"code": 1}),
    ("rollouts_keep_only_good_values", "good on 0", None),
    ("rollouts_keep_only_good_values", "good on 0", {"code": 3}),
    ("rollouts_keep_only_good_values", "rollout good", {"outcome": "withdrawn", "code": 1}),
    ("rollouts_keep_only_good_values", "rollout bad", {"code": 0}),
    ("rollouts_keep_only_good_values", "bad on 1", {"node": 0}),
    ("trials_are_not_values", "rollout bad", {"was_given": True}),
    ("trials_are_not_values", "final 1", {"messages": [[0, 2, "bad"]]}),
    ("nodes_go_back", "back", {"t": 35.1}),
    ("nodes_go_back", "good on 0", {"sha256": "stranding"}),
    ("pushes_tell_the_truth", "push", {"code": 1}),
    ("pushes_tell_the_truth", "adopted 1", {"manifest": [1, "digest"]}),
    ("pushes_tell_the_truth", "foreign push", {"code": 0}),
    ("pushes_tell_the_truth", "unmoved", {"manifest": [2, "digest"]}),
    ("one_manifest", "adopted 1", {"manifest": [2, "other"]}),
    ("one_manifest", "drafts", {"codes": [0, 0]}),
    ("ready_has_the_manifest", "neighbour", {"manifest": [1, "digest"]}),
    ("wrong_wiring_gets_no_link", "neighbour", {"links_down": []}),
    ("wrong_wiring_gets_no_link", "stale epoch", {"problems": ["connection refused"]}),
    ("strangers_get_no_link", "neighbour", {"links_down": []}),
    ("old_keys_get_no_link", "neighbour", {"links_down": []}),
    ("procedures_lose_nothing", "final 1", {"messages": []}),
    ("new_keys_lose_nothing", "keys", {"since": 6}),
    ("new_keys_lose_nothing", "final 1", {"messages": []}),
    ("upgrades_lose_nothing", "final 1", {"messages": [[0, 1, "other"]]}),
    ("one_fence", "fenced", {"fences": ["1:a", "1:a", "2:b"]}),
    ("one_fence", "fenced", {"heads": [1, 1, 2]}),
    ("one_fence", "ack", {"seq": 2}),
    ("revoked_state_is_withheld", "fenced", {"gives_state": [False, True, False]}),
    ("old_releases_stay_out", "too old", {"code": 124}),
]
CHECKS = {name for name, _, _ in DOCTORINGS}
