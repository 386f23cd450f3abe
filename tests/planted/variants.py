"""Builds a program from a changed copy of src/, and takes all that has not changed from the ordinary build."""

import concurrent.futures
import os
import re
import subprocess
from pathlib import Path


class Unusable(Exception):
    """The trial of a bug says nothing, since its program does not build, or fails without the bug too."""


def output_of(command: str) -> str | None:
    """The object, library or program that the command writes."""
    written = re.search(r" (?:-o|qc) (\S+)", command)
    return written and written[1]


class Build:
    def __init__(self, root: Path, programs: set[str], jobs: int) -> None:
        self.source = root / "src"
        self.folder = root / "build"
        if not (self.folder / "build.ninja").exists():
            raise SystemExit("There is no build to start from. Run `make` first.")
        subprocess.run(["ninja", "-j", str(jobs), *programs], cwd=self.folder, check=True)
        self.commands = {program: self._ask_ninja("commands", program).splitlines() for program in programs}
        self.inputs: dict[str, set[str]] = {}
        for block in self._ask_ninja("deps").strip().split("\n\n"):
            heading, *files = block.splitlines()
            self.inputs[heading.split(":")[0]] = {os.path.normpath(self.folder / file.strip()) for file in files}
        self.compilers = concurrent.futures.ThreadPoolExecutor(jobs)

    def variant(self, program: str, source: Path, changed: set[Path]) -> Path:
        """Builds the program beside `source`, which differs from src/ in the `changed` files."""
        originals = {str(self.source / file.relative_to(source)) for file in changed}
        replaced: dict[str, str] = {}
        compiling, linking = [], []
        for command in self.commands[program]:
            output = output_of(command)
            if output in self.inputs:
                if originals & self.inputs[output]:
                    replaced[output] = str(source.parent / output)
                    compiling.append(self._compilation(command, output, source))
            elif output and replaced.keys() & command.split():
                replaced[output] = str(source.parent / output)
                linking.append(" ".join(replaced.get(word, word) for word in command.split()))
        if program not in replaced:
            raise Unusable(f"{program} is not built from the file that the bug is in")
        for output in replaced.values():
            Path(output).parent.mkdir(parents=True, exist_ok=True)
        list(self.compilers.map(self._run, compiling))
        for command in linking:
            self._run(command)
        return Path(replaced[program])

    def _compilation(self, command: str, output: str, source: Path) -> str:
        compiler = re.sub(r"^\S*ccache | -MD .*", "", command).replace(str(self.source), str(source))
        file = Path(command.split()[-1])
        if file.is_relative_to(self.source):
            file = source / file.relative_to(self.source)
        elif file.is_relative_to(self.folder):
            # A unity batch includes its sources by their whole paths.
            batch = file.read_text().replace(str(self.source), str(source))
            file = source.parent / file.relative_to(self.folder)
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text(batch)
        return f"{compiler} -w -g0 -o {source.parent / output} -c {file}"

    def _run(self, command: str) -> None:
        done = subprocess.run(command, shell=True, cwd=self.folder, capture_output=True, text=True)
        if done.returncode != 0:
            raise Unusable(f"it does not build:\n{done.stderr}")

    def _ask_ninja(self, *question: str) -> str:
        return subprocess.check_output(["ninja", "-t", *question], cwd=self.folder, text=True)
