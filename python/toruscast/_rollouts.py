"""Rollouts, history and rollback. They run the `toruscast` command, so that their logic exists once."""

from __future__ import annotations

import contextlib
import json
import os
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from typing import IO, Any, Literal, NamedTuple, Optional

from ._approvals import Approvals, approvals_text
from ._connection import SocketPath, socket_path
from ._errors import Error
from ._large_values import Value, open_upload
from ._results import ResultGroup

OnProgress = Optional[Callable[[dict[str, Any]], object]]


class RolloutResult(NamedTuple):
    outcome: Literal["kept", "withdrawn", "unknown"]
    source: int
    seq: int | None  # of the kept value
    reason: str  # why it was not kept
    tried: int  # nodes
    failures: list[ResultGroup]
    left_out: list[ResultGroup]
    unconfirmed: list[ResultGroup]


class _VersionFields(NamedTuple):
    seq: int
    status: Literal["published", "kept", "withdrawn", "on-trial"]
    unix_ms: int | None
    bytes: int
    current: bool
    available: bool  # to rollback()
    note: str


class Version(_VersionFields):
    """These two are as in a Delivery, and are not part of the tuple."""

    uid: int | None = None
    published_unix_ms: int | None = None


def _to_version(members: dict[str, Any]) -> Version:
    version = Version(*(members[name] for name in Version._fields))
    version.uid, version.published_unix_ms = members.get("uid"), members.get("published_unix_ms")
    return version


def _run_command(words: list[str], path: SocketPath, stdin: IO[bytes] | int = subprocess.DEVNULL,
                 on_progress: OnProgress = None) -> dict[str, Any]:
    """Returns its last line of JSON."""
    command = ["toruscast", words[0], "--socket=" + socket_path(path), *words[1:]]
    with tempfile.TemporaryFile() as errors:
        try:
            process = subprocess.Popen(command, stdin=stdin, stdout=subprocess.PIPE, stderr=errors)
        except OSError as error:
            raise Error(f"cannot run `toruscast`: {error.strerror}; add the daemon's folder to PATH") from None
        with process:
            try:
                for line in map(json.loads, process.stdout or ()):
                    if "event" not in line:
                        return dict(line)
                    if on_progress:
                        on_progress(line)
            except BaseException:
                process.terminate()  # it withdraws the value
                raise
        errors.seek(0)
        raise Error(errors.read().decode(errors="replace").strip() or f"toruscast ended with {process.returncode}")


def _run_rollout(words: list[str], path: SocketPath, stdin: IO[bytes] | int, stages: Iterable[str], exclude: str,
                 timeout: float, soak: float, on_progress: OnProgress, approvals: Approvals) -> RolloutResult:
    options = [f"--stage={stage}" for stage in ([stages] if isinstance(stages, str) else stages)]
    options += ["--jsonl", f"--exclude={exclude}", f"--timeout={timeout}", f"--soak={soak}"]
    with contextlib.ExitStack() as files:
        if text := approvals_text(approvals):
            file = files.enter_context(tempfile.NamedTemporaryFile(buffering=0))
            file.write(text)
            options.append(f"--approval={file.name}")
        result = _run_command([words[0], *options, "--", *words[1:]], path, stdin, on_progress)
    for name in "failures", "left_out", "unconfirmed":
        result[name] = [ResultGroup(group["outcome"], group["exit_code"] or 0, group["error"], group["hostlist"],
                                    tuple(group["nodes"])) for group in result[name]]
    return RolloutResult(*(result[name] for name in RolloutResult._fields))


def rollout(topic: str, key: str, data: Value, path: SocketPath = None, *, stages: Iterable[str] = (),
            exclude: str = "", timeout: float = 30, soak: float = 2, on_progress: OnProgress = None,
            approvals: Approvals = ()) -> RolloutResult:
    """Tries `data` as the key's value in stages, each a hostlist or a share such as "5%", and then on all nodes.

    `data` is as for publish_large(). A value that fails raises nothing: look at the outcome.
    See docs/guide/rollouts.md.
    """
    with open(data, "rb") if isinstance(data, os.PathLike) else tempfile.TemporaryFile() as file:
        if file.writable():
            with open_upload(data) as upload:
                file.writelines(upload.pieces())
            file.flush()
            os.lseek(file.fileno(), 0, os.SEEK_SET)
        words = ["rollout", topic, key, "-"]
        return _run_rollout(words, path, file, stages, exclude, timeout, soak, on_progress, approvals)


def rollback(topic: str, key: str, path: SocketPath = None, *, seq: int | None = None, stages: Iterable[str] = (),
             exclude: str = "", timeout: float = 30, soak: float = 2, on_progress: OnProgress = None,
             approvals: Approvals = ()) -> RolloutResult:
    """Restores the value `seq`. Without one it withdraws an open trial, or else restores the value before this."""
    words = ["rollback", topic, key, *([] if seq is None else [str(seq)])]
    return _run_rollout(words, path, subprocess.DEVNULL, stages, exclude, timeout, soak, on_progress, approvals)


def history(topic: str, key: str, path: SocketPath = None, *, source: int | None = None) -> list[Version]:
    """The key's latest versions, newest first."""
    options = [] if source is None else [f"--source={source}"]
    versions = _run_command(["history", "--json", *options, "--", topic, key], path)["versions"]
    return [_to_version(version) for version in versions]
