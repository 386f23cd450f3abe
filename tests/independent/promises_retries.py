"""The promises about orders that are retried or wait for long, judged on faults_retries.py. See promises.py."""

from evidence import Findings, Record, deliveries, promise


@promise
def no_try_of_a_refused_id_arrives(record: Record) -> Findings:
    """An order with an id that any try is refused for is never delivered, also if other tries are in doubt."""
    if record["turned_away"] or record["handed_over"]:
        refused = {answer["fingerprint"]: answer["error"] for answer in record["turned_away"]}
        logged = {mark for *_, mark in deliveries(record)}
        for mark in refused.keys() | {answer["fingerprint"] for answer in record["unknown"]}:
            yield f"{mark} is logged, and was refused: {refused[mark]}" if mark in refused and mark in logged else None


@promise
def cpp_answers_are_their_own(record: Record) -> Findings:
    """A C++ publisher that fails over gives each order the seq that holds that very order, and refuses none."""
    logged = {(source, seq): mark for _, source, seq, mark in (deliveries(record) if record["answered"] else ())}
    for order in record["answered"]:
        answer, mark = order["answer"], order["fingerprint"]
        is_right = answer == "unknown" or answer.isdigit() and any(
            logged.get((source, int(answer))) == mark for source in order["sources"])
        yield None if is_right else f"{mark} was answered {answer!r} at {order['t']}, which is not its seq"


@promise
def waiting_jobs_run(record: Record) -> Findings:
    """A job that waits through thousands of later orders and a restart runs once, and is reported as succeeded."""
    for job in record["waited"]:
        is_right = job["runs"] == 1 and [outcome for _, outcome, *_ in job["outcomes"]] == ["succeeded"]
        yield None if is_right else f"the job {job['key']} ran {job['runs']} times, with the results {job['outcomes']}"


@promise
def retried_large_orders_arrive(record: Record) -> Findings:
    """Every node hands over each acknowledged large order, however often it was given up and retried."""
    for reader in record["handed_over"]:
        lacks = reader["lacks"]
        yield f"node {reader['node']} did not hand over {reader['source']}:{lacks[0]}" if lacks else None
