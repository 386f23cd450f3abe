"""Inventories as operators type them: each does what was meant, or is refused with the cause."""

import tomllib
import unittest

from harness import run
from test_site import INVENTORY, SiteTest

STATE = 'state_topics = ["launch", "policy"]\n'
STANDBY = 'standby_topics = ["routes"]\n'


class Slips(SiteTest):
    INVENTORY = INVENTORY + STATE + STANDBY

    def setUp(self):
        super().setUp()
        self.good = self.inventory.read_text()

    def sign(self, old, new):
        self.inventory.write_text(self.good.replace(old, new))
        return run("toruscast", "config", "sign", self.inventory, "--dry-run")

    def init_anew(self, old, new):
        (self.dir / "new").mkdir(exist_ok=True)
        (self.dir / "new/inventory.toml").write_text(self.good.replace(old, new))
        return run("toruscast", "init", self.dir / "new/inventory.toml")

    def test_a_line_that_is_left_out_deletes_no_keys(self):
        self.assert_fails(self.sign(STATE, ""), 'drop_state_topics = ["launch"]')
        self.assert_fails(self.sign(STATE, 'state_topics = ["launch"]\n'), 'drop_state_topics = ["policy"]')
        self.assert_fails(self.sign(STANDBY, ""), 'drop_state_topics = ["routes"]')

    def test_nor_does_a_line_that_gives_the_topics_to_another_source(self):
        for edited in ('host = "cn1"', 'host = "cn0"\nsource = 1'):
            self.assert_fails(self.sign('host = "cn0"', edited), "launch would move from source 0 to source 1")

    def test_keys_are_deleted_when_that_is_asked_for(self):
        for asked in ("state_topics = []\n", 'state_topics = ["launch"]\ndrop_state_topics = ["policy"]\n'):
            self.assertIn(b"DELETE the state of the topic policy", self.sign(STATE, asked).stdout)

    def test_values_that_cannot_have_been_meant_are_refused(self):
        for old, new, cause in [("shape", "socket_mode = 440\nshape", "means 0o670"),
                                (STANDBY, "[log]\nretain_bytes = 120\n", "It counts bytes"),
                                (STANDBY, '[[grant]]\nusers = ["slurm,root"]\noperate = true\n', "comma"),
                                ("cn[0-8]", "cn[0-7],CN0", "cn0 and CN0")]:
            with self.subTest(new):
                self.assert_fails(self.init_anew(old, new), cause)
        self.assertEqual(self.init_anew("shape", "socket_mode = 0o670\nshape").returncode, 0)

    def test_addresses_may_be_ipv6(self):
        addresses = tomllib.loads(self.good)["addresses"]
        self.assert_fails(self.init_anew(addresses, "fd00::[1-8],FD00:0::01"), "[fd00::1] twice")
        self.assert_fails(self.init_anew(addresses, "10.0.0.[1-9]:7400"), "give a port as `port`")
        self.assertEqual(self.init_anew(addresses, "fd00::[1-9]").returncode, 0)
        config = self.dir / "new/hosts/cn8/config.toml"
        self.assertEqual(tomllib.loads(config.read_text())["listen"], "[fd00::9]:7400")
        self.assertEqual(run("toruscast", "first-boot", "--config", config).returncode, 0)


if __name__ == "__main__":
    unittest.main()
