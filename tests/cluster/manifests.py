"""Changes the manifest of a test's cluster with the operator's own commands.

Each takes an `edit`: a function that changes the inventory, which it gets as a dict. `setting` and
`controller_setting` make the usual ones. A lab cluster's hosts are called by their ids, as in `host = "4"`.
"""

import json
import shutil
import tempfile
import tomllib
from pathlib import Path

from harness import succeed, wait_until


def to_toml(table):
    def toml(value):
        if isinstance(value, dict):
            return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
        if isinstance(value, list):
            return "[" + ", ".join(map(toml, value)) + "]"
        return json.dumps(value)

    return "".join(f"{key} = {toml(value)}\n" for key, value in table.items())


def setting(**values):
    """Sets keys at the top of the inventory. None, or an empty list, removes one."""
    def edit(table):
        table.update(values)
        for key in [key for key, value in values.items() if value in (None, [])]:
            del table[key]
    return edit


def controller_setting(host, /, **values):
    """The same for the controller on that host, which is added if there is none.

    It also asks for the keys to be dropped of each topic that this stops the controller from keeping.
    """
    def kept(controller):
        return {*controller.get("state_topics", []), *controller.get("standby_topics", [])}

    def edit(inventory):
        if not any(each["host"] == str(host) for each in inventory["controller"]):
            inventory["controller"].append({"host": str(host)})
        controller = next(each for each in inventory["controller"] if each["host"] == str(host))
        before = kept(controller)
        setting(**values)(controller)
        if kept(controller) != before:
            setting(drop_state_topics=sorted(before - kept(controller)))(controller)
    return edit


def without_controller(host):
    def edit(inventory):
        inventory["controller"] = [each for each in inventory["controller"] if each["host"] != str(host)]
    return edit


def name_hosts(test, names):
    """Gives the nodes of a stopped lab cluster these host names, in another first manifest."""
    def edit(inventory):
        inventory["hosts"] = ",".join(names)
        for controller in inventory["controller"]:
            controller["host"] = names[int(controller["host"])]

    for number, name in enumerate(names):
        (test.dir / f"site/keys/{number}.toml").rename(test.dir / f"site/keys/{name}.toml")
    refound(test, edit)


def edit_inventory(site, *edits):
    file = site / "inventory.toml"
    inventory = tomllib.loads(file.read_text())
    for edit in edits:
        edit(inventory)
    file.write_text(to_toml(inventory))
    return file


def give_manifest(node, text):
    """The nodes' files are links to one copy, so it must not be written in place."""
    (node.folder / "manifest").unlink(missing_ok=True)
    (node.folder / "manifest").write_text(text)


def sign(test, *edits, options=()):
    """Returns the file with the signed change."""
    change = Path(tempfile.mkdtemp(dir=test.dir)) / "change"
    succeed("toruscast", "config", "sign", edit_inventory(test.dir / "site", *edits), "--out", change, *options)
    return change


def push(controller, change):
    succeed("toruscast", "config", "push", change, "--socket", controller.socket)


def manifest_version(node):
    return node.status()["manifest"]["version"]


def change_manifest(test, *edits, controller=None, nodes=None):
    """On a running cluster. Returns once these nodes, by default all, have the new version."""
    controller = controller or test.nodes[0]
    push(controller, sign(test, *edits))
    version = manifest_version(controller)
    for node in test.nodes if nodes is None else nodes:
        wait_until(lambda: manifest_version(node) >= version, f"{node.folder} has version {version}")


def refound(test, *edits, nodes=None):
    """Gives stopped nodes another first manifest, with the same keys. It is for a cluster that starts again on
    empty disks. With `nodes`, only those get it and the site's folder stays as it is, which makes them liars."""
    site = test.dir / "site"
    with tempfile.TemporaryDirectory() as folder:
        copy = shutil.copytree(site, Path(folder, "site"), ignore=shutil.ignore_patterns("hosts", "manifests"))
        succeed("toruscast", "init", edit_inventory(copy, *edits))
        for node in nodes or test.nodes:
            give_manifest(node, (copy / "manifests/installed").read_text())
        if nodes is None:
            shutil.rmtree(site / "manifests")
            shutil.copytree(copy, site, dirs_exist_ok=True, ignore=shutil.ignore_patterns("config.toml", "manifest"))
