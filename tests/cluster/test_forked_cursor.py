"""A cursor that cannot see its old place neither lets a backup run orders again, nor makes its original skip any."""

import os
import shutil
import unittest

from harness import PATIENCE_S, wait_until
from test_moved_cursor import MovedCursorTest
from test_orders import order
from test_other_users import USER, OtherUserTest


class OutOfSight(MovedCursorTest):
    def setUp(self):
        super().setUp()
        self.first = self.dir / "first"
        self.first.mkdir()
        self.cursor = self.first / "cursor"
        self.run_order("before")

    def test_the_original_of_a_copy_in_another_container_skips_nothing(self):
        self.cursor = shutil.copy(self.cursor, self.dir / "copy")
        hidden = self.first.rename(self.dir / "hidden")
        self.run_order("both")
        self.cursor = hidden.rename(self.first) / "cursor"
        self.assert_fails(self.apply("--count", "1"), "in doubt")
        self.assertEqual(self.apply("--count", "1", "--from-start").returncode, 0)
        self.run_order("last")
        self.assertEqual(self.handed(), ["before", "both", "both", "last"])

    def test_nor_if_the_copy_has_the_same_path_there(self):
        hidden = self.first.rename(self.dir / "hidden")
        shutil.copytree(hidden, self.first)
        self.run_order("both")
        shutil.rmtree(self.first)
        hidden.rename(self.first)
        apply = self.start_apply()
        wait_until(lambda: "old copy" in self.said.read_text() or apply.poll() or len(self.handed()) > 2,
                   "it has decided")
        self.assertNotIn("old copy", self.said.read_text(), "it has skipped an order")
        self.assertIn("in doubt", self.said.read_text())

    def restore_into_a_new_folder(self, backup: bytes) -> None:
        self.first.rename(self.dir / os.urandom(4).hex())
        self.first.mkdir()
        self.cursor.write_bytes(backup)

    def test_a_backup_is_old_each_time_that_it_is_restored_into_a_new_folder(self):
        backup = self.cursor.read_bytes()
        self.run_order("since")
        for _ in range(3):
            self.restore_into_a_new_folder(backup)
            self.assertIn(b"old copy", self.apply("--count", "0").stderr)
        self.restore_into_a_new_folder(backup)
        self.assert_nothing_runs_again()

    def test_and_makes_the_newest_file_neither_old_nor_current(self):
        backup = self.cursor.read_bytes()
        self.run_order("since")
        newest = self.cursor.read_bytes()
        for _ in range(2):
            self.restore_into_a_new_folder(backup)
            self.apply("--count", "0")
        self.run_order("last")
        self.restore_into_a_new_folder(newest)
        self.assert_fails(self.apply("--count", "1"), "in doubt")

    def test_a_folder_that_is_moved_is_a_move(self):
        backup = self.cursor.read_bytes()
        self.cursor = self.first.rename(self.dir / "second") / "cursor"
        self.run_order("since")
        self.first.mkdir()
        self.cursor = self.first / "cursor"
        self.cursor.write_bytes(backup)
        self.assert_nothing_runs_again()


@unittest.skipUnless(os.geteuid() == 0, "only root can run clients as other users")
class PrivateFolder(OtherUserTest, MovedCursorTest):
    def test_a_backup_from_before_a_move_out_of_it_runs_nothing_again(self):
        (self.dir / "private").mkdir(0o700)
        first = self.cursor = self.dir / "private/cursor"
        self.run_order("before")
        backup = first.read_bytes()
        self.cursor = first.rename(self.home / "cursor")
        for file in (self.cursor, self.notes):
            os.chown(file, USER, USER)
        self.send(order("since"))
        self.assertEqual(self.start_as_user(*self.arguments("--count", "1")).wait(PATIENCE_S), 0)
        self.cursor = first
        first.write_bytes(backup)
        self.assert_fails(self.apply("--count", "1"), "in doubt")
        self.assertEqual(self.handed(), ["before", "since"])


if __name__ == "__main__":
    unittest.main()
