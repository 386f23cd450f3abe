"""Replaces keys and revokes controllers as docs/guide/keys.md and docs/guide/revocation.md say."""

import base64
import hashlib
import shutil
import subprocess
import tomllib

from cluster import wait_until
from record import fingerprint


def toruscast(*arguments):
    return subprocess.run(["toruscast", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def inventory(cluster):
    return cluster.folder / "site/inventory.toml"


def host_of(cluster, node):
    return "cn" * tomllib.loads(inventory(cluster).read_text()).get("hosts", "").startswith("cn") + str(node.id)


def record_of(cluster, node):
    return cluster.folder / f"site/keys/{host_of(cluster, node)}.toml"


def make(cluster, node, *uses):
    """The host makes new secrets, and the site's folder gets their public keys."""
    lines = [toruscast("key", "make", use, node.folder / f"{use}.key") for use in uses]
    record_of(cluster, node).write_text("".join(lines))


def make_successor(cluster, node):
    """Its keys are made where the attacker is not. Returns a function that puts them on the host."""
    folder = cluster.folder / "successor"
    shutil.rmtree(folder, ignore_errors=True)
    lines = [toruscast("key", "make", use, folder / f"{use}.key") for use in ("node", "signing")]
    record_of(cluster, node).write_text("".join(lines))
    return lambda: [shutil.copy(file, node.folder) for file in folder.iterdir()]


def version_at(node):
    return (node.status() or {"manifest": {"version": 0}})["manifest"]["version"]


def note_change(cluster, carrier, file, after, valid=True, **more):
    """A change travels as a message of its carrier's, whose key is the version that it comes `after`."""
    data = base64.b64decode(file.read_text().partition(":")[2])[:-32]
    message = {"topic": "toruscast.manifest", "key": str(after), "bytes": len(data), "retry_id": False, "valid": valid}
    mark = fingerprint(message["topic"], message["key"], hashlib.sha256(data).hexdigest())
    cluster.recorder.note("send", source=carrier.id, fingerprint=mark, message=message | more)


def sign_and_push(cluster, carrier, *options, numbers=None):
    """Returns once these nodes, by default all, have the change. It is a message of the carrier's."""
    file = cluster.folder / "change"
    toruscast("config", "sign", inventory(cluster), "--out", file, *options)
    note_change(cluster, carrier, file, version_at(carrier))
    toruscast("config", "push", file, "--socket", carrier.socket)
    version = version_at(carrier)
    for number in cluster.nodes if numbers is None else numbers:
        if not wait_until(lambda: version_at(cluster.nodes[number]) == version):
            raise RuntimeError(f"node {number} did not adopt version {version}")


def replace(cluster, controller):
    """Leaves the former signing key in the controller's folder, as revoked.key, and only the new one in use."""
    file = controller.folder / "signing.key"
    make(cluster, controller, "node", "signing")
    sign_and_push(cluster, controller)
    *_, former, present = file.read_text().splitlines(keepends=True)
    shutil.copy(file, controller.folder / "revoked.key").write_text(former)
    file.write_text(present)
