"""What `approve --out` and `config show --save` may replace. test_signing.py has `config sign --out`."""

import os
import stat
import unittest

from harness import run, succeed
from test_site import SiteTest


class OutputFiles(SiteTest):
    def test_only_an_empty_file_or_one_of_the_same_kind_is_replaced(self):
        key, other_key, link, pipe, empty = (self.dir / name for name in ("key", "other", "link", "pipe", "empty"))
        for file in key, other_key:
            succeed("toruscast", "key", "make", "approver", file)
        secret, inventory = other_key.read_bytes(), self.inventory.read_bytes()
        os.mkfifo(pipe)
        link.symlink_to(empty)
        for command in (["approve", "routes", "--delete", "k", "--cluster", "halvard", "--key", key, "--out"],
                        ["config", "show", "--config", self.dir / "site/hosts/cn0/config.toml", "--save"]):
            (self.dir / "site/hosts/cn0/data").mkdir(exist_ok=True)
            empty.write_text("")
            for file in other_key, self.inventory, link, pipe:
                self.assert_fails(run("toruscast", *command, file), str(file))
            for _ in range(2):
                succeed("toruscast", *command, empty)
            self.assertIn("toruscast-", empty.read_text())
        self.assertEqual((other_key.read_bytes(), self.inventory.read_bytes()), (secret, inventory))
        self.assertTrue(link.is_symlink() and stat.S_ISFIFO(pipe.stat().st_mode))


if __name__ == "__main__":
    unittest.main()
