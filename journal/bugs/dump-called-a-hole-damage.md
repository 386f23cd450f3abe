# `log dump` called a sound log damaged

**Found by** an independent check of a record of clients.

**How it showed.** A reimaged node had gone on after `skip-gap`, and `log dump` said "the log is damaged". An operator might replace a good disk for that.

**Cause.** The command took every hole for damage, but a leap leaves one too.

**Fix.** If the scan has found nothing wrong with the files, it says that they are sound and that entries are lacking. It still exits 1, since the list has a hole that may yet be filled.

**Cost.** None.

**Test.** `LogDump.DoesNotCallTheHoleOfALeapDamage`.
