"""A sound record of the episodes about cuts, clients and back-pressure, and doctorings of it, for promises_test.py."""

LOG = [[0, 1, "old"], [0, 2, "new"], [0, 3, "text"], [0, 4, "expired"], [0, 5, "policy"], [0, 6, "order"]]


def sound_record():
    """Node 0 is a controller. It is cut off from node 1 between the times 20 and 30, and is later held back."""
    events = {}

    def add(name, kind, t, /, **fields):
        events[name] = {"kind": kind, "t": t, "since": t - 0.01, **fields}

    def publish(mark, t, seq, **message):
        add(f"send {mark}", "send", t, source=0, fingerprint=mark, message=message)
        add(f"ack {mark}", "ack", t + 0.1, node=0, source=0, seq=seq, fingerprint=mark)

    def status(name, t, node, head, state="ready", **fields):
        add(name, "status", t, node=node, state=state, heads={"0": head}, **{"alarms": []} | fields)

    def get(name, t, node, seq, answered=True):
        add(name, "get", t, node=node, source=0, key="slot", seq=seq, answered=answered)

    add("cluster", "cluster", 0, size=2, controllers=[0], retain_bytes=0, skew_s=0)
    publish("old", 1, 1, topic="state", slot="slot")
    get("early get", 1.2, 1, 1)
    publish("new", 2, 2, topic="state", slot="slot")
    get("lagging get", 3.3, 1, 1)
    status("lagging", 4, 1, 1)
    add("attack", "attack", 5, kinds={"2": "spray"})
    publish("text", 6, 3, topic="policy", text=True)
    status("sprayed", 7, 1, 3, peak_bytes=10, memory_bytes=64, log_bytes=20, most_log_bytes=20)
    add("spray", "held", 8, since=5.5, within_budget=True)
    publish("expired", 9, 4, topic="jobs", expired=True)
    publish("policy", 10, 5, topic="policy")
    add("apply", "apply", 11, node=1)
    add("applied", "applied", 12, node=1, source=0, seq=9)
    add("reused", "reused", 13, seqs=[7, 8, None])
    add("pipeline", "pipeline", 14, valid=[True, False, True], answers=[7, "refused", 8])
    add("filtered", "filtered", 15, node=1, topic="policy", after={"0": 2}, got=[[0, 3], [0, 5]])
    add("garbage", "garbage", 16, node=1, goodbye=True, serves=True)
    add("rivals", "rivals", 17, node=1, answered=False, named=["a", "b"], sent=["a", "b"], apply_works=True,
        handed=False)
    publish("order", 21, 6, topic="launch")
    events["ack order"]["early"] = True
    publish("waited for", 22, 7, topic="launch")
    events["ack waited for"]["t"] = 31
    status("inside", 25, 0, 6, "catching-up")
    status("outside", 22, 1, 5)
    status("outside later", 29, 1, 5)
    get("get inside", 25, 0, 0, answered=False)
    get("get outside", 25, 1, 2)
    add("check inside", "surveyed", 26, node=0, code=2, said="", state="recovering", stuck=[])
    add("check outside", "surveyed", 26, node=1, code=2, said="", state="ready", stuck=[0])
    add("torus", "torus_checked", 27, code=1, said="")
    add("spared", "spared", 28, since=21, nodes=[1], source=0)
    add("partition", "partition", 30, since=20, inside=[0])
    add("check stuck", "surveyed", 32, node=1, code=2, said="", state="catching-up", stuck=[0])
    add("trespass", "send", 34, source=0, fingerprint="foreign", message={"topic": "forbidden"})
    status("alarmed", 35, 1, 7, alarms=["a topic that it may not publish"])
    add("trespassed", "trespassed", 36, since=33, node=0)
    for seq, (name, t) in enumerate((("before", 41), ("past", 51), ("throttled", 61)), 8):
        publish(name, t, seq, topic="routes", bytes=1000)
    add("backstop", "backstop", 60, began=40, since=50, reached=True, offered_bytes_per_s=100, liar=1)
    add("throttled", "throttled", 70, since=60, declared_bytes_per_s=100, held_back_by=[1], liar=1)
    for node in range(2):
        add(f"final {node}", "dump", 80, node=node, when="final", messages=LOG)
    return events


