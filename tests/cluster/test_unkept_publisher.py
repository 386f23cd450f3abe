"""`get` denies no key of a controller that publishes a topic and does not keep it."""

import unittest

from faults import begin_again, copy_folder, stop
from harness import ClusterTest, wait_until
from manifests import change_manifest, controller_setting


class UnkeptPublisher(ClusterTest):
    def test_an_old_disk_denies_no_key_if_the_publisher_has_been_off_since_before_the_topic_was_state(self):
        keeper, publisher, node = self.nodes[0], self.nodes[4], self.nodes[8]
        begin_again(self, *(controller_setting(host, topics=["launch"], state_topics=[]) for host in (0, 4)))
        node.stop()
        copy_folder(node.data, node.folder / "backup")
        node.start()
        change_manifest(self, controller_setting(4, topics=["launch", "routes"]))
        publisher.publish(b"two", "--wait", "all", topic="routes", key="rack-2")
        stop([publisher])
        change_manifest(self, controller_setting(0, topics=["launch", "routes"], state_topics=["routes"]),
                        nodes=[keeper, node])
        keeper.publish(b"one", topic="routes", key="rack-1")
        node.stop()
        copy_folder(node.folder / "backup", node.data)
        node.start()

        def knows_the_publisher():
            done = node.try_command("get", "routes", "rack-2", "--json")
            self.assertEqual(done.stdout, b"", done)
            return b"does not keep it" in done.stderr

        wait_until(knows_the_publisher, "it names the controller that may have the key")


if __name__ == "__main__":
    unittest.main()
