"""The promises about jobs: running once, waiting for tables, filters, and followed results. See promises.py."""

import collections
import math
from collections.abc import Iterator

from evidence import Event, Findings, Record, attacks_between, deliveries, during, promise, rogues_of

INTERRUPTED, UNMET = -32768, 69  # exit codes
Place = tuple[int, int]


def sends_on(record: Record, topic: str) -> dict[str, Event]:
    """The first send of each message, by its fingerprint."""
    return {send["fingerprint"]: send for send in reversed(record["send"]) if send["message"]["topic"] == topic}


def acknowledged_on(record: Record, topic: str, before: float = math.inf) -> dict[Place, Event]:
    sends = sends_on(record, topic)
    return {(ack["source"], ack["seq"]): sends[ack["fingerprint"]]["message"] for ack in record["ack"]
            if ack["fingerprint"] in sends and ack["t"] < before}


def logged_jobs(record: Record) -> dict[Place, Event]:
    """The send of the job at each place, also if no publisher has heard of that copy."""
    sends = sends_on(record, "tasks")
    seen = [(ack["node"], ack["source"], ack["seq"], ack["fingerprint"]) for ack in record["ack"] if sends]
    return {(source, seq): sends[mark] for _, source, seq, mark in ([*seen, *deliveries(record)] if sends else [])
            if mark in sends}


def runs_by_key(events: list[Event], topic: str) -> dict[tuple[int, str], list[Event]]:
    runs = collections.defaultdict(list)
    for run in (run for run in events if run["topic"] == topic):
        runs[run["node"], run["key"]].append(run)
    return runs


def takes(node: int, key: str) -> bool:
    return key == f"host-{node}" or key.startswith("common/")


def unaccounted(record: Record, before: float) -> Iterator[tuple[Place, int, bool]]:
    """For each target of each acknowledged job: whether its run has ended, or it has been reported as failed."""
    jobs, ended = acknowledged_on(record, "tasks", before), runs_by_key(record["ended"], "tasks")
    failed = {(node, jobs[place]["key"]) for told in record["outcome"]
              if (place := (told["source"], told["seq"])) in jobs
              for node, outcome, *_ in told["outcomes"] if outcome == "failed"}
    for place, job in jobs.items():
        for node in job["targets"]:
            yield place, node, (node, job["key"]) in ended or (node, job["key"]) in failed


def unfollowed(record: Record) -> Findings:
    given = {(told["source"], told["seq"]) for told in record["outcome"] if "session" in told}
    for place in acknowledged_on(record, "tasks"):
        yield None if place in given else f"no follower was told of {place}"


def stale_tables(record: Record) -> Findings:
    newest = {table["slot"]: seq for (_, seq), table in sorted(acknowledged_on(record, "tables").items())}
    runs = runs_by_key(record["ended"], "tables")
    for node in range(record["cluster"][0]["size"]):
        for key in (key for key in newest if takes(node, key)):
            last = runs[node, key][-1]["seq"] if runs[node, key] else 0
            yield None if last >= newest[key] else f"node {node} ended on seq {last} of {key}, and not {newest[key]}"


@promise
def jobs_run_once(record: Record) -> Findings:
    """A job begins at most once on each of its targets, through crashes and two controllers, and nowhere else."""
    jobs = {send["message"]["key"]: send["message"] for send in sends_on(record, "tasks").values()}
    for (node, key), runs in runs_by_key(record["began"], "tasks").items():
        is_its_own = key in jobs and node in jobs[key]["targets"] and runs[0]["sha256"] == jobs[key]["sha256"]
        yield None if is_its_own and len(runs) == 1 else f"node {node} began {key} at {[run['t'] for run in runs]}"


@promise
def copies_share_one_run(record: Record) -> Findings:
    """No controller publishes a job twice. If two have it, it runs once, and both copies get that run's result."""
    places, began = collections.defaultdict(list), runs_by_key(record["began"], "tasks")
    for place, send in logged_jobs(record).items():
        places[send["message"]["key"], tuple(send["message"]["targets"])].append(place)
    for (key, targets), copies in places.items():
        if len(copies) > 1:
            is_once = len(dict(copies)) == len(copies) and all(len(began[node, key]) <= 1 for node in targets)
            yield None if is_once else f"{key} is at {copies}, and ran {[len(began[n, key]) for n in targets]} times"
    for told in (told for told in record["outcome"] if told.get("owed")):
        is_final = told["outcomes"] and all(outcome in ("succeeded", "failed") for _, outcome, *_ in told["outcomes"])
        yield None if is_final else f"{told['source']}:{told['seq']} has the results {told['outcomes']}"


@promise
def publishers_fail_over(record: Record) -> Findings:
    """While one of its controllers is dead or paused, a publisher gets its jobs acknowledged by the other."""
    for outage in record["failed_over"]:
        sources = {launch["source"] for launch in during(record["launched"], outage)}
        yield None if sources and outage["source"] not in sources else (
            f"without controller {outage['source']}, jobs were acknowledged by {sorted(sources)}")
    logged = {send["fingerprint"] for send in logged_jobs(record).values()}
    for refusal in record["turned_away"]:
        yield f"{refusal['fingerprint']} was refused, and is logged" if refusal["fingerprint"] in logged else None


