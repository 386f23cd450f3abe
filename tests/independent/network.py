"""Cables that the kernel cuts. It needs a network namespace of its own.

Unlike the proxies of cables.py, a cut here takes every packet: data, acknowledgements, new connections and datagrams.
"""

import re
import subprocess

FIRST_PORT = 7400


def batch(program, lines):
    subprocess.run([program, "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def prepare():
    batch("ip", ["link set lo up", "link add sink type veth peer name drain", "link set sink up", "link set drain up"])
    batch("tc", ["qdisc add dev lo ingress"])


def cable(dialler, listener):
    return f"127.2.{dialler}.{listener + 1}"


def address(dialler, listener):
    return f"{cable(dialler, listener)}:{FIRST_PORT + listener}"


def plug_in(number, config_file):
    """Gives each cable of a host an address, since no packet shows which daemon has dialled. See sites.py."""
    text = re.sub(r'listen = ".*"', f'listen = "0.0.0.0:{FIRST_PORT + number}"', config_file.read_text())
    config_file.write_text(re.sub(r"127\.1\.1\.(\d+):7400", lambda found: address(number, int(found[1]) - 1), text))


def cut(directions):
    """Loses what each (sender, receiver) sends. The packets are diverted on arrival, so the sender sees no error."""
    batch("tc", [f"filter add dev lo ingress protocol ip prio 1 u32 match ip {end} "
                 "action mirred egress redirect dev sink"
                 for one, other in directions for end in (f"dst {cable(one, other)}", f"src {cable(other, one)}")])


def mend():
    batch("tc", ["filter del dev lo ingress"])
