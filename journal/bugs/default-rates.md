# The default rates guarantee almost no retention, and `check` did not say so

**How it showed.** With the default rates and 8 GiB, forty controllers can overwrite a log in 0.6 s. A node that is away for longer
then misses messages. It reports the gap, but nothing had said what the setting risks.

**Found by** a review of the documented limits.

**Cause.** The defaults let any one controller carry the whole load of 3,000 messages of 64 KB a second.

**Not fixed.** No default is safe: that load alone fills 8 GiB in well under a minute, and dividing the rate among the controllers would
throttle a site with one busy controller. `init` now says what the figure means, and `check` says so too while it is under a minute. It is in the README's limits.

**Cost.** None.

**Test.** `test_init_and_check_say_what_the_default_rates_risk` in `tests/cluster/test_site.py`.
