"""A data folder that cannot keep a log, or that the daemon may not use, is named as such."""

import os
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from faults import configure, read_config
from harness import BIN, PATIENCE_S, ClusterTest, run, wait_until
from test_site import SiteTest

# Root would open the files whatever their modes say.
AS_ANY_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []


class Volatile(ClusterTest):
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.node = self.nodes[8]
        self.node.stop()
        configure(self.node, allow_volatile_log=False)

    def folder_on_disk(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(dir=BIN.parent)))
        if subprocess.check_output(["stat", "-f", "-c", "%T", folder], text=True).strip() in ("tmpfs", "overlayfs"):
            self.skipTest("the build folder is not on a plain disk")
        return folder

    def assert_refused_after(self, mounts, folder, cause):
        """The mounts are made in a namespace that only this daemon sees."""
        shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
        if subprocess.run([*shell, mounts], cwd=folder, capture_output=True).returncode != 0:
            self.skipTest("this user may not mount that")
        configure(self.node, data_dir=str(folder / "mount/data"))
        done = subprocess.run([*shell, mounts + '; exec "$@"', "sh", BIN / "toruscastd", "--config", self.node.config],
                              cwd=folder, capture_output=True, timeout=PATIENCE_S)
        self.assert_fails(done, f"is on {cause}")

    def test_tmpfs_is_refused_unless_the_config_allows_it_and_then_the_node_says_so(self):
        memory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        (self.dir / "link").symlink_to(memory)
        for data_dir in (memory / "new", self.dir / "link"):
            configure(self.node, data_dir=str(data_dir))
            self.assert_fails(run("toruscast", "first-boot", "--config", self.node.config), "is on tmpfs")
            self.assert_fails(run("toruscastd", "--config", self.node.config), "allow_volatile_log = true")
        self.assertEqual([file for file in memory.rglob("*") if file.is_file()], [])

        configure(self.node, allow_volatile_log=True)
        self.node.start()
        self.assertIs(self.node.status()["log"]["volatile"], True)
        self.assertIn(b"a reboot loses it", self.node.command("status"))
        self.assertIn(b"a reboot loses it", self.node.try_command("check").stderr)

    def test_a_disk_needs_no_permission_and_is_not_called_volatile_with_one(self):
        for allowed in (False, True):
            configure(self.node, data_dir=str(self.folder_on_disk()), allow_volatile_log=allowed)
            self.node.start()
            self.assertIs(self.node.status()["log"]["volatile"], False)
            self.assertNotIn(b"reboot", self.node.command("status") + self.node.try_command("check").stderr)
            self.node.stop()

    def test_ramfs_is_refused(self):
        self.assert_refused_after("mkdir -p mount; mount -t ramfs none mount", self.dir, "ramfs")

    def test_an_overlay_that_writes_to_memory_is_refused(self):
        mounts = ("mkdir -p mount lower ram; mount -t tmpfs none ram; mkdir ram/upper ram/work; mount -t overlay "
                  "-o lowerdir=$PWD/lower,upperdir=$PWD/ram/upper,workdir=$PWD/ram/work none mount")
        self.assert_refused_after(mounts, self.dir, "an overlay that writes to tmpfs")

    def test_a_ram_disk_is_refused(self):
        """Making one would change the machine, so the daemon is shown another name for its disk."""
        folder = self.folder_on_disk()
        device = folder.stat().st_dev
        mounts = ("mount -t tmpfs none /sys/dev/block; ln -s ../../devices/virtual/block/zram0 "
                  f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
        self.assert_refused_after(mounts, folder, "the RAM disk zram0")


class Forbidden(ClusterTest):
    """As after root has copied a data folder."""

    CONTROLLERS = (0,)

    def test_a_segment_that_may_not_be_written_is_not_called_missing(self):
        node = self.nodes[8]
        node.stop(signal.SIGTERM)
        segment = max(node.data.glob("segment-*.open"))
        segment.chmod(0o440)
        done = subprocess.run([*AS_ANY_USER, BIN / "toruscastd", "--config", node.config],
                              capture_output=True, timeout=PATIENCE_S)
        self.assert_fails(done, f"{segment.name}: Permission denied")

    def test_files_of_ids_and_of_state_that_may_not_be_read_are_not_passed_over_in_silence(self):
        node = self.nodes[1]
        node.stop(signal.SIGTERM)
        names = ["publish-ids-0", "state-0-" + "ab" * 32]
        for name in names:
            (node.data / name).touch(mode=0)
        node.start([*AS_ANY_USER, BIN / "toruscastd"])
        log = node.folder / "by-hand.log"
        for name in names:
            wait_until(lambda: f"{name}: Permission denied" in log.read_text(), f"it says why it cannot read {name}")


class ForbiddenSite(SiteTest):
    def test_init_takes_nothing_that_it_may_not_read_for_missing(self):
        site = self.inventory.parent
        (site / "forgotten-sources").mkdir()
        (site / "forgotten-sources/5").write_text("a key")
        for path, mode in [(site, 0o300), (site / "forgotten-sources", 0o600), (site / "manifests", 0o600),
                           (site / "manifests/installed", 0o300), (site / "keys", 0o600),
                           (site / "keys/cn5.toml", 0o300)]:
            path.chmod(mode)
            done = subprocess.run([*AS_ANY_USER, BIN / "toruscast", "init", self.inventory],
                                  capture_output=True, timeout=PATIENCE_S)
            path.chmod(0o700)
            with self.subTest(path):
                self.assert_fails(done, "Permission denied")

    def test_init_does_not_take_a_folder_whose_hosts_it_may_not_list_for_a_new_one(self):
        site = self.inventory.parent
        (site / "manifests/installed").unlink()
        (site / "hosts").chmod(0o300)
        self.addCleanup((site / "hosts").chmod, 0o700)
        done = subprocess.run([*AS_ANY_USER, BIN / "toruscast", "init", self.inventory],
                              capture_output=True, timeout=PATIENCE_S)
        self.assert_fails(done, "Permission denied")


class DirectWritesRefused(ClusterTest):
    CONTROLLERS = (0,)

    def test_an_asynchronous_write_falls_back_as_a_plain_one_does(self):
        try:
            os.close(os.open(self.dir / "probe", os.O_CREAT | os.O_WRONLY | os.O_DIRECT))
        except OSError:
            self.skipTest("this file system has no direct I/O")
        node, control = self.nodes[8], self.dir / "faulty-disk"
        node.stop()
        shutil.rmtree(node.data)
        configure(node, log=read_config(node)["log"] | {"spare_bytes": 8 << 20})

        def set_disk(mode):
            with open(control, "r+b") as file:
                file.write(mode)

        def refuses_an_asynchronous_write():
            control.write_bytes(b"m-")
            node.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so", "FAULTY_DISK": control})
            for _ in range(10):
                node.wait_delivered(0, self.nodes[0].publish(b"steady")["seq"])
            set_disk(b"u")
            for _ in range(3):
                node.wait_delivered(0, self.nodes[0].publish(b"refused")["seq"])
            node.reap()
            return control.read_bytes() == b"ua"

        wait_until(refuses_an_asynchronous_write, "the write that is refused is an asynchronous one")
        self.assertEqual([line["seq"] for line in node.dump()], list(range(1, self.nodes[0].delivered(0) + 1)))


if __name__ == "__main__":
    unittest.main()