DOCTORINGS = [
    ("get_is_fresh", "lagging get", {"since": 3.4, "t": 3.5}),
    ("get_is_fresh", "early get", {"seq": 0}),
    ("ready_has_all_settled", "lagging", {"since": 4.2, "t": 4.3}),
    ("ready_has_all_settled", "alarmed", {"heads": {"0": 6}}),
    ("settling_takes_a_quorum", "ack waited for", {"t": 23}),
    ("settling_takes_a_quorum", "send order", {"message": {"topic": "state"}}),
    ("cut_off_nodes_say_so", "inside", {"state": "ready"}),
    ("cut_off_nodes_say_so", "get inside", {"answered": True}),
    ("cut_off_nodes_say_so", "check inside", {"code": 0}),
    ("the_rest_goes_on", "outside", {"state": "catching-up"}),
    ("the_rest_goes_on", "get outside", {"answered": False}),
    ("ready_has_all_settled", "ack order", {"early": False}),
    ("settling_takes_a_quorum", "ack order", {"early": False}),
    ("check_is_critical", "check inside", {"code": 1}),
    ("check_is_critical", "check stuck", {"code": 1}),
    ("check_is_critical", "torus", {"code": 0}),
    ("check_as_worded", "check outside", {"code": 0}),
    ("slow_liar_slows_nobody", "backstop", {"reached": False}),
    ("slow_liar_slows_nobody", "ack before", None),
    ("slow_liar_slows_nobody", "ack past", None),
    ("backstop_binds_the_surplus", "throttled", {"declared_bytes_per_s": 70}),
    ("backstop_binds_the_surplus", "throttled", {"declared_bytes_per_s": 130}),
    ("backstop_binds_the_surplus", "throttled", {"held_back_by": []}),
    ("text_comes_out_exact", "final 1", {"messages": [*LOG[:2], [0, 3, "other"]]}),
    ("sprays_cost_nothing", "sprayed", {"peak_bytes": 65}),
    ("sprays_cost_nothing", "final 1", {"messages": LOG[:2]}),
    ("ids_belong_to_topics", "reused", {"seqs": [7, 7, None]}),
    ("ids_belong_to_topics", "reused", {"seqs": [7, None, None]}),
    ("ids_belong_to_topics", "reused", {"seqs": [7, 8, 7]}),
    ("answers_keep_their_order", "pipeline", {"answers": [7, "refused"]}),
    ("answers_keep_their_order", "pipeline", {"answers": [8, "refused", 7]}),
    ("answers_keep_their_order", "pipeline", {"answers": ["refused", 7, 8]}),
    ("subscriptions_are_exact", "filtered", {"got": [[0, 5]]}),
    ("subscriptions_are_exact", "filtered", {"got": [[0, 3], [0, 4], [0, 5]]}),
    ("subscriptions_are_exact", "filtered", {"after": {"0": 3}}),
    ("subscriptions_are_exact", "filtered", {"got": []}),
    ("garbage_gets_goodbye", "garbage", {"goodbye": False}),
    ("garbage_gets_goodbye", "garbage", {"serves": False}),
    ("rivals_have_no_winner", "rivals", {"answered": True}),
    ("rivals_have_no_winner", "rivals", {"named": ["a", "a"]}),
    ("rivals_have_no_winner", "rivals", {"handed": True}),
    ("expired_orders_do_not_run", "applied", {"seq": 4}),
    ("foreign_topics_go_nowhere", "final 1", {"messages": [*LOG, [0, 7, "foreign"]]}),
    ("foreign_topics_go_nowhere", "alarmed", {"alarms": []}),
    ("log_keeps_its_limit", "sprayed", {"log_bytes": 21}),
]
CHECKS = {name for name, _, _ in DOCTORINGS}
