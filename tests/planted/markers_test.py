"""A planted bug survives moves, renames and new layouts, and says so when it is lost."""

import pathlib
import tempfile
import unittest

import markers


def plant(source, *edits):
    with tempfile.TemporaryDirectory() as folder:
        file = pathlib.Path(folder) / "any" / "where.cc"
        file.parent.mkdir()
        file.write_text(source)
        marked = markers.find_marked(pathlib.Path(folder))
        markers.apply(markers.changes_for("bug", edits, marked.get("bug", [])))
        return file.read_text().replace("// planted: bug\n", "")


class Markers(unittest.TestCase):
    def test_only_the_marked_statement_changes(self):
        self.assertEqual(plant("f(n + 1);\n// planted: bug\nf(n + 1);\nf(n + 1);\n", ("n + 1", "n")),
                         "f(n + 1);\nf(n);\nf(n + 1);\n")

    def test_new_names_and_a_new_layout_are_followed(self):
        self.assertEqual(plant("// planted: bug\nq = lanes /  // half\n  2+1;\n", ("trees / 2 + 1", "(trees + 1) / 2")),
                         "q = (lanes + 1) / 2;\n")

    def test_the_closest_match_wins(self):
        self.assertEqual(plant("// planted: bug\nif (full(x) || held(e) || z) {\n", ("locked(e) ||", "")),
                         "if (full(x) ||  z) {\n")

    def test_a_whole_statement_may_have_any_shape(self):
        self.assertEqual(plant("// planted: bug\nsend([] {\n  a;\n});  // why\nb;\n", (None, "")), "  // why\nb;\n")

    def test_each_edit_takes_its_own_statement(self):
        self.assertEqual(plant("// planted: bug\nb + 1;\n// planted: bug\na + 1;\n", ("a + 1", "0"), ("b + 1", "b")),
                         "b;\n0;\n")

    def test_a_lost_marker_another_shape_and_a_tie_are_misfits(self):
        for source in "n + 1;\n", "// planted: bug\nn + 2;\nn + 1;\n", "// planted: bug\nf(a + 1, b + 1);\n":
            with self.subTest(source), self.assertRaises(markers.Misfit):
                plant(source, ("n + 1", "n"))


if __name__ == "__main__":
    unittest.main()
