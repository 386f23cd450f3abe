"""CMakeLists.txt states the release's number. The files that cannot take it from there must repeat it."""

import re
import tomllib
import unittest
from pathlib import Path

from harness import succeed

ROOT = Path(__file__).parents[2]
NUMBER = re.search(r"project\(toruscast VERSION (\d+\.\d+\.\d+) ", (ROOT / "CMakeLists.txt").read_text())[1]


def first_line(name):
    return (ROOT / name).read_text().splitlines()[0]


class Number(unittest.TestCase):
    def test_the_programs_and_their_man_pages_have_it(self):
        for program, section in ("toruscast", 1), ("toruscastd", 8):
            self.assertEqual(succeed(program, "--version").decode(), f"{program} {NUMBER}\n")
            self.assertIn(f'"toruscast {NUMBER}"', first_line(f"packaging/man/{program}.{section}"))

    def test_the_packages_have_it(self):
        self.assertEqual(tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"], NUMBER)
        self.assertIn(f"toruscast ({NUMBER})", first_line("debian/changelog"))


if __name__ == "__main__":
    unittest.main()
