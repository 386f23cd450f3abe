"""The promises about busy, damaged and lagging nodes. See promises.py."""

from evidence import MOST_OF_LOG_READ, STALE_S, by_node, during, promise

ADMITTED_BYTES = 4 << 20  # that a small order does not pass
SCANNED_BYTES = 64 << 20  # at a start. A count far below this has missed some way of reading.
TABLE_BYTES = 65536
VERDICTS = {"hung disk": (2, "disk"), "small disk": (1, "disk"), "missing state": (1, "state")}


@promise
def publishers_are_blocked(record):
    """Publishers that outrun a controller are blocked, none is dropped, and all their messages are acknowledged."""
    for backlog in record["backlog"]:
        right = backlog["blocked"] == backlog["publishers"] and not backlog["dropped"]
        yield None if right else f"of {backlog['publishers']}, {backlog['blocked']} were blocked and {backlog['dropped']} dropped"


@promise
def small_orders_pass(record):
    """A small order waits behind no more tables than the controller had admitted, and one that it was reading."""
    for backlog in record["backlog"]:
        ahead = backlog["table_bytes_before_order"]
        yield None if ahead <= ADMITTED_BYTES + TABLE_BYTES else f"{ahead // TABLE_BYTES} tables went before the order"


@promise
def subscribers_keep_up(record):
    """On a busy node with greedy readers, a subscriber usually has a commit as soon as `status` shows it."""
    for followed in record["followed"]:
        # A single sample can be late because the subscriber itself was kept from its core.
        right = followed["turns"] and followed["turns"].count(0) >= len(followed["turns"]) * 3 / 4
        yield None if right else f"the subscriber of node {followed['node']} drew level after {followed['turns']}"


@promise
def crowds_lock_nobody_out(record):
    """With more clients than a node keeps, `check` and `publish` get in, and those who make room are told so."""
    for crowd in record["crowded"]:
        right = crowd["code"] in (0, 1) and crowd["published"] and crowd["goodbyes"]
        yield None if right else (f"check said \"{crowd['said']}\"; published: {crowd['published']}; "
                                  f"{crowd['goodbyes']} clients got a Goodbye")


def repairs(record, found_by):
    for repair in (repair for repair in record["repaired"] if repair["found_by"] == found_by):
        node, (before, after) = repair["node"], repair["connects"]
        mended = repair["found"] >= repair["flips"] and not repair["has_holes"] and not repair["lost"]
        yield None if mended else f"node {node} found {repair['found']} of {repair['flips']}, or did not get them back"
        yield None if before == after else f"the links of node {node} had connected {before} times, and then {after}"
        for read in by_node(record["read"])[node]:
            if repair["since"] < read["t"] < repair["t"]:
                yield None if len(read["sessions"]) == 1 else f"node {node} hung up on its subscriber"


@promise
def damage_is_repaired_in_place(record):
    """A node whose reader meets rot fetches those entries again, and keeps its links and that reader."""
    yield from repairs(record, "read")


@promise
def scrub_finds_rot(record):
    """Rot that nobody reads is found and repaired too."""
    yield from repairs(record, "scrub")


@promise
def starts_read_the_end(record):
    """After a kill, a start reads only the end of the log, and goes on in its last segment."""
    for starts in record["started"]:
        right = SCANNED_BYTES // 2 < min(starts["reads"]) <= MOST_OF_LOG_READ * starts["log_bytes"]
        yield None if right else f"node {starts['node']} read {starts['reads']} of {starts['log_bytes']} bytes"
        # A kill can tear a write, and that start does begin a segment.
        few = starts["stubs"] < len(starts["reads"]) - 1
        yield None if few else f"{len(starts['reads'])} starts of node {starts['node']} left {starts['stubs']} small segments"


@promise
def starts_on_a_full_disk(record):
    """A node starts on a full disk, becomes ready, and delivers."""
    for full in record["full"]:
        yield None if full["serves"] else f"node {full['node']} did not come back"


@promise
def check_sees_trouble(record):
    """`check` is critical for a hung disk, warns of a small disk and of missing state, and names each."""
    for check in record["checked"]:
        code, word = VERDICTS[check["trouble"]]
        right = check["code"] == code and word in check["said"]
        yield None if right else f"with a {check['trouble']}, check exited {check['code']}: {check['said']}"


@promise
def no_stale_answer(record):
    """Behind slow cables, a hung disk or a pause, a node that is seconds behind is not `ready` and answers no `get`."""
    for lag in record["lagged"]:
        node, source = lag["node"], lag["source"]
        answers = [(status["since"], status["heads"][str(source)], status["state"] == "ready")
                   for status in by_node(during(record["status"], lag))[node]]
        answers += [(get["since"], get["after"], get["answered"])
                    for get in by_node(during(record["get"], lag))[node] if get["source"] == source]
        for since, head, vouched in answers:
            owed = max((ack["seq"] for ack in record["ack"] if ack["source"] == source and ack["t"] < since - STALE_S),
                       default=0)
            if head < owed:
                yield f"node {node} answered at {source}:{head} at {since}, with a {lag['cause']}; {owed} was old" if vouched else None


@promise
def flooders_are_held_back(record):
    """A liar that floods dear frames overdraws its work account. That it stalls nobody is counted with two faults."""
    for flood in record["frame_flood"]:
        yield None if flood["overdrafts"] > 0 else f"node {flood['node']} flooded {flood['form']} unchecked"


@promise
def forgot_ends(record):
    """A neighbour that lost its disk beside a compromised controller stops saying `forgot` once the stream goes on."""
    for end in record["remembered"]:
        yield f"node {end['node']} still says that it forgot at {end['t']}" if end["forgot"] else None
