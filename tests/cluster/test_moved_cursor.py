"""A backup of a cursor is known for old, even if the cursor has had another path or user since."""

import os
import shutil
import unittest

from harness import PATIENCE_S, wait_until
from test_orders import OrdersTest, order
from test_other_users import USER, OtherUserTest


class MovedCursorTest(OrdersTest):
    def run_order(self, key):
        self.send(order(key))
        self.assertEqual(self.apply("--count", "1").returncode, 0)

    def assert_nothing_runs_again(self):
        self.start_apply()
        wait_until(lambda: "old copy" in self.said.read_text() or len(self.handed()) > 2, "it has decided")
        self.send(order("new"))
        self.wait_for("new")
        self.assertEqual(self.handed(), ["before", "since", "new"], "an order ran again")


class Paths(MovedCursorTest):
    def setUp(self):
        super().setUp()
        self.run_order("before")
        self.first_path, self.backup = self.cursor, self.cursor.read_bytes()

    def test_a_backup_from_before_a_move(self):
        self.cursor = self.cursor.rename(self.dir / "moved")
        self.run_order("since")
        self.cursor = self.first_path
        self.cursor.write_bytes(self.backup)
        self.assert_nothing_runs_again()

    def test_a_backup_that_is_restored_to_another_path(self):
        self.run_order("since")
        self.cursor.unlink()
        self.cursor = self.dir / "elsewhere"
        self.cursor.write_bytes(self.backup)
        self.assert_nothing_runs_again()

    def test_a_backup_from_before_a_move_that_left_the_original_behind(self):
        self.cursor = shutil.copy(self.cursor, self.dir / "copy")
        self.run_order("since")
        self.cursor.unlink()
        self.cursor = self.first_path
        self.assert_fails(self.apply("--count", "1"), "in doubt")
        self.assertEqual(self.handed(), ["before", "since"])

    def test_a_copy_whose_original_has_gone_on(self):
        copy = shutil.copy(self.cursor, self.dir / "copy")
        self.run_order("since")
        self.cursor = copy
        self.assert_fails(self.apply("--count", "1"), "in doubt")
        self.assertEqual(self.handed(), ["before", "since"])

    def test_a_copy_does_not_make_its_original_old(self):
        self.cursor = shutil.copy(self.cursor, self.dir / "copy")
        self.run_order("both")
        self.cursor = self.first_path
        self.assert_fails(self.apply("--count", "1"), "in doubt")
        self.assertEqual(self.apply("--count", "1", "--from-start").returncode, 0)
        self.run_order("last")
        self.cursor = self.dir / "copy"
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["before", "both", "both", "last", "last"])


@unittest.skipUnless(os.geteuid() == 0, "only root can run clients as other users")
class Users(OtherUserTest, MovedCursorTest):
    def test_a_backup_from_before_a_change_of_user(self):
        self.cursor = self.home / "cursor"
        self.run_order("before")
        backup = self.cursor.read_bytes()
        for file in (*self.home.iterdir(), self.notes):
            os.chown(file, USER, USER)
        self.send(order("since"))
        self.assertEqual(self.start_as_user(*self.arguments("--count", "1")).wait(PATIENCE_S), 0)
        self.cursor.write_bytes(backup)
        self.assert_nothing_runs_again()


if __name__ == "__main__":
    unittest.main()
