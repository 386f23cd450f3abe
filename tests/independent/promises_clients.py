"""The promises about the edges of a client's contract, and about some kinds of message. See promises.py."""

import collections

from evidence import attacks_between, by_node, deliveries, during, final_logs, promise
from promises_features import places
from promises_quorum import messages_of


def exact_where(record, is_of_kind):
    """Compares each sighting of a seq that was acknowledged for a message of some kind."""
    messages = messages_of(record)
    marks = {(ack["source"], ack["seq"]): ack["fingerprint"] for ack in record["ack"]
             if is_of_kind(messages[ack["fingerprint"]])}
    for node, source, seq, mark in deliveries(record) if marks else ():
        if (source, seq) in marks:
            yield None if mark == marks[source, seq] else f"node {node} has other bytes for {source}:{seq}"


@promise
def text_comes_out_exact(record):
    """Messages that compress are delivered as they were sent."""
    yield from exact_where(record, lambda message: message.get("text"))


@promise
def sprays_cost_nothing(record):
    """Beside a sprayer of invented ids, each node stays within its memory, and misses no real message."""
    for held in (held for held in record["held"] if held.get("within_budget")):
        attacks = attacks_between(record, held["since"], held["t"])
        if any("spray" in attack["kinds"].values() for attack in attacks):
            for status in during(record["status"], held):
                yield None if status["peak_bytes"] <= status["memory_bytes"] else f"node {status['node']} grew"
            for node, log in final_logs(record).items():
                for ack in during(record["ack"], held) if not record["cluster"][0]["retain_bytes"] else ():
                    yield None if (ack["source"], ack["seq"]) in log else f"node {node} lacks {ack['seq']}"


@promise
def ids_belong_to_topics(record):
    """One id on two topics makes two messages, and is refused for other bytes on the first."""
    for reused in record["reused"]:
        first, second, third = reused["seqs"]
        yield None if first and second and first < second and not third else f"one id got the seqs {reused['seqs']}"


@promise
def answers_keep_their_order(record):
    """Pipelined publishes get one answer each, in the order of the sends, also around refusals."""
    for pipeline in record["pipeline"]:
        if len(pipeline["answers"]) != len(pipeline["valid"]):
            yield f"{len(pipeline['valid'])} sends got {len(pipeline['answers'])} answers"
        last = 0
        for number, (valid, answer) in enumerate(zip(pipeline["valid"], pipeline["answers"])):
            right = isinstance(answer, int) and answer > last if valid else answer == "refused"
            yield None if right else f"send {number} was answered {answer}, after seq {last}"
            last = answer if isinstance(answer, int) else last


@promise
def subscriptions_are_exact(record):
    """A subscription to one topic has all of that topic from right after its seq, and nothing else."""
    for filtered in record["filtered"]:
        owed = {place[:2] for place in places(record, filtered["topic"]).values()}
        yield None if filtered["got"] else f"the subscriber of node {filtered['node']} got nothing"
        last = {int(source): seq for source, seq in filtered["after"].items()}
        for source, seq in filtered["got"]:
            due = min((each for origin, each in owed if origin == source and each > last[source]), default=None)
            yield None if seq == due else f"node {filtered['node']} gave {source}:{seq} where {due} was due"
            last[source] = seq


@promise
def garbage_gets_goodbye(record):
    """A client that sends garbage is told Goodbye, and the daemon goes on serving."""
    for garbage in record["garbage"]:
        yield None if garbage["goodbye"] and garbage["serves"] else f"node {garbage['node']}: {garbage}"


@promise
def rivals_have_no_winner(record):
    """For a key of two controllers `get` and `apply` give no value, and `--source` gives each one's."""
    for rivals in record["rivals"]:
        node = rivals["node"]
        yield f"`get` on node {node} chose a winner" if rivals["answered"] else None
        yield None if rivals["named"] == rivals["sent"] else f"with --source node {node} gave {rivals['named']}"
        yield None if rivals["apply_works"] and not rivals["handed"] else f"`apply` on node {node}: {rivals}"


@promise
def expired_orders_do_not_run(record):
    """`apply` passes over each order that has expired."""
    expired = [place[:2] for place in places(record, "jobs").values() if place[2]["expired"]] if record["apply"] else []
    for node, events in by_node(record["applied"]).items():
        ran = {(event["source"], event["seq"]) for event in events}
        for place in expired:
            yield f"node {node} ran {place}" if place in ran else None


@promise
def foreign_topics_go_nowhere(record):
    """A controller that seals a topic which is not its own raises an alarm, and no node delivers that message."""
    for attack in record["trespassed"]:
        marks = {send["fingerprint"] for send in record["send"] if send["message"]["topic"] == "forbidden"}
        takers = collections.Counter(node for node, _, _, mark in deliveries(record) if mark in marks)
        alarmed = any(status["alarms"] for status in during(record["status"], attack))
        yield None if alarmed else f"nobody noticed what controller {attack['node']} did"
        for node in set(range(record["cluster"][0]["size"])) - {attack["node"]}:
            yield f"node {node} delivered {takers[node]} such messages" if takers[node] else None


@promise
def log_keeps_its_limit(record):
    """A log takes no more than `retain_bytes`, and the one segment that is about to go whole."""
    for status in (status for status in record["status"] if status.get("most_log_bytes")):
        yield None if status["log_bytes"] <= status["most_log_bytes"] else (
            f"the log of node {status['node']} had {status['log_bytes']} bytes at {status['t']}")