@promise
def no_job_is_dropped(record: Record) -> Findings:
    """Soon after each episode, every acknowledged job has run on each target, or has been reported as failed."""
    done: set[tuple[Place, int]] = set()
    for reckoning in record["reckoned"]:
        so_far = record | {kind: [e for e in record[kind] if e["t"] < reckoning["t"]] for kind in ("ended", "outcome")}
        for place, node, is_told in unaccounted(so_far, reckoning["since"]):
            if (place, node) not in done:
                done.add((place, node))
                yield None if is_told else f"node {node} had neither run nor failed {place} by {reckoning['t']}"


@promise
def job_results_are_true(record: Record) -> Findings:
    """A result is that of the job's one run. It is interrupted only by a crash, and unmet only for a cause."""
    jobs, began, ended = logged_jobs(record), *(runs_by_key(record[kind], "tasks") for kind in ("began", "ended"))
    tables = runs_by_key(record["ended"], "tables")
    for told in record["outcome"]:
        name, send = f"{told['source']}:{told['seq']}", jobs.get((told["source"], told["seq"]))
        if not send or sorted(node for node, *_ in told["outcomes"]) != send["message"]["targets"]:
            yield f"{name} is no job for the nodes of {told['outcomes']}"
            continue
        job, liars = send["message"], rogues_of(attacks_between(record, send["t"], told["t"]))
        for node, outcome, code, error in (each for each in told["outcomes"] if each[0] not in liars):
            if outcome not in ("succeeded", "failed"):
                is_true = outcome not in ("expired", "superseded", "forked")
            elif code == INTERRUPTED:
                is_true = any((end["node"], end["worker"], end["signal"]) == (node, "runner", "SIGKILL")
                              and send["t"] < end["t"] and end["since"] < told["t"] for end in record["worker_ended"])
            elif code == UNMET:
                is_true = "after" in job and not began[node, job["key"]] and any(
                    run["code"] and run["seq"] >= job["after"][1] and run["t"] < told["t"]
                    for run in tables[node, job["table"]])
            else:
                is_true = (outcome == "failed") == bool(code) and any(
                    run["code"] == code and run["t"] < told["t"] for run in ended[node, job["key"]])
            yield None if is_true else f"{name} was called {outcome} ({code}, {error}) on node {node} at {told['t']}"


@promise
def followers_miss_nothing(record: Record) -> Findings:
    """A follower that resumes where it was told gets every job of its controller, and none twice in one session."""
    if record["launching_ended"]:
        yield from unfollowed(record)
    lines = collections.Counter((told["session"], told["source"], told["seq"])
                                for told in record["outcome"] if "session" in told)
    yield from (f"one session gave {line[1:]} {count} times" for line, count in lines.items() if count > 1)


@promise
def interruptions_are_told(record: Record) -> Findings:
    """A run ends with the `apply` that is killed. Its publisher hears of an interruption, and `check` warns."""
    ended = runs_by_key(record["ended"], "tasks")
    for crash in record["interrupted"]:
        codes = {node: code for told in record["outcome"]
                 if (told["source"], told["seq"]) == (crash["source"], crash["seq"]) and told.get("owed")
                 for node, _, code, _ in told["outcomes"]}
        for node, exit_code, details in crash["checks"]:
            yield f"{crash['key']} outlived its `apply` on node {node}" if ended[node, crash["key"]] else None
            yield None if codes.get(node) == INTERRUPTED else f"{crash['key']} has {codes.get(node)} on node {node}"
            is_shown = exit_code in (1, 2) and any("interrupted" in detail for detail in details)
            yield None if is_shown else f"`check` on node {node} exited {exit_code}, and `status` said {details}"


@promise
def jobs_wait_for_tables(record: Record) -> Findings:
    """A job with `--after` begins only once that table or a newer one has been installed, since the last reboot."""
    jobs = {send["message"]["key"]: send["message"] for send in sends_on(record, "tasks").values()}
    tables = runs_by_key(record["ended"], "tables")
    for run in record["began"]:
        job, node = jobs.get(run["key"], {}), run["node"]
        if "after" in job and takes(node, job["table"]):
            boot = max((each["t"] for each in record["rebooted"] if node in each["nodes"] and each["t"] < run["t"]),
                       default=0)
            is_installed = any(not table["code"] and table["seq"] >= job["after"][1] and boot < table["t"] < run["t"]
                               for table in tables[node, job["table"]])
            yield None if is_installed else f"node {node} began {run['key']} at {run['t']} without {job['after']}"


@promise
def jobs_wait_for_earlier_values(record: Record) -> Findings:
    """An order begins only once its `apply` has handed over the same controller's earlier values."""
    settings, handed = acknowledged_on(record, "setting"), runs_by_key(record["ended"], "setting")
    for run in (run for run in record["began"] if run["topic"] == "tasks"):
        if due := max((seq for source, seq in settings if source == run["source"] and seq < run["seq"]), default=0):
            has = any(value["seq"] >= due and value["t"] < run["t"] for value in handed[run["node"], "setting"])
            yield None if has else f"node {run['node']} began {run['key']} at {run['t']}, before the value {due}"


@promise
def filters_take_their_keys(record: Record) -> Findings:
    """With `--key` and `--prefix`, `apply` hands over no other key, and ends on the newest value of each of these."""
    sent = {(send["message"]["slot"], send["message"]["sha256"]) for send in sends_on(record, "tables").values()}
    for run in (run for run in record["began"] if run["topic"] == "tables"):
        is_its_own = takes(run["node"], run["key"]) and (run["key"], run["sha256"]) in sent
        yield None if is_its_own else f"node {run['node']} was handed {run['key']} at {run['t']}"
    if record["launching_ended"]:
        yield from stale_tables(record)
