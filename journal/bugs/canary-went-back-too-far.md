# A canary went back too far, or declined every rollout

**How it showed.** A rollout was kept while `apply` ran another key, and a value that the program rejected came before that key's turn. The next failed rollout sent the program back two values.
A program that had rejected two values and accepted none declined all rollouts. And a failed rollout handed over a value that had expired before `apply` started.

**Found by** an independent test of [the previous fix](canary-went-back-to-a-rejected-value.md). Reading then found that no rollout could mend a deletion that the program rejected. The first version of this fix made that deletion the way back, so a failed value stayed, as a second independent test showed.

**Cause.** `CURSOR.accepted` was written only at a key's turn, and was not synced. It missed a kept trial, a return to no value, and all that 0.2.0 ran. A missing line could mean "none" or "unknown", so `find_way_back` guessed.

**Fix.** The file names a value, says that there is none, or says nothing. Every change of what the program holds is synced to it, a kept trial's as soon as its record arrives. A damaged line, a failed write or a cursor that 0.2.0 has saved empties it. During a run it says nothing of that key, since a crash may hide how the run ended.
`find_way_back` reads only that, and gets the bytes as `rollback` does, so a rollout's saved copy now serves where the log is trimmed.

An expired value leaves two promises at odds: nothing expired is handed over, and a node goes back. If this process handed the value over, the program holds it, and going back revives nothing. Otherwise a reboot may have removed it. To hand it over or to delete it could each be wrong, so the trial is declined.

**Cost.** Up to two calls of `fdatasync` for each new value. A start that hands over the same values again has none. A key needs one plain `publish` if its value expired before `apply` started, or if the program has accepted none since an upgrade from 0.2.0.
That release tried such values, and could not go back from them. To guess the previous value from the log was not chosen, since the program may have rejected that too.

**Test.** `tests/cluster/test_held_value.py`.
