"""A controller is revoked while its plane, which can deliver by itself, is out of reach."""

import contextlib
import select
import signal
import socket
import socketserver
import threading
import unittest

from faults import FaultTest, links_up, read_config, send_signal, start, stop, wait_status, wipe, write_config
from harness import PATIENCE_S, run, wait_until
from manifests import controller_setting, manifest_version, push, sign
from scripted_client import toruscast


class Cable(socketserver.ThreadingTCPServer):
    """Forwards connections to a node's address, unless it is cut."""

    daemon_threads = True

    def __init__(self, address, cut):
        super().__init__(("127.0.0.1", 0), None)
        host, port = address.rsplit(":", 1)
        self.target, self.cut = (host, int(port)), cut

    def finish_request(self, near, _):
        with contextlib.suppress(OSError), socket.create_connection(self.target) as far:
            while not self.cut.is_set():
                for end in select.select([near, far], [], [], 0.05)[0]:
                    if not (data := end.recv(65536)) or self.cut.is_set():
                        return
                    (far if end is near else near).sendall(data)


class PlaneIsAway(FaultTest):
    def setUp(self):
        super().setUp()
        self.rest, self.plane = self.nodes[:18], self.nodes[18:]
        self.carrier, self.controller, self.inside = self.at(0, 26, 22)
        self.survivors = self.others([self.controller])

    def lay_cables(self):
        """Returns the event that cuts every link between the plane and the rest."""
        cut, cables = threading.Event(), {}
        stop(self.nodes, signal.SIGTERM)
        is_inside = {read_config(node)["listen"]: node in self.plane for node in self.nodes}
        for address in is_inside:
            cables[address] = cable = self.enterContext(Cable(address, cut))
            threading.Thread(target=cable.serve_forever, args=(0.05,), daemon=True).start()
            self.addCleanup(cable.shutdown)
        for node in self.nodes:
            config = read_config(node)
            for neighbour in config["neighbour"]:
                if is_inside[neighbour["address"]] != (node in self.plane):
                    neighbour["address"] = "%s:%d" % cables[neighbour["address"]].server_address
            write_config(node, config)
        start(self.nodes)
        for node in self.nodes:
            wait_status(node, lambda status: status["state"] == "ready" and links_up(status) == 6, "it is well")
        return cut

    def try_to_push(self, change):
        return run("toruscast", "config", "push", change, "--socket", self.carrier.socket, "--timeout", 1)

    def revoke_and_wait_in_vain(self, *options):
        self.stopping = manifest_version(self.carrier) + 1
        self.change = sign(self, options=("--revoke", 26, *options))
        wait_until(lambda: b"back nodes 20, 23, 24, 25." in self.try_to_push(self.change).stderr, "it names them")
        self.assertIn(b"its fence waits", self.carrier.try_command("check").stdout)
        self.assertEqual(manifest_version(self.carrier), self.stopping)

    def assert_all_end_at(self, seq):
        push(self.carrier, self.change)
        for node in self.survivors:
            wait_until(lambda: manifest_version(node) > self.stopping, "it has the fence")
            node.wait_ready()
            node.wait_delivered(26, seq)
            self.assertEqual(node.delivered(26), seq)

    def test_what_it_delivers_while_it_is_cut_off_stands(self):
        cut = self.lay_cables()
        cut.set()
        self.publish(3, source=26, early=True)
        self.revoke_and_wait_in_vain()
        self.publish(3, source=26, early=True)
        self.inside.wait_delivered(26, 6)
        self.assertEqual(self.carrier.delivered(26), 0)
        cut.clear()
        self.assert_all_end_at(6)

    def test_what_it_delivered_before_a_pause_stands(self):
        stop(self.rest)
        self.publish(3, source=26, early=True)
        send_signal(self.plane, signal.SIGSTOP)
        start(self.rest)
        self.revoke_and_wait_in_vain()
        send_signal(self.plane, signal.SIGCONT)
        self.assert_all_end_at(3)

    def test_what_it_delivered_before_a_crash_stands(self):
        stop(self.rest)
        self.publish(1, source=26, early=True)
        self.inside.wait_delivered(26, 1)
        stop(self.plane)
        start(self.rest)
        self.revoke_and_wait_in_vain()
        start(self.plane[:-1])
        self.assert_all_end_at(1)

    def test_a_subscriber_gets_its_good_state_only_once_the_fence_has_come(self):
        push(self.carrier, sign(self, controller_setting(26, topics=["routes"], state_topics=["routes"])))
        for data in (b"good", b"evil"):
            self.controller.publish(data, "--wait", "all", topic="routes")
        stop(self.plane)
        self.revoke_and_wait_in_vain("--good-state-until", 1)
        gaps = []
        subscriber = self.enterContext(toruscast.Subscriber(self.carrier.socket, from_start=True, topics="routes",
                                                            on_gap=gaps.append))
        self.assertIsNone(subscriber.next(0.5))
        start(self.plane[:-1])
        self.assertEqual(subscriber.next(PATIENCE_S).data, b"good")
        wait_until(lambda: subscriber.next(0.1) or gaps, "it has read on")
        self.assertEqual(gaps, [(26, 2, 2)])

    def test_its_state_is_withheld_at_once_and_an_operator_can_give_the_plane_up(self):
        push(self.carrier, sign(self, controller_setting(26, topics=["routes"], state_topics=["routes"])))
        self.controller.publish(b"evil", topic="routes")
        wait_until(lambda: self.carrier.try_command("get", "routes", "k").stdout == b"evil", "it has the value")
        self.assert_fails(self.carrier.try_command("force-fence", "--accept-risk"), "nothing to force")
        stop(self.plane)
        self.revoke_and_wait_in_vain()
        self.assert_fails(self.carrier.try_command("get", "routes", "k"), "withholds all its state")
        later = sign(self, controller_setting(0, max_bytes_per_s=10_000_000))
        self.assert_fails(self.try_to_push(later), "its fence waits")

        self.assert_fails(self.carrier.try_command("force-fence"), "--accept-risk")
        for node in self.rest:
            node.try_command("force-fence", "--accept-risk")  # The last ones may have the fence already.
        for node in self.plane[:-1]:
            wipe(node)
        push(self.carrier, self.change)
        start(self.plane[:-1])
        self.assert_all_end_at(1)
        push(self.carrier, later)


class PowerCutBeforeTheFence(FaultTest):
    def test_the_good_seq_holds_though_the_last_order_has_not_spread(self):
        carrier, controller = self.at(0, 26)
        holders = self.at(17, 20, 24, 25)
        rest = self.others([controller, *holders])
        good = controller.publish(b"good", "--wait", "all", topic="routes")["seq"]
        change = sign(self, options=("--revoke", 26, "--good-state-until", good))
        stop(rest)
        last = controller.publish(b"only four neighbours have it", "--wait", "early")["seq"]
        stop([controller, *holders])
        start(rest)

        def is_revoked():
            run("toruscast", "config", "push", change, "--socket", carrier.socket, "--timeout", 1)
            return manifest_version(carrier) == 2

        wait_until(is_revoked, "the controller has no keys")
        for holder in holders:
            holder.start()
            wait_until(lambda: manifest_version(holder) >= 2, "it knows of the revocation")
            holder.stop()
        stop(rest)
        start([*holders, *rest])
        push(carrier, change)
        carrier.wait_delivered(26, last)
        carrier.wait_ready()
        done = carrier.try_command("get", "routes", "k")
        self.assertEqual(done.stdout, b"good", f"the good seq was dropped: {done.stderr}")


if __name__ == "__main__":
    unittest.main()
