"""A standby that has forgotten a revoked owner's deletions takes the topic over."""

import unittest

import test_deletions_after_a_fence as fences
from faults import wait_status
from test_standby import TOPIC


class ForgetfulStandbyTest(fences.FenceTest):
    INVENTORY = fences.TakeoverFromARevokedOwner.INVENTORY

    def delete_while_apply_is_away(self) -> list[int]:
        seqs = [self.put(self.revoked, key) for key in ("untouched", "removed")]
        apply = self.start_apply()
        self.wait_applied(untouched="1", removed="1")
        self.end(apply)
        self.revoked.command("delete", TOPIC, "removed")
        return seqs

    def take_over_and_see_what_apply_does(self) -> None:
        self.forget_up_to(self.put(self.revoked, "last"))
        self.reader.wait_ready()
        self.reader.command("take-over", TOPIC)
        self.start_apply()
        wait_status(self.reader, lambda status: not (self.folder / "removed").exists() or
                    any(each["state"] == "failing" for each in status["appliers"]), "it has dealt with the key")


class RaisedGoodSeq(ForgetfulStandbyTest):
    def test_a_deletion_that_it_covers_is_not_missed_in_silence(self) -> None:
        _, low = self.delete_while_apply_is_away()
        high = self.put(self.revoked, "also")
        self.revoke(low)
        self.set_good_seq(high)
        self.put(self.revoked, "brief")
        self.revoked.command("delete", TOPIC, "brief")
        self.take_over_and_see_what_apply_does()


class FenceWithoutAList(ForgetfulStandbyTest):
    def test_the_attackers_deletion_of_a_value_after_the_good_seq_is_not_handed_over(self) -> None:
        good, _ = self.delete_while_apply_is_away()
        self.revoke(good)
        self.set_good_seq(good)  # This discards the list.
        self.take_over_and_see_what_apply_does()
        self.assertTrue((self.folder / "removed").exists())


if __name__ == "__main__":
    unittest.main()
