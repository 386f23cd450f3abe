"""Approvals, for topics whose values need them. See docs/guide/approvals.md."""

from __future__ import annotations

import os
import subprocess
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Union

from ._errors import Error
from ._large_values import Value, open_upload

# A path to a file that `toruscast approve` has written, or that file's text.
Approval = Union[str, bytes, "os.PathLike[str]"]
Approvals = Union[Approval, Iterable[Approval]]

_LABEL = "toruscast-approval:"


def _text_of(approval: Approval) -> bytes:
    if isinstance(approval, bytes):
        return approval
    if isinstance(approval, str) and _LABEL in approval:
        return approval.encode(errors="surrogateescape")
    return Path(approval).read_bytes()


def approvals_text(approvals: Approvals) -> bytes:
    """All of them, as the daemon takes them."""
    each = [approvals] if isinstance(approvals, (str, bytes, os.PathLike)) else approvals
    return b"".join(_text_of(approval) + b"\n" for approval in each)


def approve(topic: str, put: Mapping[str, Value] | None = None, delete: str | Iterable[str] = (), *, cluster: str,
            secret: str | os.PathLike[str]) -> str:
    """Approves these values and deletions with the key in the file `secret`, and returns the approval's text.

    Each value is as for publish_large(). It runs the `toruscast` command, and needs no daemon.
    """
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder, "approval")
        options = [f"--cluster={cluster}", f"--key={os.fspath(secret)}", f"--out={out}"]
        for key in [delete] if isinstance(delete, str) else delete:
            options += ["--delete", key]
        for number, (key, value) in enumerate((put or {}).items()):
            copy = Path(folder, str(number))
            with open_upload(value) as upload, copy.open("wb") as file:
                file.writelines(upload.pieces())
            options += ["--put", f"{key}={copy}"]
        try:
            done = subprocess.run(["toruscast", "approve", *options, "--", topic], stdin=subprocess.DEVNULL,
                                  capture_output=True, check=False)
        except OSError as error:
            raise Error(f"cannot run `toruscast`: {error.strerror}; add its folder to PATH") from None
        if done.returncode != 0:
            raise Error(done.stderr.decode(errors="replace").strip())
        return out.read_text()
