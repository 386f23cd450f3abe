"""Several moves, copies and restores of one cursor neither repeat an order nor pass one over."""

import hashlib
import json
import os
import shutil
import unittest
from pathlib import Path

from harness import known_issue, wait_until
from test_moved_cursor import MovedCursorTest
from test_orders import order


class LineageTest(MovedCursorTest):
    def setUp(self):
        super().setUp()
        self.cursor = self.dir / "first/cursor"
        self.cursor.parent.mkdir()
        self.run_order("before")

    def back_up(self) -> tuple[Path, bytes]:
        return self.cursor, self.cursor.read_bytes()

    def restore(self, backup: tuple[Path, bytes], into_new_folder: bool = False) -> None:
        self.cursor.unlink()
        self.cursor, data = backup
        if into_new_folder:
            self.cursor.parent.rename(self.dir / os.urandom(4).hex())
        self.cursor.parent.mkdir(exist_ok=True)
        self.cursor.write_bytes(data)

    def move_to_another_disk(self) -> None:
        folder = self.cursor.parent
        self.cursor = shutil.copytree(folder, self.dir / "second") / "cursor"
        shutil.rmtree(folder)

    def assert_repeats_nothing(self) -> None:
        ran = self.handed()
        apply = self.start_apply()
        wait_until(lambda: "old copy" in self.said.read_text() or apply.poll() or self.handed() != ran,
                   "it has decided")
        if "old copy" in self.said.read_text():
            self.send(order("marker"))
            self.wait_for("marker")
            ran.append("marker")
        self.assertEqual(self.handed(), ran, "an order ran again")


class Copies(LineageTest):
    def test_one_that_is_moved_after_its_original_has_gone_on(self):
        original, copy = self.cursor, Path(shutil.copy(self.cursor, self.dir / "copy"))
        for self.cursor in (copy, original):
            self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.cursor = copy
        self.run_order("since")
        self.cursor = copy.rename(self.dir / "moved")
        self.send(order("waiting"))
        self.assertNotIn(b"old copy", self.apply("--count", "0").stderr)
        self.run_order("last")
        self.assertEqual(self.handed(), ["before", "since", "waiting"])

    def test_a_second_move_after_one_to_another_disk(self):
        self.move_to_another_disk()
        self.run_order("since")
        self.cursor = self.cursor.rename(self.cursor.with_name("renamed"))
        self.run_order("last")

    def test_a_moved_cursor_and_its_copy_take_turns(self):
        original = self.cursor = self.cursor.rename(self.dir / "moved")
        self.run_order("since")
        copy = shutil.copy(original, self.dir / "copy")
        for self.cursor in (copy, original):
            self.assertEqual(self.apply("--count", "0").returncode, 0)
        for turn in range(2):
            self.send(order(str(turn)))
            for self.cursor in (copy, original):
                self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["before", "since", "0", "0", "1", "1"])


class Pairs(LineageTest):
    def setUp(self):
        super().setUp()
        self.original, self.copy = self.cursor, Path(shutil.copy(self.cursor, self.dir / "copy"))

    def start_each(self, *cursors: Path) -> None:
        for self.cursor in cursors:
            self.assertEqual(self.apply("--count", "0").returncode, 0)

    def take_turns(self, *cursors: Path) -> None:
        for turn in range(3):
            self.send(order(str(turn)))
            for self.cursor in cursors:
                self.assertEqual(self.apply("--count", "1").returncode, 0, "it is in doubt")

    def test_the_original_is_removed_later(self):
        self.start_each(self.copy)
        self.original.unlink()
        self.take_turns(self.copy)

    def test_the_original_is_moved_and_waits_while_the_copy_goes_on(self):
        self.start_each(self.copy, self.original, self.copy)
        moved = self.original.rename(self.dir / "moved")
        self.take_turns(self.copy)
        self.cursor = moved
        self.assertEqual(self.apply("--count", "3").returncode, 0)
        self.assertEqual(self.handed(), ["before", *"012012"])

    def test_the_original_is_moved_before_either_starts(self):
        moved = self.original.rename(self.dir / "moved")
        self.start_each(self.copy, moved)
        self.take_turns(self.copy, moved)


