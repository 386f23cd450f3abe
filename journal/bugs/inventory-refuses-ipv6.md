# `init` refused IPv6 addresses

**How it showed.** It complained of a colon, although the daemon can use such addresses.

**Found by** an independent test of users' files.

**Cause.** `addresses` was read as a list of host names.

**Fix.** It may have colons. Each such address is checked, spelt in one way so that repeats show, and put in brackets before its port.

**Cost.** None.

**Test.** `test_addresses_may_be_ipv6` in `tests/cluster/test_inventory_slips.py`. It starts no daemon.
