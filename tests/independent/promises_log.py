"""The promises about asynchronous commits, the paged index, and the sum of the bounds on memory. See promises.py."""

import collections

from evidence import promise, reaches

NEWEST_SLOTS = 1024


@promise
def commits_are_asynchronous(record):
    """With spares on a real disk, every node's writes complete in the kernel's ring, and the hangs hit such writes."""
    for ring in record["ring"]:
        yield None if len(ring["tails"]) > 2 else f"the ring of node {ring['node']} stood still at {ring['t']}"
    for hang in record["overwrite_hung"]:
        yield None if hang["wanted"] in hang["threads"] else f"the writes of node {hang['node']} hung on {hang['threads']}"


@promise
def index_is_paged(record):
    """The log has an index page for all but the newest 1,024 entries of a source."""
    for pages in (pages for pages in record["pages"] if pages["entries"] > NEWEST_SLOTS):
        paged = {index for first, count in pages["runs"] for index in range(first, first + count)}
        unpaged = len(set(range(1, pages["entries"] + 1)) - paged)
        yield None if unpaged <= NEWEST_SLOTS else f"node {pages['node']} has no page for {unpaged} entries of {pages['source']}"


@promise
def far_readers_get_all(record):
    """Ten readers, all over the log, each get every message, also through a kill and damaged pages."""
    sessions = collections.defaultdict(list)
    for event in record["deliver"] if record["read"] else []:
        sessions[event["node"], event["since"]].append((str(event["source"]), event["seq"]))
    for read in record["read"]:
        got = {message for since in read["sessions"] for message in sessions[read["node"], since]}
        for source, head in read["heads"].items():
            lacks = [seq for seq in range(read["after"][source] + 1, head + 1) if (source, seq) not in got]
            yield f"a reader of node {read['node']} lacks {len(lacks)}, from {source}:{lacks[0]}" if lacks else None


@promise
def damaged_pages_cost_no_entry(record):
    """A node that starts with every index page damaged, and can fetch nothing, has all that it had."""
    for start in record["unpaged"]:
        whole = reaches(start, start["had"]) and not start["has_holes"]
        yield None if whole else f"node {start['node']} had {start['had']}, and started with holes or at {start['heads']}"


@promise
def resident_within_bounds(record):
    """A daemon's resident memory never passes its own memory_bound_bytes."""
    for status in (status for status in record["status"] if status.get("bound_bytes")):
        within = status["peak_bytes"] <= status["bound_bytes"]
        yield None if within else f"node {status['node']} held {status['peak_bytes']} bytes, not {status['bound_bytes']}"


@promise
def bounds_fit_or_are_told(record):
    """With the defaults the sum fits memory_bytes, on a controller or beside one. A node says so exactly if it does not."""
    for bound in record["bound"]:
        over = bound["bound_bytes"] > bound["memory_bytes"]
        right = over == bound["told"] and not (over and bound["defaults"] and bound["controllers_near"] <= 1)
        yield None if right else f"node {bound['node']} has a sum of {bound['bound_bytes']}; it said so: {bound['told']}"
