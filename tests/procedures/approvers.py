"""The approvers of a run in which some topics need approvals."""

import itertools
import random
from pathlib import Path

from harness import succeed

APPROVED_TOPICS = ("a", "c")


class Approvers:
    """Two of three are needed. Without a folder no topic needs any."""

    def __init__(self, folder: Path | None, cluster: str) -> None:
        self.folder, self.cluster = folder, cluster
        self.numbers = itertools.count()
        self.keys: dict[Path, str] = {}
        if folder:
            folder.mkdir()
            self.replace(3)

    def replace(self, count: int) -> None:
        """The longest serving ones leave."""
        self.keys = dict(list(self.keys.items())[count:])
        while len(self.keys) < 3:
            secret = self.folder / f"{next(self.numbers)}.key"
            self.keys[secret] = succeed("toruscast", "key", "make", "approver", secret).decode().strip()

    def guard(self, topic: str) -> bool:
        return bool(self.folder) and topic in APPROVED_TOPICS

    def inventory(self, controllers: list[dict]) -> dict:
        listed = {topic for each in controllers for topic in each["topics"] + each.get("standby_topics", [])}
        tables = [{"topic": topic, "approvers": list(self.keys.values()), "needed": 2}
                  for topic in sorted(listed) if self.guard(topic)]
        return {"approval": tables} if tables else {}

    def options(self, topic: str, changes: list[tuple[str, bytes | None]]) -> list:
        """Has these changes approved, and returns the options that give the approvals."""
        if not self.guard(topic):
            return []
        words, options = [], []
        for number, (key, data) in enumerate(changes):
            value = self.folder / f"value-{number}"
            value.write_bytes(data or b"")
            words += ["--delete", key] if data is None else ["--put", f"{key}={value}"]
        for secret in random.Random(next(self.numbers)).sample(list(self.keys), 2):
            out = self.folder / f"{next(self.numbers)}.approval"
            succeed("toruscast", "approve", topic, *words, "--cluster", self.cluster, "--key", secret, "--out", out)
            options += ["--approval", out]
        return options
