# The example units started a daemon that had been stopped

**How it showed.** `systemctl stop toruscastd` did not hold on a node whose routes or Slurm unit restarted. During seeding, the daemon started on the emptied folder, and the copy then spoiled its log.

**Found by** a model that had not written the code, under a real systemd.

**Cause.** Both units had `Wants=toruscastd.service` and `Restart=always`.

**Fix.** They only come `After=` the daemon.

**Test.** `test_none_starts_a_daemon_that_an_operator_has_stopped` in `tests/cluster/test_units.py`. It reads the units. `tests/cluster/test_systemd.py` seeds a node under a real systemd, and fails if `Wants=` is put back.
