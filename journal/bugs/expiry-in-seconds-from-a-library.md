# A library's expiry in seconds made an order that ran nowhere

**How it showed.** Python took `expires_unix_ms` in seconds, which is a day in 1970. JSON lines refused that, but took `null` for never.

**Found by** trying what public bug reports of other programs describe.

**Cause.** The check of the unit was in the parser of JSON lines.

**Fix.** The daemon checks the unit for every client, and a line with `null` is refused.

**Cost.** A line that is never to expire must leave the member out, or give 0.

**Test.** `JsonLines` in `tests/cluster/test_inputs.py`.
