"""Replaces a controller's two keys as the runbook says, by editing configs and rolling the nodes."""

import pathlib
import re
import shutil
import signal
import subprocess
import tempfile

from node import heads_of

INVENTORY = ('cluster = "keys"\nshape = "2"\nhosts = "n[0-1]"\nsigning_algorithm = "rsa"\n'
             '[[controller]]\nhost = "n0"\ntopics = ["none"]\n')


def roll(cluster, numbers):
    for number in numbers:
        cluster.nodes[number].end(signal.SIGTERM)
        cluster.nodes[number].start()
        cluster.wait_for([number], {}, ready=True)


def public_keys(folder):
    """The node key and the signing key of the host that `init` made."""
    text = (folder / "keys/n0.toml").read_text()
    return [re.search(f'"{algorithm}:[^"]*"', text)[0] for algorithm in ("ed25519", "rsa")]


def make_keys(scratch):
    """Has `init` make a host, and returns its public keys. The secret ones are in hosts/n0."""
    (scratch / "inventory.toml").write_text(INVENTORY)
    subprocess.run(["toruscast", "init", scratch / "inventory.toml"], check=True, capture_output=True)
    return public_keys(scratch)


def new_signing_key():
    """The text of its file, and its public key in quotes."""
    with tempfile.TemporaryDirectory() as scratch:
        _, public = make_keys(pathlib.Path(scratch))
        return pathlib.Path(scratch, "hosts/n0/signing.key").read_text(), public


def listed_keys(cluster, controller):
    """The controller's node key in quotes, and its newest signing key as a field, as the configs have them."""
    neighbour = cluster.nodes[cluster.neighbours(controller.id)[0]]
    node_key = re.search(rf'# node {controller.id}\n.*\n.*\npublic_keys = \[(.*)\]', neighbour.config_file.read_text())[1]
    listed = next(c["keys"] for c in controller.config["controller"] if c["node"] == controller.id)
    return node_key, f'public_key = "{listed[-1]["public_key"]}"'


def fence(cluster, controller, entry, move):
    """Does what `toruscast key fence` does, for a lab's cluster, which has no inventory. The controller must be down."""
    old_node, old = listed_keys(cluster, controller)
    listed = re.search(re.escape(old) + "[^}]*}", controller.config_file.read_text())[0]
    if move:
        for node in cluster.nodes.values():
            node.edit_config(listed, f'{old}, starts_after = "{entry}" }}')
        return
    with tempfile.TemporaryDirectory() as scratch:
        new_node, new = make_keys(pathlib.Path(scratch))
        for name in ("node.key", "signing.key"):
            shutil.copy(pathlib.Path(scratch, "hosts/n0", name), controller.folder / name)
    for node in cluster.nodes.values():
        node.edit_config(listed, f'{listed}, {{ public_key = {new}, starts_after = "{entry}" }}')
        if old_node in node.config_file.read_text():
            node.edit_config(old_node, new_node)


def replace(cluster, controller):
    """Leaves the revoked signing key in the controller's folder, as revoked.key."""
    neighbours = [cluster.nodes[n] for n in cluster.neighbours(controller.id)]
    old_node, old = listed_keys(cluster, controller)
    with tempfile.TemporaryDirectory() as scratch:
        scratch = pathlib.Path(scratch)
        new_node, new = make_keys(scratch)
        for node in neighbours:
            node.edit_config(old_node, f"{old_node}, {new_node}")
        for node in cluster.nodes.values():
            node.edit_config(old, f"{old} }}, {{ public_key = {new}")
        roll(cluster, cluster.nodes)
        shutil.copy(controller.folder / "signing.key", controller.folder / "revoked.key")
        for name in ("node.key", "signing.key"):
            shutil.copy(scratch / "hosts/n0" / name, controller.folder / name)
    roll(cluster, [controller.id])
    last_seq = heads_of(controller.status())[str(controller.id)]
    for node in neighbours:
        node.edit_config(f"{old_node}, ", "")
    for node in cluster.nodes.values():
        node.edit_config(old, f"{old}, last_seq = {last_seq}")
    roll(cluster, cluster.nodes)
