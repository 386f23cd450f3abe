"""What the tests read from the cursor file of `toruscast apply`."""

import json

INTERRUPTED = -32768


def saved_places(cursor):
    """How far it has come in each stream, or nothing while an order runs.

    The file says what a crash would leave, so it passes an order as soon as that has begun.
    """
    saved = json.loads(cursor.read_text())
    is_running = any(result["exit_code"] == INTERRUPTED for result in saved.get("results", []))
    return [] if is_running else saved["after"]
