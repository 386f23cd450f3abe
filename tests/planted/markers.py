"""Finds the statements that `// planted: NAME` comments mark, and edits them.

A pattern is compared token by token, so the layout does not matter. Nor do the names: where some
have been changed, the closest match is taken, and the replacement gets the same changes.
"""

import collections
import dataclasses
import pathlib
import re
from collections.abc import Iterator, Sequence

# A pattern and its replacement. A pattern of None stands for the whole statement.
Edit = tuple[str | None, str]

MARKER = re.compile(r"// planted: (\S+)\n")
TOKEN = re.compile(r"""//.*|/\*.*?\*/|"(?:\\.|[^"\\])*"|\d[\w']*|'(?:\\.|[^'\\])'|\w+|->|::|&&|\|\||[-+<>=!|]=|\S""")
KEYWORDS = frozenset("auto break const continue else false for if nullptr return true while".split())


class Misfit(Exception):
    """A bug cannot be planted in the source as it is now."""


@dataclasses.dataclass
class Statement:
    file: pathlib.Path
    tokens: list[re.Match[str]]


@dataclasses.dataclass(frozen=True)
class Change:
    file: pathlib.Path
    start: int
    end: int
    text: str


def tokens_of(text: str, start: int = 0) -> Iterator[re.Match[str]]:
    return (token for token in TOKEN.finditer(text, start) if not token[0].startswith(("//", "/*")))


def statement_at(text: str, start: int) -> list[re.Match[str]]:
    """The tokens up to the first line that ends in a semicolon or a brace, outside parentheses."""
    tokens = []
    depth = 0
    for token in tokens_of(text, start):
        tokens.append(token)
        depth += (token[0] == "(") - (token[0] == ")")
        if depth <= 0 and token[0] in ";{}" and re.compile(r" *(//.*)?\n").match(text, token.end()):
            break
    return tokens


def find_marked(folder: pathlib.Path) -> dict[str, list[Statement]]:
    """The marked statements in all the sources under `folder`, by the name of their bug."""
    marked = collections.defaultdict(list)
    for file in sorted([*folder.rglob("*.cc"), *folder.rglob("*.h")]):
        text = file.read_text()
        for marker in MARKER.finditer(text):
            marked[marker[1]].append(Statement(file, statement_at(text, marker.end())))
    return dict(marked)


def is_name(word: str) -> bool:
    return word.isidentifier() and word not in KEYWORDS


def renaming(pattern: Sequence[str], words: Sequence[str]) -> dict[str, str] | None:
    """The changes of names that turn `pattern` into `words`, or None if they differ in more."""
    names: dict[str, str] = {}
    for old, new in zip(pattern, words):
        expected = names.setdefault(old, new) if is_name(old) and is_name(new) else old
        if new != expected:
            return None
    return {old: new for old, new in names.items() if old != new}


def matches(edit: Edit, statement: Statement) -> Iterator[tuple[int, Change]]:
    """Each place where the edit applies, with the number of names that differ there."""
    text, replacement = edit
    words = [token[0] for token in statement.tokens]
    pattern = words if text is None else [token[0] for token in tokens_of(text)]
    for first in range(len(words) - len(pattern) + 1):
        if (names := renaming(pattern, words[first:])) is not None:
            renamed = "".join(names.get(part, part) for part in re.split(r"(\w+)", replacement))
            start, end = statement.tokens[first].start(), statement.tokens[first + len(pattern) - 1].end()
            yield len(names), Change(statement.file, start, end, renamed)


def changes_for(name: str, edits: Sequence[Edit], statements: Sequence[Statement]) -> list[Change]:
    """What plants this bug: one edit for each statement that carries its marker."""
    if len(statements) != len(edits):
        raise Misfit(f"`// planted: {name}` occurs {len(statements)} times under src/, not {len(edits)}")
    changes = []
    unused = list(statements)
    for edit in edits:
        found = [(cost, change, statement) for statement in unused for cost, change in matches(edit, statement)]
        least = min((cost for cost, _, _ in found), default=0)
        closest = [(change, statement) for cost, change, statement in found if cost == least]
        if len(closest) != 1:
            files = ", ".join(str(statement.file) for statement in unused)
            raise Misfit(f"{name}: {edit[0]!r} fits {len(closest)} places under its marker in {files}")
        change, statement = closest[0]
        changes.append(change)
        unused.remove(statement)
    return changes


def apply(changes: Sequence[Change]) -> None:
    # The last goes first, so that the offsets of the others stay right.
    for change in sorted(changes, key=lambda each: each.start, reverse=True):
        text = change.file.read_text()
        change.file.write_text(text[:change.start] + change.text + text[change.end:])
