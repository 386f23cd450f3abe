"""The cases of the unit tests, and what cases.txt says of the slow ones."""

import dataclasses
import json
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TABLE = Path(__file__).with_name("cases.txt")
HEADING = """\
# The slow cases of the unit tests, with their seconds of CPU in a build that counts branches.
# tests/sanitize/choose writes this. A repeat reaches no line or branch of the product that the
# other cases miss, so only `make soak` runs it under the sanitizers. `make test` runs every case.
"""


@dataclasses.dataclass(frozen=True, order=True)
class Case:
    program: str
    name: str


@dataclasses.dataclass(frozen=True)
class Cost:
    seconds: float
    is_repeat: bool


def list_cases(build: Path) -> list[Case]:
    listing = subprocess.check_output(["ctest", "--test-dir", build, "-L", "unit", "--show-only=json-v1"])
    commands = {Path(test["command"][0]).name for test in json.loads(listing)["tests"]}
    cases = []
    for program in sorted(command for command in commands if command.endswith("_test")):
        suite = ""
        for line in subprocess.check_output([build / "tests" / program, "--gtest_list_tests"], text=True,
                                            errors="replace").splitlines():
            if line.startswith("  "):
                cases.append(Case(program, suite + line.split()[0]))
            elif line:
                suite = line.split()[0]
    return cases


def read_costs() -> dict[Case, Cost]:
    rows = [line.split() for line in TABLE.read_text().splitlines() if not line.startswith("#")]
    return {Case(program, name): Cost(float(seconds), kind == "repeat") for kind, seconds, program, name in rows}


def write_costs(costs: dict[Case, Cost]) -> None:
    TABLE.write_text(HEADING + "".join(
        f"{'repeat' if cost.is_repeat else 'needed'} {cost.seconds:.1f} {case.program} {case.name}\n"
        for case, cost in sorted(costs.items())))
