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
        self.assert_nothing_runs_again()

    def test_a_copy_whose_original_has_gone_on(self):
        copy = shutil.copy(self.cursor, self.dir / "copy")
        self.run_order("since")
        self.cursor = copy
        self.assert_nothing_runs_again()

    def test_a_backup_from_before_a_move_of_its_folder(self):
        (self.dir / "first").mkdir()
        self.cursor = first = self.cursor.rename(self.dir / "first/cursor")
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        backup = first.read_bytes()
        self.cursor = first.parent.rename(self.dir / "second") / "cursor"
        self.run_order("since")
        first.parent.mkdir()
        self.cursor = first
        first.write_bytes(backup)
        self.assert_nothing_runs_again()

    def test_a_moved_cursor_keeps_its_name_in_the_results(self):
        self.cursor = self.cursor.rename(self.dir / "moved")
        self.start_apply()
        wait_until(lambda: self.node.status()["appliers"], "it is running")
        self.assertEqual([each["name"] for each in self.node.status()["appliers"]], [str(self.first_path)])

    def test_a_name_that_the_node_would_cut_short_is_refused(self):
        self.assert_fails(self.apply("--name", "n" * 257), "at most 256 bytes")

    def test_a_moved_cursor_that_is_lost_is_not_taken_for_the_first_at_its_path(self):
        self.cursor = self.cursor.rename(self.dir / "moved")
        self.run_order("since")
        self.cursor.unlink()
        self.assertIn(b"up to seq 2 are not run", self.apply("--count", "0").stderr)

    def test_nor_is_one_that_is_lost_and_then_gets_a_name(self):
        self.cursor.unlink()
        self.assertIn(b"up to seq 1 are not run", self.apply("--count", "0", "--name", "launcher").stderr)


@unittest.skipUnless(os.geteuid() == 0, "only root can run clients as other users")
class Users(OtherUserTest, MovedCursorTest):
    def test_a_backup_from_before_a_change_of_user(self):
        (self.dir / "private").mkdir(0o700)
        first = self.cursor = self.dir / "private/cursor"
        self.run_order("before")
        backup = first.read_bytes()
        self.cursor = first.rename(self.home / "cursor")
        for file in (self.cursor, self.notes):
            os.chown(file, USER, USER)
        self.send(order("since"))
        self.assertEqual(self.start_as_user(*self.arguments("--count", "1")).wait(PATIENCE_S), 1, "it is in doubt")
        self.assertEqual(self.start_as_user(*self.arguments("--count", "1", "--from-start")).wait(PATIENCE_S), 0)
        self.cursor = first
        first.write_bytes(backup)
        self.assert_nothing_runs_again()


if __name__ == "__main__":
    unittest.main()
