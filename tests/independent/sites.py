"""A cluster that is set up as docs/guide/install.md says, so that the runbook's commands work on it."""

import json
import random
import shutil
import subprocess

# Users and groups need not exist to be granted something. Each is (user id, further groups).
USERS = {"launcher": (60001, []), "operator": (60002, [60010]), "reader": (60003, [])}

HEAD = """cluster = "independent"
shape = "{shape}"
hosts = "cn[0-{last}]"
addresses = "127.{net}.[1-{size}]"
data_dir = "data"
allow_volatile_log = true
socket = "client.sock"
memory_bytes = 67108864
skip_gaps = false  # the check tells each node when to skip, so that it can judge the gap

[log]
segment_bytes = 4194304
retain_bytes = {retain_bytes}

[[grant]]
users = ["60001"]
publish = ["launch"]

[[grant]]
groups = ["60010"]
operate = true
"""

CONTROLLER = """
[[controller]]
host = "cn{node}"
topics = ["launch", "routes", "policy", "jobs"{state}]
max_bytes_per_s = {bytes_per_s}
max_entries_per_s = {entries_per_s}
"""


def toruscast(*arguments):
    subprocess.run(["toruscast", *arguments], check=True, capture_output=True)


def create(folder, shape, size, controllers, retain_bytes, rate):
    """Each controller's rate limit would let it carry the whole load, at 10 KB a message."""
    text = HEAD.format(shape=shape, size=size, last=size - 1, retain_bytes=retain_bytes,
                       net=f"{random.randrange(2, 64)}.{random.randrange(250)}")
    for node in controllers:
        keeps_state = node != controllers[0]
        text += CONTROLLER.format(node=node, state=', "state"' * keeps_state,
                                  bytes_per_s=int(max(rate, 200) * 10_000), entries_per_s=int(max(rate, 200)))
        text += 'state_topics = ["state"]\n' * keeps_state
    install(folder, size, text)


def create_with(folder, shape, size, tables, retain_bytes, more):
    """The controllers have the default rates. `tables` has each one's lists of topics, beyond those of the load.

    `more` is added to the inventory.
    """
    text = HEAD.format(shape=shape, size=size, last=size - 1, retain_bytes=retain_bytes, net="1.1")
    for node, table in tables.items():
        topics = ["launch", "routes", "policy", "jobs", *table.get("topics", []), *table.get("state_topics", [])]
        text += f'\n[[controller]]\nhost = "cn{node}"\n'
        text += "".join(f"{key} = {json.dumps(value)}\n" for key, value in (table | {"topics": topics}).items())
    install(folder, size, text + more)


def install(folder, size, text):
    (folder / "site").mkdir(parents=True)
    (folder / "site/inventory.toml").write_text(text)
    toruscast("init", folder / "site/inventory.toml")
    for number in range(size):
        toruscast("first-boot", "--config", push(folder, number) / "config.toml")


def push(folder, number):
    """Gives a host its files, and returns its folder."""
    home = folder / "nodes" / str(number)
    shutil.copytree(folder / f"site/hosts/cn{number}", home, dirs_exist_ok=True)
    home.chmod(0o755)
    return home
