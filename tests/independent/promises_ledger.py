"""The promises about transactions and take-overs, judged on what the clients of ledger.py saw. See promises.py."""

import collections

from evidence import during, promise, strands_an_entry
from promises_quorum import Highest


def by_name(record):
    """Each transaction, with the length of its chain of parents as its `seq`."""
    transactions = {None: {"seq": 0, "state": {}, "outcome": "acknowledged"}}
    for txn in sorted(record["txn"], key=lambda txn: txn["since"]):
        transactions[txn["name"]] = txn | {"seq": transactions.get(txn["parent"], {"seq": 0})["seq"] + 1}
    return transactions


def stale_snapshots(record, snapshots):
    transactions = by_name(record)
    owed = Highest([transactions[txn["name"]] for txn in record["txn"] if txn["outcome"] == "acknowledged"])
    for snapshot in snapshots:
        has, due = transactions.get(snapshot["state"].get("head"), {"seq": 0})["seq"], owed.before(snapshot["since"])
        yield None if has >= due else f"node {snapshot['node']} gave step {has} at {snapshot['t']}, and not {due}"


@promise
def transactions_are_whole(record):
    """A reading of many keys shows all the puts and deletions of its last transaction, and of every one before."""
    transactions = by_name(record)
    for snapshot in record["snapshot"]:
        state = transactions.get(snapshot["state"].get("head"), {}).get("state")
        yield None if snapshot["state"] == state else (
            f"node {snapshot['node']} gave {snapshot['state']} at {snapshot['t']}, and not {state}")


@promise
def conditions_hold(record):
    """Of the transactions that test one value, on any controller, at most one takes effect, and no refused one."""
    seen = {snapshot["state"].get("head") for snapshot in record["snapshot"]}
    winners = collections.defaultdict(list)
    for txn in record["txn"]:
        if txn["outcome"] == "refused":
            yield f"{txn['name']} was refused, and took effect" if txn["name"] in seen else None
        elif txn["outcome"] == "acknowledged" or txn["name"] in seen:
            rivals = winners[txn["parent"]]
            yield f"{txn['name']} and {rivals[0]} both followed {txn['parent']}" if rivals else None
            rivals.append(txn["name"])


@promise
def readings_are_current(record):
    """A reading of many keys has every transaction that was acknowledged before the question."""
    yield from stale_snapshots(record, record["snapshot"])


@promise
def take_overs_lose_nothing(record):
    """A take-over succeeds whatever has become of the owner. The keys are all there, and the new owner changes them."""
    for taken in record["taken_over"]:
        if not (taken["code"] and strands_an_entry(record, taken)):
            after = {"since": taken["done"], "t": taken["t"]}
            writers = {txn["source"] for txn in during(record["txn"], after) if txn["outcome"] == "acknowledged"}
            yield None if taken["code"] == 0 and writers == {taken["source"]} else (
                f"the take-over by {taken['source']} exited {taken['code']} at {taken['done']}, "
                f"and then {writers} wrote")
        yield from stale_snapshots(record, during(record["snapshot"], taken))


@promise
def take_overs_pass_a_stranded_entry(record):
    """A take-over succeeds also if the owner's last entry has reached only some of the nodes outside its plane."""
    for taken in (taken for taken in record["taken_over"] if strands_an_entry(record, taken)):
        yield f"the take-over by {taken['source']} exited {taken['code']} at {taken['done']}" if taken["code"] else None
