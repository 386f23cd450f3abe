"""A torus with a slurmd on each node, on one machine. Everything is in namespaces of its own, and each
node has its own /run, so the hooks run just as they would on a real host."""

import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

EXAMPLE = Path(__file__).resolve().parents[1]
HOSTS = [f"cn{number:02}" for number in range(27)]
CONTROLLER, LIAR, PAUSED = "cn00", "cn01", "cn03"  # both faults are neighbours of the controller
HOOKS = (EXAMPLE / "toruscast.conf").read_text()
UNIT = (EXAMPLE / "toruscast-slurm.service").read_text().replace("\\\n", "")

INVENTORY = """\
cluster = "trial"
shape = "3x3x3"
hosts = "cn[00-26]"
addresses = "127.0.1.[1-27]"
data_dir = "data"
allow_volatile_log = true

[[controller]]
host = "cn00"
topics = ["launch"]
"""

# Nothing outside the trial can reach its network, so it goes without munge.
SLURM_CONF = """\
ClusterName=trial
SlurmctldHost={machine}(127.0.0.1)
SlurmUser=root
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/pgid
MailProg=/bin/true
SlurmdParameters=config_overrides
StateSaveLocation={folder}/slurmctld
SlurmctldLogFile={folder}/slurmctld.log
SlurmdSpoolDir={folder}/%n.spool
SlurmdLogFile={folder}/%n.log
NodeName=cn[00-26] NodeHostname={machine} NodeAddr=127.0.0.1 Port=[17000-17026] CPUs=1
PartitionName=all Nodes=ALL Default=YES
Include /etc/slurm/toruscast/toruscast.conf
"""


def output(*command: str | Path) -> str:
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{shlex.join(map(str, command))} failed: {done.stderr or done.stdout}")
    return done.stdout.strip()


def wait_until(holds: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain until {what}")
        time.sleep(0.1)


def isolate() -> None:
    """Runs this program again in new namespaces. Every daemon ends with it."""
    if os.environ.get("TORUSCAST_TRIAL") != "isolated":
        os.environ["TORUSCAST_TRIAL"] = "isolated"
        # The shell is their first process, and reaps orphans. A job would not end while one of its own lingered.
        os.execvp("unshare", ["unshare", "--net", "--pid", "--kill-child", "--mount-proc",
                              "sh", "-c", '"$@"; exit $?', "sh", *sys.orig_argv])


class Cluster:
    def __init__(self, folder: Path, programs: Path) -> None:
        if os.environ.get("TORUSCAST_TRIAL") != "isolated":
            raise RuntimeError("call isolate() first")
        self.folder = folder
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}
        self.appliers: dict[str, subprocess.Popen[bytes]] = {}
        self.slurmds: dict[str, subprocess.Popen[bytes]] = {}
        os.environ.update(PATH="/usr/local/bin:/usr/bin:/usr/sbin:/bin:/sbin", SLURM_CONF="/etc/slurm/slurm.conf")
        os.environ.pop("TORUSCAST_SOCKET", None)
        output("mount", "--bind", programs, "/usr/local/bin")
        output("ip", "link", "set", "lo", "up")
        # Slurm resolves no IPv4 address on a host that has none besides 127.0.0.1.
        output("ip", "address", "add", "127.0.0.2/8", "dev", "lo")
        self._start_torus()
        self._start_slurm()

    def on(self, host: str, *command: str | Path) -> list[str | Path]:
        """The command, as run on that host."""
        run = self.folder / f"{host}.run"
        (run / "toruscast").mkdir(parents=True, exist_ok=True)
        (run / "toruscast-slurm").mkdir(exist_ok=True)
        return ["unshare", "--mount", "sh", "-ec", 'mount -n --bind "$0" /run; exec "$@"', run, *command]

    def start_daemon(self, host: str) -> None:
        program: list[str | Path] = ["toruscastd"]
        if host == LIAR:
            stolen = {"0": str(self.folder / "hosts" / CONTROLLER / "signing.key")}
            (self.folder / "lie.json").write_text(json.dumps({"acts": [{"kind": "lie", "stolen_keys": stolen}]}))
            program = ["toruscast-lab", "rogue", "--plan", self.folder / "lie.json"]
        self.daemons[host] = self._spawn(host, *program, "--config", self._config(host))

    def start_apply(self, host: str) -> None:
        self.appliers[host] = self._spawn(host, *re.findall(r"(?m)^ExecStart=/usr/bin/(.*)", UNIT)[0].split())

    def start_units(self, host: str, *slurmd_options: str) -> None:
        """The example's unit and then slurmd, in the order that systemd would keep."""
        output(*self.on(host, *re.findall(r"(?m)^ExecStartPre=-(.*)", UNIT)[0].split()))
        self.start_apply(host)
        self.slurmds[host] = self._spawn(host, "slurmd", "-D", "-N", host, *slurmd_options)

    def pause_relay(self) -> None:
        self.daemons[PAUSED].send_signal(signal.SIGSTOP)

    def verdict(self, host: str) -> str:
        return subprocess.run(self.on(host, "toruscast", "check"), capture_output=True, text=True).stdout.strip()

    def out_of_service(self) -> dict[str, str]:
        """The reason of each host that is drained or failed."""
        lines = output("sinfo", "--noheader", "--Node", "--states=drain,fail", "--format=%N %E").splitlines()
        return {host: reason for host, _, reason in (line.partition(" ") for line in lines)}

    def use_hooks(self, settings: str) -> None:
        Path("/etc/slurm/toruscast/toruscast.conf").write_text(settings)
        output("scontrol", "reconfigure")

    def _config(self, host: str) -> Path:
        return self.folder / "hosts" / host / "config.toml"

    def _spawn(self, host: str, *command: str | Path) -> subprocess.Popen[bytes]:
        with open(self.folder / f"{host}.out", "ab") as log:
            return subprocess.Popen(self.on(host, *command), stdout=log, stderr=log)

    def _start_torus(self) -> None:
        (self.folder / "inventory.toml").write_text(INVENTORY)
        output("toruscast", "init", self.folder / "inventory.toml")
        for host in HOSTS:
            output("toruscast", "first-boot", "--config", self._config(host))
            self.start_daemon(host)
        for host in HOSTS:
            wait_until(lambda: "CRITICAL" not in self.verdict(host), f"{host} is up")
        status = self.on(CONTROLLER, "toruscast", "status", "--json")
        wait_until(lambda: bool(json.loads(output(*status))["state"] == "ready"), "the controller is ready")

    def _start_slurm(self) -> None:
        shutil.copytree(EXAMPLE, self.folder / "etc/toruscast")
        settings = SLURM_CONF.format(machine=socket.gethostname().split(".")[0], folder=self.folder)
        (self.folder / "etc/slurm.conf").write_text(settings)
        # Nothing here uses cgroups. This plugin is the one that needs neither them nor systemd to load.
        (self.folder / "etc/cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        output("mount", "--bind", self.folder / "etc", "/etc/slurm")

        self.slurmctld = self._spawn(CONTROLLER, "slurmctld", "-D")
        for host in HOSTS:
            self.start_units(host)
        idle = ["sinfo", "--noheader", "--states=idle", "--format=%D"]
        wait_until(lambda: subprocess.run(idle, capture_output=True).stdout == b"27\n", "every slurmd is idle")
