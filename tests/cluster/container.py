"""A copy of this machine that its own systemd has booted, for one test. It takes root.

The copy is an overlay in memory, with its own processes, mounts, /dev and cgroup. It starts none of the machine's
services, and cannot write to /sys or /proc/sys. It shares the test's network, which must be its own namespace.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import PATIENCE_S, wait_until

SYSTEMD = Path("/lib/systemd/systemd")
# $1 is an empty folder, which is mounted in the test's own namespace and outlasts a boot. $2 is systemd.
BOOT = r"""
set -e
cd "$1"
mkdir -p upper work root
mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
cd root
if [ ! -e etc/toruscast-test ]; then
  rm -rf etc/systemd/system/* etc/systemd/*.conf.d etc/fstab lib/systemd/system/*.wants \
    lib/systemd/system-generators/* etc/systemd/system-generators usr/local/lib/systemd \
    etc/toruscast var/lib/toruscast var/log/journal
  mkdir lib/systemd/system/sysinit.target.wants
  ln -s ../systemd-journald.service lib/systemd/system/sysinit.target.wants/
  printf '[Journal]\nReadKMsg=no\nAudit=no\n' > etc/systemd/journald.conf
  printf '[Manager]\n' > etc/systemd/system.conf
  ln -s /dev/null etc/systemd/system/systemd-journald-audit.socket
  touch etc/toruscast-test
fi
mount -t proc proc proc
mount -o bind,ro proc/sys proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs run
mount -t tmpfs -o mode=755 tmpfs dev
for device in null zero full random urandom tty; do cp -a /dev/$device dev/; done
mkdir dev/pts dev/shm
mount -t devpts -o newinstance,ptmxmode=666 devpts dev/pts
ln -s pts/ptmx dev/ptmx
pivot_root . mnt
umount -l /mnt
exec setpriv --bounding-set=-sys_time,-sys_module,-sys_rawio,-sys_boot,-syslog,-audit_control,-audit_read \
  env -i container=toruscast-test "$2"
"""


class Unavailable(Exception):
    """This machine cannot boot one."""


def own_cgroup():
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    roots = [Path(mount[1]) for mount in mounts if mount[2] == "cgroup2"]
    paths = [line[4:] for line in Path("/proc/self/cgroup").read_text().splitlines() if line.startswith("0::")]
    if not roots or not paths:
        raise Unavailable("there is no cgroup2")
    return roots[0] / paths[0]


class Container(contextlib.AbstractContextManager):
    def __init__(self, folder):
        if not SYSTEMD.exists():
            raise Unavailable("systemd is not installed")
        self.folder, self.cgroup, self.parent = folder, own_cgroup() / f"toruscast-test-{os.getpid()}", None
        try:
            self.cgroup.mkdir()
        except OSError as error:
            raise Unavailable(error) from None

    def boot(self):
        """Returns once systemd answers, which is before it has started all units."""
        (self.cgroup / str(time.monotonic_ns())).mkdir()
        cgroup = max(path for path in self.cgroup.iterdir() if path.is_dir())
        self.parent = subprocess.Popen(
            ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', cgroup, "setpriv", "--pdeathsig=KILL",
             "unshare", "--mount", "--pid", "--ipc", "--uts", "--cgroup", "--kill-child",
             "sh", "-c", BOOT, "-", self.folder, SYSTEMD], stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        wait_until(lambda: self.parent.poll() is not None or self._is_booted(), "systemd answers")
        if self.parent.poll() is not None:
            raise Unavailable(self.parent.communicate()[1])

    def _is_booted(self):
        """No command may be run before systemd is, since the root is the machine's own until then."""
        try:
            self.pid = int(Path(f"/proc/{self.parent.pid}/task/{self.parent.pid}/children").read_text())
            is_systemd = Path(f"/proc/{self.pid}/comm").read_text() == "systemd\n"
        except (ValueError, OSError):
            return False
        return is_systemd and self.try_run("systemctl show-environment").returncode == 0

    def shut_down(self):
        os.kill(self.pid, signal.SIGRTMIN + 4)  # poweroff.target
        self.parent.communicate(timeout=PATIENCE_S)

    def try_run(self, script, input=""):
        if self.parent.poll() is not None:  # Its pid may now be another process's.
            return subprocess.CompletedProcess(script, 1, "", "the container has ended")
        command = ["nsenter", f"--target={self.pid}", "--mount", "--pid", "--ipc", "--uts", "--cgroup",
                   "env", "-i", "PATH=/usr/sbin:/usr/bin:/sbin:/bin", "sh", "-ec", script]
        return subprocess.run(command, input=input, capture_output=True, text=True, timeout=PATIENCE_S)

    def run(self, script, input=""):
        done = self.try_run(script, input)
        if done.returncode != 0:
            raise AssertionError(f"{script} failed with {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout.strip()

    def path(self, path):
        """Where the test finds this file of the container."""
        return Path(f"/proc/{self.pid}/root{path}")

    def _remove_cgroups(self):
        try:
            for folder, _, _ in os.walk(self.cgroup, topdown=False):
                os.rmdir(folder)
        except OSError:
            return False
        return True

    def __exit__(self, *_):
        if self.parent and self.parent.poll() is None:
            self.parent.kill()
            self.parent.communicate()
        wait_until(self._remove_cgroups, "its processes have ended")
