"""The promises about results, large values and rollouts. See promises.py."""

import collections

from evidence import attacks_between, by_node, deliveries, during, promise, rogues_of
from promises_clients import exact_where
from record import fingerprint

LEASE_S = 5  # on top of a rollout's timeout
RUN_S = 1  # for `apply` to start the program, once the lease has ended


def runs_of(record):
    """{(the data's SHA-256, node): the runs of the program}"""
    runs = collections.defaultdict(list)
    for run in record["ran"]:
        runs[run["sha256"], run["node"]].append(run)
    return runs


@promise
def results_are_true(record):
    """Each target is named once, with an exit code that its program really had. Only success on all exits 0."""
    runs = runs_of(record)
    for asked in record["results"]:
        outcomes, name = asked["outcomes"], f"the order {asked['sha256'][:8]}"
        if outcomes and sorted(node for node, _, _ in outcomes) != asked["targets"]:
            yield f"{name} was for {asked['targets']}, and has the results {outcomes}"
        if (asked["code"] == 0) != (bool(outcomes) and all(outcome == "succeeded" for _, outcome, _ in outcomes)):
            yield f"the wait for {name} ended with {asked['code']}, and has the results {outcomes}"
        rogues = rogues_of(attacks_between(record, asked["since"], asked["t"]))
        for node, outcome, code in outcomes:
            if node in rogues:
                continue
            codes = {run["code"] for run in runs[asked["sha256"], node] if run["t"] < asked["t"]}
            if outcome in ("succeeded", "failed"):
                true = (code or 0) in codes and (outcome == "failed") == bool(code)
                yield None if true else f"{name} has {outcome} with {code} on node {node}, whose runs gave {codes}"
            elif outcome in ("expired", "superseded", "forked"):
                yield f"{name} is called {outcome} on node {node}"


def unheard(asked):
    final = {node for node, outcome, _ in asked["outcomes"] if outcome in ("succeeded", "failed")}
    for node in asked["targets"]:
        yield None if node in final else f"node {node} gave no result by {asked['t']}: {asked['outcomes']}"


@promise
def results_hide_nobody(record):
    """With two faults, the result of every healthy target comes back."""
    for asked in record["results"]:
        if asked["owed"] and not asked.get("again"):
            yield from unheard(asked)


@promise
def results_outlast_restarts(record):
    """A result can be asked for again after its daemon or its `apply` has been killed."""
    for asked in record["results"]:
        if asked.get("again"):
            yield from unheard(asked)


@promise
def only_targets_run(record):
    """An order with `--to` runs on no other node."""
    targets = {asked["sha256"]: asked["targets"] for asked in record["results"]}
    for run in (run for run in record["ran"] if run["topic"] == "orders"):
        yield None if run["node"] in targets.get(run["sha256"], ()) else f"node {run['node']} ran {run['sha256'][:8]}"


@promise
def restored_hosts_repeat_nothing(record):
    """A host that comes back from a backup does not run the orders since that backup again."""
    runs = runs_of(record)
    for restored in record["host_restored"]:
        for order in restored["orders"]:
            count = len(runs[order, restored["node"]])
            yield None if count == 1 else f"node {restored['node']} ran {order[:8]} {count} times"


@promise
def large_values_are_whole(record):
    """Logs, subscribers, `get` and `apply` have a large value with all its bytes, or not at all."""
    yield from exact_where(record, lambda message: message.get("bytes", 0) > 65536)
    sent = {send["fingerprint"] for send in record["send"]}
    given = [(get, get.get("fingerprint")) for get in record["get"]]
    given += [(run, fingerprint("state", run["key"], run["sha256"])) for run in record["handed"]]
    for event, mark in given:
        if mark and event["key"].startswith("large-"):
            yield None if mark in sent else f"node {event['node']} gave other bytes for {event['key']} at {event['t']}"


@promise
def large_values_arrive(record):
    """A large value that is acknowledged reaches every node, also without its controller, and after a reimage."""
    for spread in record["spread"]:
        have = {get["node"] for get in during(record["get"], spread)
                if get["key"] == spread["key"] and get["seq"] == spread["seq"]}
        for node in spread["nodes"]:
            yield None if node in have else f"node {node} did not give {spread['key']} as seq {spread['seq']}"


@promise
def rollouts_keep_only_good_values(record):
    """A value is kept only once it has succeeded on all that take part. One that fails the canary stops there."""
    runs = runs_of(record)
    for rollout in record["rollout"]:
        kept, name = rollout["outcome"] == "kept", f"the rollout that ended at {rollout['t']}"
        if kept != (rollout["code"] == 0) or (rollout["owed"] and not kept):
            yield f"{name} exited {rollout['code']} as {rollout['outcome']}: {rollout['reason']}"
        for node in set(range(record["cluster"][0]["size"])) - set(rollout["left_out"]):
            codes = [run["code"] for run in runs[rollout["sha256"], node] if run["t"] < rollout["t"]]
            if kept:
                yield None if codes and not any(codes) else f"{name} kept a value that gave {codes} on node {node}"
            elif rollout["canary"] in rollout["rejects"] and node != rollout["canary"]:
                yield f"{name} went past its canary, to node {node}" if codes else None


@promise
def trials_are_not_values(record):
    """A value that a rollout has not kept is given by no `get`, and to no subscriber."""
    for rollout in (rollout for rollout in record["rollout"] if rollout["outcome"] not in ("kept", "unknown")):
        shown = rollout["was_given"] or any(mark == rollout["fingerprint"] for *_, mark in deliveries(record))
        yield f"{rollout['fingerprint']} was shown" if shown else None


@promise
def nodes_go_back(record):
    """Every node ends on the key's value. One that hears no more of a rollout goes back by itself, within its lease."""
    taken = by_node(run for run in record["ran"] if run["topic"] == "table" and not run["code"])

    def table_at(node, moment):
        return next((run["sha256"] for run in reversed(taken[node]) if run["t"] < moment), None)

    for rested in record["rested"]:
        for node in range(record["cluster"][0]["size"]):
            yield None if table_at(node, rested["t"]) == rested["sha256"] else (
                f"node {node} had another table at {rested['t']}")
    for stranded in record["stranded"]:
        due = min(stranded["t"], stranded["since"] + stranded["timeout_s"] + LEASE_S + RUN_S)
        yield None if table_at(stranded["node"], due) == stranded["sha256"] else (
            f"node {stranded['node']} had not gone back by {due}")
