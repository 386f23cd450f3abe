"""Several moves, copies and restores of one cursor neither repeat an order nor pass one over."""

import base64
import hashlib
import json
import os
import shutil
import struct
import unittest
from pathlib import Path

from harness import wait_until, without_waits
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

    def rewrite(self, *without: str, **changes: object) -> None:
        fields = json.loads(self.cursor.read_text()) | changes
        fields = {key: value for key, value in fields.items() if key not in (*without, "checksum")}
        text = json.dumps(fields, separators=(",", ":"), sort_keys=True)
        self.cursor.write_text(json.dumps(fields | {"checksum": hashlib.sha256(text.encode()).hexdigest()}))

    def assert_repeats_nothing(self, *options: str) -> None:
        ran = self.handed()
        self.said.write_text("")
        apply = self.start_apply(*options)
        wait_until(lambda: "old copy" in self.said.read_text() or apply.poll() or self.handed() != ran,
                   "it has decided")
        if "old copy" in self.said.read_text():
            self.send(order("marker"))
            self.wait_for("marker")
            ran.append("marker")
        self.assertEqual(self.handed(), ran, "an order ran again")


class Moves(LineageTest):
    def test_any_number_of_moves_puts_no_order_in_doubt(self):
        self.move_to_another_disk()
        for turn in range(7):
            self.run_order(str(turn))
            self.cursor = self.cursor.rename(self.cursor.with_name(str(turn)))
        self.assertEqual(self.handed(), ["before", *"0123456"])

    def test_nor_does_a_restore_of_the_newest_file_into_a_new_folder(self):
        self.restore(self.back_up(), into_new_folder=True)
        self.run_order("since")

    def test_a_backup_is_old_each_time_that_it_is_restored_into_a_new_folder(self):
        backup = self.back_up()
        self.run_order("since")
        for _ in range(3):
            self.restore(backup, into_new_folder=True)
            self.assertIn(b"old copy", self.apply("--count", "0").stderr)
        self.restore(backup, into_new_folder=True)
        self.assert_nothing_runs_again()

    def test_a_file_and_its_copy_run_each_order_once_and_say_what_the_other_has_run(self):
        first, second = self.cursor, Path(shutil.copy(self.cursor, self.dir / "copy"))
        for seq in (2, 3, 4):
            self.cursor = first
            self.run_order(str(seq))
            self.cursor = second
            self.assertIn(f"up to seq {seq} are not run".encode(), self.apply("--count", "0").stderr)
            first, second = second, first
        self.assertEqual(self.handed(), ["before", *"234"])

    def replace(self) -> bytes:
        _, data = self.back_up()
        self.cursor.unlink()
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.run_order("since")
        return data

    def test_the_backup_of_a_replaced_cursor_is_restored_elsewhere(self):
        self.restore((self.dir / "elsewhere", self.replace()))
        self.assert_repeats_nothing()

    def test_the_backup_of_one_that_was_replaced_after_a_move(self):
        self.move_to_another_disk()
        self.run_order("moved")
        self.restore((self.cursor, self.replace()))
        self.assert_repeats_nothing()


class OnePath(LineageTest):
    def change_container(self) -> None:
        shown, hidden = self.cursor.parent, self.dir / "hidden"
        hidden.mkdir(exist_ok=True)
        parked = shown.rename(self.dir / "parked")
        hidden.rename(shown)
        parked.rename(hidden)

    def test_two_containers_are_told_to_take_names_and_then_take_turns(self):
        self.change_container()
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.send(order("waiting"))
        self.change_container()
        self.assert_fails(self.apply("--count", "1"), "give each a --name of its own")
        for name in ("one", "two"):
            self.assert_fails(self.apply("--count", "1", "--name", name), "start once with --from-start")
            self.assertEqual(self.apply("--count", "1", "--name", name, "--from-start").returncode, 0)
            self.change_container()
        for turn in "012":
            self.send(order(turn))
            for name in ("one", "two"):
                done = self.apply("--count", "1", "--name", name)
                self.assertEqual((done.returncode, without_waits(done.stderr.decode())), (0, ""))
                self.change_container()
        self.assertEqual(self.handed(), ["before", "waiting", "waiting", *"001122"])


class NewName(LineageTest):
    def setUp(self):
        super().setUp()
        self.older = self.back_up()
        self.assertEqual(self.apply("--count", "0", "--name", "launcher").returncode, 0)
        self.run_order("since")

    def test_a_backup_from_before_it_is_old(self):
        self.restore(self.older)
        self.assert_nothing_runs_again()

    def test_also_if_it_is_given_that_name(self):
        self.restore(self.older)
        self.assert_repeats_nothing("--name", "launcher")

    def test_a_newer_backup_sees_that_it_has_gone_on(self):
        newer = self.back_up()
        self.restore(self.older)
        self.assertIn(b"old copy", self.apply("--count", "0").stderr)
        self.run_order("between")
        self.restore(newer)
        self.assert_fails(self.apply("--count", "1"), "has been used under another name")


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

    def test_across_a_move(self):
        older = self.older_backup()
        self.cursor = self.cursor.rename(self.dir / "moved")
        self.go_back_and_forth(older)

    def test_into_new_folders(self):
        older = self.older_backup()
        self.restore(self.back_up(), into_new_folder=True)
        self.go_back_and_forth(older, into_new_folders=True)

    def test_across_a_move_to_another_disk(self):
        older = self.back_up()
        self.move_to_another_disk()
        self.go_back_and_forth(older)


class OfTheLastRelease(LineageTest):
    """Release 0.3.0 gave a cursor a new name at each move, and listed them in the file."""

    def list_names(self, new_path: Path, has_moved: bool) -> None:
        def entry(path: Path, left_at: int, has_moved: bool) -> bytes:
            digest = hashlib.sha256(struct.pack("<I", os.geteuid()) + hashlib.sha256(bytes(path)).digest()).digest()
            return (struct.pack("<I", len(bytes(path))) + bytes(path) + digest +
                    struct.pack("<QQQ?", 0, 0, left_at, has_moved))

        names = struct.pack("<I", 2) + entry(self.cursor, 1, has_moved) + entry(new_path, 0, False)
        self.cursor = Path(shutil.copy(self.cursor, new_path))
        self.rewrite("keeps_its_name", names=base64.b64encode(names).decode(), witnessed_as="")

    def test_a_backup_from_before_its_move_is_old(self):
        older = self.back_up()
        self.list_names(self.dir / "moved", has_moved=True)
        self.run_order("since")
        self.restore(older)
        self.assert_nothing_runs_again()

    def test_a_copy_that_it_has_parted_from_its_original_stays_a_second_cursor(self):
        self.rewrite("keeps_its_name")
        original = self.cursor
        self.list_names(self.dir / "copy", has_moved=False)
        both = (self.cursor, original)
        for turn in "012":
            self.send(order(turn))
            for self.cursor in both:
                self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["before", *"001122"])


class WithoutNames(LineageTest):
    """Release 0.2.0 kept no names in the file."""

    NAMES: dict[str, str] = {}

    def setUp(self):
        super().setUp()
        apply = self.start_apply()
        wait_until(lambda: json.loads(self.cursor.read_text())["witnessed_as"], "it is witnessed")
        apply.terminate()
        apply.wait()
        self.rewrite("keeps_its_name", *(() if self.NAMES else ("names",)), **self.NAMES)

    def test_a_backup_that_is_restored_to_another_path(self):
        _, data = self.back_up()
        self.run_order("since")
        self.restore((self.dir / "elsewhere", data))
        self.assert_fails(self.apply("--count", "1"), "in doubt")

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
