# A controller did not name its stream while three neighbours were silent

**Found by** an independent test of the core.

**How it showed.** Three neighbours of a controller were paused or mute, and its stream stood for 10 s. `status` named no stall. Beside mute neighbours, whose links stay up, `check` was only WARNING. That breaks M7 and M4.

**Cause.** The controller reported that too few neighbours answered, in place of the stall and not beside it.

**Fix.** It names the stall whenever an entry has waited 5 s for its neighbours.

**Test.** `test_a_controller_names_its_stream_beside_three_paused_neighbours` in `tests/cluster/test_stalled_stream.py`.
