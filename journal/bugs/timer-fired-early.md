# A timer was given a time in the future

**Who found it.** A build crashed on a `std::clamp` whose bounds had crossed. The result was then clamped, and the cause stayed.

**How it showed.** A request for a spare must not lose a turn at each hop, so `SpareFamily` fired its timer at `now` plus half a round trip. The timer kept that time. Its next decay ran backwards, and its timeout could pass the bound of 2 s.

**The fix.** `OverdueTimer::fire` takes the lead apart from the time. `OverdueTimerThatFiresEarly` is its test.

**Why that had been held back.** `StormBesideSlowLiars` failed with it. That test never depended on the timer. It counts deliveries in the half second in which the nodes take the bulk path, and [they could stall there](stalls-on-the-way-to-the-bulk-path.md) for one or two ticks. Any change of timing drew anew which of its four runs stalled. The test is unchanged.

**Cost.** We measured none.
