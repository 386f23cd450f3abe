"""The package's install script, in a root folder of its own."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path


class Postinst(unittest.TestCase):
    def test_it_takes_a_group_that_the_site_has_made(self):
        root = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="toruscast-")))
        (root / "etc").mkdir()
        (root / "etc/passwd").write_text("root:x:0:0::/root:/bin/sh\n")
        (root / "etc/group").write_text("root:x:0:\ntoruscast:x:990:slurm\n")
        (root / "etc/login.defs").touch()
        script = Path(__file__).parents[2] / "debian/postinst"
        environment = os.environ | {"DPKG_ROOT": str(root), "PATH": os.environ["PATH"] + ":/usr/sbin"}
        for _ in range(2):
            subprocess.run(["sh", script, "configure"], env=environment, check=True)
        self.assertEqual((root / "var/lib/toruscast").stat().st_gid, 990)


if __name__ == "__main__":
    if os.geteuid() != 0:
        print("skipped: only root can give a folder to another user")
        sys.exit(77)
    unittest.main()
