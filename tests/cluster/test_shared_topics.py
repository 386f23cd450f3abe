"""Topics that two controllers may publish, before, after or without standbys."""

import os
import unittest

from faults import begin_again, configure, wipe
from harness import ClusterTest, known_issue, message_line, run, succeed, wait_until
from manifests import change_manifest, controller_setting, edit_inventory, push, sign

KEEPER = {"topics": ["launch", "locks"], "state_topics": ["locks"]}


class SharedTopics(ClusterTest):
    CONTROLLERS = (0, 4, 8)

    def setUp(self):
        super().setUp()
        self.first, self.second, self.third = (self.nodes[each] for each in self.CONTROLLERS)

    def reinstall(self, node):
        node.stop()
        wipe(node)
        keys = b""
        for use in ("node", "signing"):
            (node.folder / f"{use}.key").unlink()
            keys += succeed("toruscast", "key", "make", use, node.folder / f"{use}.key")
        (self.dir / f"site/keys/{self.nodes.index(node)}.toml").write_bytes(keys)

    def test_the_next_keeper_finds_keys_absent_once_the_oldest_is_revoked_and_its_successor_does_not(self):
        def lock(node, key):
            return node.try_command("txn", "locks", "--put", f"{key}=-", "--if", f"{key}=0")

        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, **KEEPER))
        good = self.first.publish(b"held", "--wait", "all", topic="locks", key="good")["seq"]
        push(self.second, sign(self, options=["--revoke", "0", "--good-state-until", good]))
        self.assert_fails(lock(self.second, "good"), "under source 0")
        self.assertEqual(lock(self.second, "a").returncode, 0)

        self.reinstall(self.first)
        push(self.second, sign(self))
        self.first.start()
        self.first.wait_ready()
        self.assert_fails(lock(self.first, "b"), "only source 4")
        self.assertEqual(lock(self.second, "b").returncode, 0)

    def replace_the_twelfth_topic(self) -> None:
        for last in ("old", "new"):
            topics = [*"abcdefghijk", last]
            change_manifest(self, controller_setting(0, topics=topics, state_topics=topics,
                                                     drop_state_topics=["old" if last == "new" else "routes"]),
                            controller_setting(4, topics=["launch"], state_topics=[], standby_topics=topics,
                                               drop_state_topics=["old" if last == "new" else "routes"]))

    def test_a_twelfth_topic_that_replaces_another_can_be_taken_over(self):
        self.replace_the_twelfth_topic()
        self.second.command("take-over", "new")

    @known_issue("only source 0 can tell")
    def test_a_younger_keeper_finds_a_key_absent(self) -> None:
        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, **KEEPER))
        self.second.command("txn", "locks", "--put", "k=-", "--if", "k=0")

    def test_one_of_two_keepers_becomes_a_standby_only_if_it_gives_its_keys_up(self):
        def try_to_sign(**values):
            inventory = edit_inventory(self.dir / "site", controller_setting(4, **values))
            return run("toruscast", "config", "sign", inventory, "--dry-run")

        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, **KEEPER))
        self.assert_fails(try_to_sign(state_topics=[], standby_topics=["locks"]), "a standby would delete its keys")
        self.assertIn(b"DELETE the state of the topic locks", try_to_sign(drop_state_topics=["locks"]).stdout)

    def test_a_publisher_that_does_not_keep_the_topic_counts_after_the_last_standby_has_left(self):
        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, standby_topics=["locks"]))
        self.first.publish(b"old", topic="locks")
        change_manifest(self, controller_setting(4, standby_topics=[]))
        change_manifest(self, controller_setting(8, topics=["launch", "locks"], state_topics=[]))
        self.third.publish(b"new", "--wait", "all", topic="locks")
        node = self.nodes[1]
        for command in (["get", "locks", "k"], ["get", "locks", "other"], ["list", "locks"]):
            self.assertEqual(node.try_command(*command).returncode, 1)
            wait_until(lambda: b"source 8 may publish this topic" in node.try_command(*command).stderr, "it says why")
        self.assertEqual(wait_until(lambda: node.try_command("get", "locks", "k", "--source", 0).stdout, "it serves"),
                         b"old")
        self.assertEqual(node.command("apply", "--topic", "locks", "--cursor", self.dir / "cursor", "--from-now",
                                      "--count", 1, "--", "cat"), b"old")

    def test_a_keeper_that_is_behind_on_a_revoked_one_does_not_take_its_successors_lock(self):
        begin_again(self, controller_setting(0, **KEEPER), controller_setting(4, **KEEPER),
                    log={"retain_bytes": 10 << 20}, skip_gaps=False)
        self.second.publish(b"", "--wait", "all")
        self.reinstall(self.second)
        push(self.first, sign(self, options=["--revoke", "4", "--successor"]))
        self.second.start()
        self.second.wait_ready()
        held = self.second.publish(b"held", topic="locks")["seq"]

        def logs_have_turned_over():
            self.second.publish_lines(message_line(os.urandom(60_000)) for _ in range(40))
            self.second.publish(b"", "--wait", "all")
            return all(line["source"] != 4 or line["seq"] > held for node in self.nodes for line in node.dump())

        wait_until(logs_have_turned_over, "no log has the lock's message")
        self.first.stop()
        wipe(self.first)
        configure(self.first, skip_gaps=False)  # so that it stays behind
        self.first.start()
        wait_until(lambda: self.first.try_command("publish", "--topic", "locks").returncode == 0, "it has recovered")
        self.assert_fails(self.first.try_command("txn", "locks", "--put", "k=-", "--if", "k=0"),
                          "has not caught up with source 4")


if __name__ == "__main__":
    unittest.main()
