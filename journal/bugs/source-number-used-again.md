# A source number was used again after a renumbering, so one seq had two contents

**How it showed.** A controller was removed, the torus was renumbered, and a new controller got the same number by default. It acknowledged seqs for which two nodes served other bytes. With no node replaced, `get` gave the dropped or revoked value on 26 of 27 nodes.

**Found by** an independent test of the operator's tools.

**Cause.** The renumbering erased the record, and the logs kept the stream. The guard of [the earlier fix](forgotten-source-again.md) read a folder that nothing wrote any more.

**Fix.** The history itself says which sources are retired. `init`, `config sign` and `config push` refuse them, and name a free number. `apply_change` does not, since histories that have done it must still load.

**Cost.** Such a controller needs a `source` of its own.

**Test.** `test_its_number_is_never_used_again_and_its_keys_stay_dropped` in `tests/cluster/test_retired_sources.py`.
