"""A node mends several damaged files as it does one."""

import os
import signal
import unittest

from harness import ClusterTest, json_lines, message_line, wait_until
from manifests import change_manifest, controller_setting


def damage(file, at):
    with open(file, "r+b") as opened:
        opened.seek(at)
        opened.write(b"damaged")


class DoubleDamage(ClusterTest):
    def test_an_entry_and_the_version_that_added_its_controller(self):
        node, added = self.nodes[8], self.nodes[1]
        change_manifest(self, controller_setting(1, topics=["launch"]))
        added.wait_ready()
        values = [os.urandom(2000) for _ in range(5)]
        for value in values:
            added.publish(value, "--wait", "all")
        node.stop(signal.SIGTERM)
        (segment,) = [file for file in node.data.glob("segment-*") if values[2][:50] in file.read_bytes()]
        damage(segment, segment.read_bytes().find(values[2][:50]))
        damage(node.data / "manifest-00000002", 60)
        node.start()
        node.wait_ready()
        added.publish(b"last", "--wait", "all")
        rows = json_lines(node.command("subscribe", "--topic", "launch", "--from-start", "--jsonl", "--count", 5))
        self.assertEqual([row.get("seq") for row in rows], [1, 2, 3, 4, 5])

    def test_all_files_of_state_once_one_has_been_found_out(self):
        node = self.nodes[8]
        data = os.urandom(32 * 1024)  # too large for a pack
        self.nodes[0].publish_lines(message_line(data, topic="routes", key=f"k{n}") for n in range(20))

        def files():
            return {file: file.read_bytes() for file in node.data.glob("state-*")}

        sound = wait_until(lambda: len(found := files()) == 20 and all(found.values()) and found, "they are saved")
        for file in sound:
            damage(file, 0)

        def is_mended():
            node.try_command("get", "routes", "k0")
            return all(file.exists() and file.read_bytes() == content for file, content in sound.items())

        wait_until(is_mended, "all are sound again")

    def test_all_values_of_a_pack_once_one_has_been_found_out(self):
        node = self.nodes[8]
        values = [os.urandom(100) for _ in range(60)]
        self.nodes[0].publish_lines(message_line(data, topic="routes", key=f"k{n}") for n, data in enumerate(values))

        def places():
            try:
                files = {file: file.read_bytes() for file in node.data.glob("state-*")}
            except FileNotFoundError:
                return None
            found = [(file, held.find(data)) for data in values for file, held in files.items() if data in held]
            return len(found) == len(values) and found

        saved = wait_until(places, "they are saved")
        self.assertTrue(any(file.name.startswith("state-pack-") for file, _ in saved))
        for file, at in saved:
            damage(file, at)

        def is_mended():
            self.assertIn(node.try_command("get", "routes", "k0").stdout, (b"", values[0]))
            return places()

        wait_until(is_mended, "all are sound again")


if __name__ == "__main__":
    unittest.main()
