"""`publish --after` for a message whose key has passed to another controller."""

import json
import signal
import subprocess
import unittest

from faults import stop
from harness import PATIENCE_S, run, succeed, wait_until
from manifests import change_manifest, controller_setting, manifest_version, push, sign
from test_orders import toruscast, until_there_is
from test_waiting_orders import WaitingTest
from verdicts import verdict_on

KEEPS_TABLES = {"topics": ["launch", "tables"], "state_topics": ["tables"]}
STANDS_BY = {"topics": ["launch"], "state_topics": [], "standby_topics": ["tables"]}


class OtherOwners(WaitingTest):
    TABLES = "tables"

    def status_of(self, source, seq):
        return verdict_on((source, seq), self.node).status

    def start_remover(self):
        """Its program notes each key, and ends a deletion only once the file `go` exists."""
        program = (f'echo "$TORUSCAST_KIND $TORUSCAST_KEY" >>"$1"; if [ "$TORUSCAST_KIND" = deleted ]; then '
                   f'{until_there_is(self.go).decode()}; echo removed >>"$1"; fi')
        return self.spawn("apply", "--socket", self.node.socket, "--topic", "tables", "--deletions",
                          "--cursor", self.dir / "tables", "--", "sh", "-c", program, "sh", self.notes)

    def install_a_rule_and_stop(self):
        remover = self.start_remover()
        seq = int(self.table(key="rule").split(":")[1])
        toruscast.applied(seq, self.nodes[0].socket, timeout=PATIENCE_S, nodes="8")
        self.wait_for("state rule")
        remover.terminate()
        remover.wait()

    def delete_the_rule(self, source):
        seq = json.loads(self.nodes[source].command("delete", "tables", "rule", "--json"))["seq"]
        self.node.wait_delivered(source, seq)
        return seq

    def test_a_deletion_from_before_a_takeover_must_be_carried_out(self):
        change_manifest(self, controller_setting(0, **KEEPS_TABLES), controller_setting(4, standby_topics=["tables"]))
        self.install_a_rule_and_stop()
        deletion = self.delete_the_rule(0)
        self.nodes[4].command("take-over", "tables")
        self.start_remover()
        self.start_apply()
        self.wait_for("deleted rule")
        order = self.launch("job", f"0:{deletion}")
        self.assertEqual(self.status_of(0, deletion), "waiting")
        self.go.touch()
        self.assertEqual(self.result(order).outcome, "succeeded")
        self.assertEqual(self.handed()[-2:], ["removed", "job"])

    def test_a_trial_that_a_takeover_has_ended_does_not_stand_in_for_a_value_that_failed(self):
        change_manifest(self, controller_setting(0, **KEEPS_TABLES), controller_setting(4, standby_topics=["tables"]))
        installer = self.start_installer()
        self.start_apply()
        self.table(b'echo old >>"$1"')
        self.wait_for("old")
        failed = int(self.table(b"exit 2").split(":")[1])
        toruscast.applied(failed, self.nodes[0].socket, timeout=PATIENCE_S, nodes="8")
        (self.dir / "tried").write_bytes(b":")
        rollout = self.spawn("rollout", "--socket", self.nodes[0].socket, "tables", "table", self.dir / "tried",
                             "--stage", "8", "--soak", "600", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.assertTrue(any(b"soaking" in line for line in rollout.stdout))
        installer.send_signal(signal.SIGSTOP)  # so that it cannot go back yet
        self.nodes[4].command("take-over", "tables")
        self.node.wait_delivered(4, self.nodes[4].delivered(4))
        order = self.launch("job", f"0:{failed}")
        self.assertNotEqual(self.status_of(0, failed), "applied")
        installer.send_signal(signal.SIGCONT)
        self.assert_unmet(order, "job", "exit code 2")

    def test_a_deletion_that_apply_has_declined_fails_the_job(self):
        change_manifest(self, controller_setting(0, **KEEPS_TABLES), controller_setting(4, **KEEPS_TABLES))
        self.install_a_rule_and_stop()
        stop([self.nodes[0]])
        push(self.nodes[4], sign(self, options=["--revoke", 0]))
        deletion = self.delete_the_rule(4)
        self.start_remover()
        self.start_apply()
        self.assert_unmet(self.launch("job", f"4:{deletion}"), "job", "can no longer tell")

    def test_an_older_table_does_not_stand_in_for_one_that_a_takeover_has_left_out(self):
        change_manifest(self, controller_setting(0, **KEEPS_TABLES), controller_setting(4, **STANDS_BY))
        self.nodes[4].command("take-over", "tables")
        self.table(b'echo old >>"$1"', through=4)
        self.nodes[0].command("take-over", "tables")
        table = self.table()
        self.node.wait_delivered(0, int(table[2:]))
        stop([self.nodes[0]])
        push(self.nodes[4], sign(self, options=["--revoke", 0]))
        self.nodes[4].command("take-over", "tables", "--accept-risk")
        self.start_installer()
        self.start_apply()
        self.wait_for("old")
        fence = next(kept["fence"] for kept in self.node.status()["kept"] if kept.get("fence"))
        receipt = wait_until(lambda: self.node.try_command("good-state", "--source", 0, "--until", table[2:],
                                                           fence).stdout, "it vouches").decode().strip()
        succeed("toruscast", "config", "show", "--save", self.dir / "base", "--socket", self.node.socket)
        version = manifest_version(self.node)
        change = sign(self, options=["--base", self.dir / "base", "--state-of", 0, "--good-state-until", receipt])
        run("toruscast", "config", "push", change, "--socket", self.nodes[4].socket)  # It exits 1 for this topic.
        wait_until(lambda: manifest_version(self.node) > version, "the good seq is in force")
        self.assert_unmet(self.launch("job", table), "job", "a take-over may have left it out")

    def test_a_value_that_was_dropped_before_its_source_became_a_standby_fails_the_job(self):
        change_manifest(self, controller_setting(0, **KEEPS_TABLES), controller_setting(4, **KEEPS_TABLES))
        self.table(b'echo old >>"$1"')
        table = self.table(through=4)
        change_manifest(self, controller_setting(4, **STANDS_BY, drop_state_topics=["tables"]))
        self.start_installer()
        self.start_apply()
        self.wait_for("old")
        self.assert_unmet(self.launch("job", table), "job", "left it out")


class RiskyTakeover(WaitingTest):
    TABLES = "tables"
    CONTROLLERS = (0, 2, 4)

    def test_a_table_that_a_risky_takeover_has_copied_counts_and_so_does_a_later_one(self):
        change_manifest(self, controller_setting(0, **KEEPS_TABLES), controller_setting(4, **STANDS_BY),
                        controller_setting(2, **STANDS_BY))
        table = self.slow_table()
        self.nodes[2].command("take-over", "tables")
        lost = self.table(key="other", through=2)
        self.node.wait_delivered(2, int(lost[2:]))
        stop([self.nodes[2]])
        push(self.nodes[4], sign(self, options=["--revoke", 2]))
        self.assert_fails(self.nodes[4].try_command("take-over", "tables"), "--accept-risk")
        self.nodes[4].command("take-over", "tables", "--accept-risk")
        self.start_installer()
        self.start_apply()
        self.launch("job", table)
        self.assert_released("job")
        self.table(b'echo later >>"$1"', through=4)
        self.wait_for("later")
        self.assertEqual(self.result(self.launch("next", table)).outcome, "succeeded")
        self.assert_unmet(self.launch("void", lost), "void", "revoked")


if __name__ == "__main__":
    unittest.main()