class OnePath(LineageTest):
    @known_issue("it is in doubt")
    def test_two_cursors_in_two_containers_take_turns(self):
        def change_container() -> None:
            shown, hidden = self.cursor.parent, self.dir / "hidden"
            hidden.mkdir(exist_ok=True)
            parked = shown.rename(self.dir / "parked")
            hidden.rename(shown)
            parked.rename(hidden)

        for _ in range(3):
            change_container()
            self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.send(order("waiting"))
        change_container()
        self.assertEqual(self.apply("--count", "1").returncode, 0, "it is in doubt")

    @known_issue("an order ran again")
    def test_the_backup_of_a_replaced_cursor_is_restored_elsewhere(self):
        _, data = self.back_up()
        self.cursor.unlink()
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.run_order("since")
        self.restore((self.dir / "elsewhere", data))
        self.assert_repeats_nothing()


class TwoRestores(LineageTest):
    def go_back_and_forth(self, older: tuple[Path, bytes], into_new_folders: bool = False) -> None:
        self.run_order("later")
        newer = self.back_up()
        self.restore(older, into_new_folders)
        self.assertIn(b"old copy", self.apply("--count", "0").stderr)
        self.run_order("between")
        self.restore(newer, into_new_folders)
        self.assert_repeats_nothing()

    def older_backup(self) -> tuple[Path, bytes]:
        older = self.back_up()
        self.run_order("since")
        return older

    @known_issue("an order ran again")
    def test_across_a_move(self):
        older = self.older_backup()
        self.cursor = self.cursor.rename(self.dir / "moved")
        self.go_back_and_forth(older)

    def test_into_new_folders(self):
        older = self.older_backup()
        self.restore(self.back_up(), into_new_folder=True)
        self.go_back_and_forth(older, into_new_folders=True)

    @known_issue("an order ran again")
    def test_across_a_move_to_another_disk(self):
        older = self.back_up()
        self.move_to_another_disk()
        self.run_order("later")
        newer = self.back_up()
        self.restore(older)
        self.assert_fails(self.apply("--count", "1"), "in doubt")
        self.assertEqual(self.apply("--count", "1", "--from-start").returncode, 0)
        self.run_order("between")
        self.restore(newer)
        self.assert_repeats_nothing()


class WithoutNames(LineageTest):
    """Release 0.2.0 kept no names in the file."""

    NAMES: dict[str, str] = {}

    def setUp(self):
        super().setUp()
        apply = self.start_apply()
        wait_until(lambda: json.loads(self.cursor.read_text())["witnessed_as"], "it is witnessed")
        apply.terminate()
        apply.wait()
        fields = json.loads(self.cursor.read_text())
        del fields["names"], fields["checksum"]
        fields |= self.NAMES
        text = json.dumps(fields, separators=(",", ":"), sort_keys=True)
        self.cursor.write_text(json.dumps(fields | {"checksum": hashlib.sha256(text.encode()).hexdigest()}))

    def test_a_backup_that_is_restored_to_another_path(self):
        _, data = self.back_up()
        self.run_order("since")
        self.restore((self.dir / "elsewhere", data))
        self.assert_fails(self.apply("--count", "1"), "in doubt")

    @known_issue("an order ran again")
    def test_a_backup_from_before_a_move_at_the_upgrade(self):
        older = self.back_up()
        self.cursor = self.cursor.rename(self.dir / "moved")
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.run_order("since")
        self.restore(older)
        self.assert_repeats_nothing()


class BesideAnOlderDaemon(WithoutNames):
    """A daemon of that release gives `apply` no name."""

    NAMES = {"names": "AAAAAA=="}


if __name__ == "__main__":
    unittest.main()
