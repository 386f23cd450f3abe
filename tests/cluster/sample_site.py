"""The site that a saved sample holds. make_sample.py gives it its past, and test_samples.py opens it."""

import random
import subprocess

from harness import BIN, PATIENCE_S, Node, message_line

ADDRESSES = "127.63.1."
INVENTORY = f"""cluster = "sample"
shape = "3x3"
hosts = "cn[0-8]"
addresses = "{ADDRESSES}[1-9]"
data_dir = "data"
socket = "client.sock"
pid_file = "pid"
allow_volatile_log = true
log = {{ segment_bytes = 131072, retain_bytes = 1048576 }}
controller = [{{ host = "cn0", topics = ["routes"], state_topics = ["routes"] }},
              {{ host = "cn4", topics = ["launch"], standby_topics = ["routes"] }}]
"""
FIRST_OWNER, STANDBY, APPLIER = 0, 4, 8
NOISE = random.Random(1).randbytes(20_000)  # All payloads share it, so that a sample packs well.
# A cursor is known by its path, so `apply` sees the site's folder at one place wherever that is unpacked.
AT_ONE_PLACE = ["unshare", "--map-root-user", "--mount", "sh", "-ec", 'mount -n --bind "$0" /mnt; exec "$@"']
PRINT_RUN = ["sh", "-c", 'echo "$TORUSCAST_KIND $TORUSCAST_KEY $(sha256sum)"']


def payload(message):
    """The record keeps a message's id and kind in place of its bytes."""
    name = message["id"].encode()
    kinds = {"empty": b"", "text": (name + b" via 10.0.0.1\n") * 200, "noise": name + NOISE, "large": name + NOISE * 15}
    return kinds[message["kind"]]


def line_of(message):
    return message_line(payload(message), message["topic"], message["key"], id=message["id"])


class Site:
    def __init__(self, folder):
        self.folder = folder
        self.inventory = folder / "inventory.toml"
        self.nodes = [Node(folder / f"hosts/cn{number}") for number in range(9)]

    def publish(self, source, message):
        """Returns the answer. With a message that has been sent before, this is a retry."""
        if message["kind"] != "large":
            return self.nodes[source].publish_lines([line_of(message)])[0]
        return self.nodes[source].publish(
            payload(message), "--id", message["id"], topic=message["topic"], key=message["key"]
        )

    def approved(self, key, message):
        """The command that publishes a value of the topic `policy`, with the approval that the sample has for it."""
        file = self.folder / message["id"]
        return "publish", "--topic", "policy", "--key", key, f"{file}.value", "--approval", f"{file}.approval"

    def apply(self, topic, count, *options):
        """Goes on with that topic's cursor, and returns each run's kind, key and hash."""
        command = [*AT_ONE_PLACE, self.folder, BIN / "toruscast", "apply", "--socket", self.nodes[APPLIER].socket,
                   "--topic", topic, "--cursor", f"/mnt/{topic}.cursor", "--count", str(count), *options]
        done = subprocess.run([*command, "--", *PRINT_RUN], capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode == 0, done
        return [tuple(line.split()[:3]) for line in done.stdout.splitlines()]
