# With a tiny log, a controller crept along for a node that had already lost the messages

**How it showed.** Simulator seeds 491 and 1853 failed or passed with any change of timing: "source has not answered its client". In seed 1853 one faulty node skipped again and again,
and the controller sent at its guaranteed rate for as long as it did.

**Found by** the simulator.

**Cause.** The [backstop](overload-loses-messages.md) lets a node lack a share of at least 1 MiB, and those worlds keep at most 256 KiB. So a node at the backstop was far past retention.
Each skip counted as progress, so the controller never gave it up, and the wait saved nothing.

**Fix.** There is no backstop if `retain_bytes` is less than the least share. The control law still applies.

We first let the simulator wait for as long as a controller named a faulty node and some source still acknowledged. That hid the cause and gave every source more time, and it is removed.
We did not lower the least share: one share passes in each round at most, so a smaller one would slow the controller even when all nodes keep up.

**Cost.** With such a log, a slow minority is not waited for at all. The promise that no advancing node falls past retention already took 3.2 MiB for each controller.

**Test.** `TinyRetention.ANodeThatLacksMoreThanTheLogsKeepHoldsNothingBack`, and the two seeds.
