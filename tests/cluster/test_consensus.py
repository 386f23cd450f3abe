"""What docs/design/consensus.md promises of a controller that dies, restarts or is rolled back."""

import json
import re
import shutil
import signal
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import raw_client as raw
from faults import (FaultTest, configure, copy_folder, links_up, read_config, send_signal, start, stop,
                    stream, wait_status, wipe)
from harness import BIN, PATIENCE_S, Node, json_lines, message_line, succeed, wait_until
from manifests import give_manifest


class Rack(FaultTest):
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.controller = self.nodes[0]
        self.acceptors = self.neighbours(self.controller)
        self.rack = [self.controller, *self.acceptors]


class Restart(Rack):
    def force(self, *options):
        return self.controller.try_command("force-recovery", *options)

    def restart_beside(self, answers):
        start([self.controller])
        return wait_status(self.controller, lambda status: f"{answers} have answered" in status["reason"],
                           "it says whom it waits for")

    def test_beside_two_dead_neighbours_it_goes_on_only_when_the_risk_is_accepted(self):
        dead = self.acceptors[:2]
        stop(dead)
        self.publish(50)
        self.assert_fails(self.force("--accept-risk"), "nothing to force")

        stop([self.controller, self.acceptors[2]])
        wipe(self.controller)
        self.restart_beside(3)
        self.assert_fails(self.force("--accept-risk"), "nothing to force")
        start([self.acceptors[2]])  # which cannot catch up beside two dead ones either
        wait_status(self.acceptors[2], lambda status: "force-recovery" in status["reason"], "it names the way on")
        self.assert_fails(self.force("--accept-risk"), "first run force-recovery on each whose status asks for it")
        self.acceptors[2].command("force-recovery", "--accept-risk")
        wait_status(self.controller, lambda status: "force-recovery" in status["reason"], "it names the way on")
        self.assert_fails(self.force(), "message may be lost")
        self.assert_refuses_to_publish(self.controller)

        # It may be between two rounds of its recovery, and then has no answers yet.
        wait_status(self.controller, lambda _: self.force("--accept-risk").returncode == 0, "it is forced")
        self.controller.wait_ready()
        self.publish_after_a_forced_start(50)
        self.assert_delivered(self.others(dead))

        stop([self.controller])  # the consent was for one start
        self.assertEqual(self.restart_beside(4)["state"], "recovering")
        start(dead)
        self.controller.wait_ready()
        self.publish(5)
        self.assert_delivered()

    def test_a_forced_start_leaves_out_seqs(self):
        self.publish(1)
        stop([self.controller, *self.acceptors[:2]])
        self.restart_beside(4)
        wait_status(self.controller, lambda _: self.force("--accept-risk").returncode == 0, "it is forced")
        start(self.acceptors[:2])
        self.controller.wait_ready()
        self.assertGreater(self.controller.publish(b"forced", "--wait", "all")["seq"], 1 << 40)

    def test_beside_one_dead_and_one_reimaged_neighbour_it_needs_no_command(self):
        dead, reimaged = self.acceptors[:2]
        self.publish(50)
        stop([self.controller, dead, reimaged])
        wipe(reimaged)
        start([reimaged, self.controller])
        self.controller.wait_ready()
        self.publish(50)
        self.assert_delivered(self.others([dead]))


class PowerCutBesideTwoDeadNeighbours(Rack):
    CONTROLLERS = (0, 13)
    ADVICE = "`toruscast force-recovery --source 0 --everywhere`"

    def setUp(self):
        super().setUp()
        self.dead, self.alive = self.acceptors[:2], self.acceptors[2:]
        self.elsewhere = self.nodes[13]
        self.publish(5)
        self.assert_delivered()
        stop(self.nodes)
        # It stands in for ssh: each node's folder takes the place of a host.
        self.login = self.dir / "login"
        self.login.write_text(f'PATH="{BIN}:$PATH"; eval "${{2//nodes\\/13/nodes/$1}}"')

    def power_on(self, nodes):
        start(nodes)
        for node in self.alive:
            wait_status(node, lambda status: self.ADVICE in stream(status)["stall"], "it names the command")

    def force_everywhere(self, *options, timeout=PATIENCE_S // 2):
        return self.elsewhere.try_command("force-recovery", "--source", 0, "--everywhere", "--timeout", timeout,
                                          "--rsh", f"bash {self.login}", *options)

    def test_the_other_streams_go_on_and_one_command_mends_it(self):
        self.power_on(self.others(self.dead))
        for node in self.others(self.rack):
            node.wait_ready()
        self.publish(5, source=13)
        self.assert_delivered(self.others(self.dead))
        wait_until(lambda: self.ADVICE.encode()
                   in self.elsewhere.try_command("check", "--torus", "--timeout", "500ms").stdout,
                   "the check names the command")
        self.assert_fails(self.force_everywhere(), "message may be lost")
        self.assert_refuses_to_publish(self.controller)

        done = self.force_everywhere("--accept-risk", "--json")
        self.assertEqual(done.returncode, 0, done)
        recovered = {self.nodes[int(host["host"])]: host["recovered"]
                     for host in map(json.loads, done.stdout.splitlines())}
        self.assertEqual(recovered, {node: node not in self.dead for node in self.rack})
        self.publish_after_a_forced_start(5)
        self.assert_delivered(self.others(self.dead))
        self.assertEqual(self.force_everywhere("--accept-risk").stdout.count(b"needed no force"), 5)

    def test_apply_warns_of_the_jump_and_goes_on_and_a_retry_is_still_known(self):
        self.power_on(self.others(self.dead))
        self.assertEqual(self.force_everywhere("--accept-risk").returncode, 0)
        retry = ("--id", "after:5:job", "--wait", "applied", "--to", 13, "--timeout", PATIENCE_S)
        applying = self.spawn("apply", "--socket", self.elsewhere.socket, "--topic", "launch", "--from-start",
                              "--cursor", self.dir / "cursor", "--count", "6", "--", "true", stderr=subprocess.PIPE)
        seq = self.controller.publish(b"job", *retry)["seq"]
        self.assertIn(f"goes on at seq {seq} after a forced start", applying.communicate(timeout=PATIENCE_S)[1].decode())
        self.assertEqual(applying.returncode, 0)
        self.assertEqual(self.controller.publish(b"job", *retry)["seq"], seq)

    def test_no_node_passes_the_consent_on_to_a_host_that_refuses_the_login(self):
        self.power_on(self.others(self.dead))
        closed = self.alive[0]
        self.login.write_text(f'[ "$1" != {closed.folder.name} ] || exit 255\n' + self.login.read_text())
        self.assert_fails(self.force_everywhere("--accept-risk", timeout=3), "the controller 0 has not recovered")
        for node in self.alive[1:]:
            node.command("force-recovery", "--source", 0, "--if-stalled", "--accept-risk")
        self.assertEqual([stream(node.status())["abstains"] for node in self.alive], [True, False, False, False])
        self.assert_refuses_to_publish(self.controller)

    def test_it_is_no_consent_to_do_without_the_sentinels(self):
        self.power_on([self.controller, *self.alive, self.elsewhere])
        wait_until(lambda: b"forced, but still waits: this controller waits for"
                   in self.force_everywhere("--accept-risk", timeout=5).stdout
                   or "sentinels" in self.controller.status()["reason"], "only the sentinels are missing")
        wait_status(self.controller, lambda status: "force-recovery --help" in status["reason"], "it could be forced")
        done = self.force_everywhere("--accept-risk", timeout=2)
        self.assertRegex(done.stdout.decode(), "not forced: .* sentinels")
        self.assertEqual(done.returncode, 1)


class RestartedNeighbour(Rack):
    def test_all_neighbours_of_a_stopped_controller_can_be_replaced_one_by_one(self):
        self.publish(5)
        self.assert_delivered()
        stop([self.controller])
        for node in self.acceptors:
            stop([node])
            wipe(node)
            start([node])
            self.assert_catching_up_until_caught_up(self.others([self.controller]))
            self.assertFalse(stream(node.status())["forgot"])
        start([self.controller])
        self.controller.wait_ready()
        self.publish(5)
        self.assert_delivered()

    def test_consent_for_another_source_does_not_end_its_wait(self):
        restarted, *dead = self.acceptors[:3]
        stop([restarted, *dead])
        start([restarted])
        wait_status(restarted, lambda status: "force-recovery" in status["reason"], "it names the way on")
        self.assert_fails(restarted.try_command("force-recovery", "--accept-risk", "--source", "1"), "nothing to force")
        restarted.command("force-recovery", "--accept-risk", "--source", "0")
        restarted.wait_ready()

    def test_beside_two_dead_neighbours_it_abstains_until_the_risk_is_accepted(self):
        self.publish(5)
        self.assert_delivered()
        restarted, *dead = self.acceptors[:3]
        stop([restarted, *dead])
        start([restarted])
        status = wait_status(restarted, lambda status: "force-recovery" in status["reason"], "it names the way on")
        self.assertEqual(status["state"], "catching-up")
        restarted.command("force-recovery", "--accept-risk")
        restarted.wait_ready()
        self.publish(5)
        self.assert_delivered(self.others(dead))


class RestoredRack(Rack):
    """The controller and all its neighbours come back from one backup, which is past the budget."""

    def restore_after_three_more_messages(self):
        self.publish(1)
        self.assert_delivered()
        stop(self.rack)
        for node in self.rack:
            copy_folder(node.data, node.folder / "backup")
        start(self.rack)
        self.controller.wait_ready()
        self.publish(3)
        self.assert_delivered()
        stop(self.rack)
        for node in self.rack:
            copy_folder(node.folder / "backup", node.data)

    def keep_a_publish_waiting(self, data: bytes) -> dict:
        """A recovering controller refuses a publish once it has held it for 5 s, and the next takes its place."""
        def answer() -> dict | None:
            began = time.monotonic()
            done = self.controller.try_command("publish", "--topic", "launch", "--json", input=data)
            said = json.loads(done.stdout)
            return None if said.get("outcome") == "refused" and time.monotonic() >= began + 5 else said

        return wait_until(answer, "the controller takes it")

    def expect_it_to_say_that_it_has_forked(self):
        wait_status(self.controller, lambda status: status["state"] == "forked", "it says so")
        check = self.controller.try_command("check")
        self.assertEqual(check.returncode, 2)
        self.assertIn(b"CRITICAL: forked", check.stdout)
        self.assertIn(b'toruscast_state{state="forked"} 1', self.controller.command("metrics"))
        start([self.controller])
        self.controller.wait_ready()

    def test_while_the_rest_is_away_it_adopts_nothing_and_then_it_catches_up(self):
        self.restore_after_three_more_messages()
        send_signal(self.others(self.rack), signal.SIGSTOP)
        start(self.rack)
        wait_status(self.controller, lambda status: "have all of its stream" in status["reason"],
                    "it has its neighbours' chain, and waits for the sentinels")
        self.assert_refuses_to_publish(self.controller)
        send_signal(self.others(self.rack), signal.SIGCONT)
        self.controller.wait_ready()
        self.publish(1)
        self.assert_delivered()

    def test_if_it_is_forced_to_adopt_the_old_chain_it_acknowledges_nothing_and_says_so(self):
        self.restore_after_three_more_messages()
        send_signal(self.others(self.rack), signal.SIGSTOP)
        start(self.rack)
        wait_status(self.controller, lambda status: "sentinels" in status["reason"]
                    and "force-recovery" in status["reason"], "it names the way on")
        self.controller.command("force-recovery", "--accept-risk")
        wait_status(self.controller, lambda status: "ends its recovery" in status["reason"],
                    "it has adopted the backup's chain")
        self.assert_refuses_to_publish(self.controller)
        send_signal(self.others(self.rack), signal.SIGCONT)
        self.expect_it_to_say_that_it_has_forked()
        self.publish(1)
        self.assert_delivered()

    def test_in_a_race_with_the_trees_a_waiting_publish_never_gets_a_used_seq(self):
        self.restore_after_three_more_messages()
        start([self.controller])
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(self.keep_a_publish_waiting, b"new")
            start(self.acceptors)
        self.assertEqual(answer.result(), {"source": 0, "seq": 5})
        self.sent[0].append(b"new")
        self.publish(1)
        self.assert_delivered()


class RestoredBlock(FaultTest):
    """A whole block around the controller comes back from one backup, and is started before the rest."""

    SHAPE = "4x4x4"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.controller = self.nodes[0]
        self.block = self.at(*(node for node in range(64) if all(node // step % 4 != 2 for step in (1, 4, 16))))
        self.publish(1)
        self.assert_delivered()
        stop(self.block)
        for node in self.block:
            copy_folder(node.data, node.folder / "backup")
        start(self.block)
        self.controller.wait_ready()
        for _ in range(6):
            self.publish(1)
            self.assert_delivered()
        stop(self.nodes)
        for node in self.block:
            copy_folder(node.folder / "backup", node.data)
        start(self.block)
        status = wait_status(self.controller, lambda status: "sentinels" in status["reason"]
                             and "force-recovery" in status["reason"], "it has waited, and names the way on")
        self.assertEqual(status["state"], "recovering")

    def test_it_acknowledges_no_seq_that_the_rest_has(self):
        self.assert_refuses_to_publish(self.controller)
        start(self.others(self.block))
        self.controller.wait_ready()
        self.assertEqual(self.controller.publish(b"new")["seq"], 8)
        self.sent[0].append(b"new")
        self.assert_delivered()

    def test_nor_does_it_use_one_if_it_is_forced(self):
        self.controller.command("force-recovery", "--accept-risk")
        seq = self.controller.publish(b"rival", "--wait", "early")["seq"]
        self.assertGreater(seq, 1 << 40, "it has reused a settled seq")
        done = self.nodes[1].try_command("subscribe", "--from-start", "--jsonl", "--count", 2)
        self.assertEqual([line["seq"] for line in json_lines(done.stdout) if "data" in line], [1, seq])
        self.assertIn(f"goes on at seq {seq} after a forced start", done.stderr.decode())

    def test_if_it_is_forced_it_stops_once_the_rest_is_back(self):
        self.assert_fails(self.controller.try_command("force-recovery"), "come back from a backup")
        self.controller.command("force-recovery", "--accept-risk")
        self.controller.publish(b"rival", "--wait", "early")
        start(self.others(self.block))
        wait_status(self.controller, lambda status: status["state"] == "forked", "it says so")
        self.assert_refuses_to_publish(self.controller)
        for node in self.neighbours(self.controller):
            wait_status(node, lambda status: status["state"] != "ready", "it is not ready")

        # The runbook's way out.
        stop([*self.block, self.nodes[42]])
        for node in self.block:
            copy_folder(self.nodes[42].data, node.data)
        start([*self.block, self.nodes[42]])
        self.controller.wait_ready()
        self.publish(1)
        self.assert_delivered()


class PastRetention(FaultTest):
    """The block around the controller comes back while the rest is up, but has trimmed what follows the backup."""

    CONTROLLERS = (0,)
    SKIP_GAPS = False  # so that the block stays behind

    def setUp(self):
        super().setUp()
        self.controller = self.nodes[0]
        self.block = self.at(*self.BLOCK)
        self.rest = self.others(self.block)
        self.publish(1)
        self.assert_delivered()
        stop(self.nodes)
        for node in self.block:
            copy_folder(node.data, node.folder / "backup")
            configure(node, skip_gaps=self.SKIP_GAPS)
        for node in self.nodes:
            configure(node, log=read_config(node)["log"] | {"segment_bytes": 128 << 10, "retain_bytes": 1 << 20})
        start(self.nodes)
        self.controller.wait_ready()
        for _ in range(10):
            self.publish(4, size=50_000)
            for node in self.nodes:
                wait_status(node, self.has_everything, "it keeps up")
        for node in self.rest:
            wait_until(lambda: node.dump()[0]["seq"] > 3, "it has trimmed")

        stop(self.block)
        for node in self.block:
            copy_folder(node.folder / "backup", node.data)
        start(self.block[1:])
        for node in self.block[1:]:
            wait_status(node, lambda status: all(link["up"] or link["neighbour"] == 0 for link in status["links"]),
                        "it has met the rest")
        start([self.controller])


class RestoredPastRetentionOnASmallTorus(PastRetention):
    SHAPE = "4x3"
    BLOCK = [node for node in range(12) if node % 4 != 2]

    def test_no_node_of_it_stays_ready(self):
        time.sleep(10)
        ready = [node.folder.name for node in self.block if node.status()["state"] == "ready"]
        self.assertEqual(ready, [], "these are ready with the old values")


class RestoredPastRetention(PastRetention):
    SHAPE = "4x4x4"
    BLOCK = [node for node in range(64) if all(node // step % 4 != 2 for step in (1, 4, 16))]

    def test_it_acknowledges_nothing(self):
        status = wait_status(self.controller, lambda status: status["state"] in ("ready", "forked")
                             or "from a backup" in status["reason"], "it has recovered, or says why not")
        self.assertNotEqual(status["state"], "ready", "it would give out seq 2, and that seq is taken")
        self.assert_refuses_to_publish(self.controller)
        for node in self.block[1:]:
            status = wait_status(node, lambda status: stream(status)["lag_entries"] > 0, "it knows that it is behind")
            self.assertNotEqual(status["state"], "ready")

        # The runbook's way out.
        stop([*self.block, self.nodes[42]])
        for node in self.block:
            copy_folder(self.nodes[42].data, node.data)
        start([*self.block, self.nodes[42]])
        self.controller.wait_ready()
        self.publish(1)
        for node in self.nodes:
            wait_status(node, self.has_everything, "it has the next message")


class RestoredPastRetentionAndSkipping(PastRetention):
    SHAPE, BLOCK = RestoredPastRetention.SHAPE, RestoredPastRetention.BLOCK
    SKIP_GAPS = True

    def test_if_it_takes_an_order_that_has_the_next_unused_seq(self):
        answer = json.loads(self.controller.try_command("publish", "--jsonl", input=message_line(b"new")).stdout)
        self.assertTrue(answer.get("seq") == 42 or answer.get("outcome") == "refused", answer)
        for node in self.block[1:]:
            node.wait_delivered(0, 41)
            self.assertEqual(stream(node.status())["alarm"], "")


class ReplacedController(Rack):
    def test_the_old_copy_answers_what_it_had_admitted_once_it_has_forked(self):
        self.publish(1)
        stop(self.acceptors)
        client = self.enterContext(raw.RawClient(self.controller))
        client.send(raw.publish_frame(b"admitted, and never sent"))
        wait_status(self.controller, lambda status: links_up(status) == 0, "it is alone")
        self.controller.status()  # so a whole turn has passed since the publish
        send_signal([self.controller], signal.SIGSTOP)
        self.addCleanup(send_signal, [self.controller], signal.SIGCONT)

        # The replacement has another port, and the neighbours are told so only while it runs.
        replacement = Node(self.dir / "replacement")
        replacement.folder.mkdir()
        for name in ("config.toml", "manifest", "node.key", "signing.key"):
            shutil.copy(self.controller.folder / name, replacement.folder)
        old = read_config(self.controller)["listen"]
        host, port = old.rsplit(":", 1)
        new = f"{host}:{int(port) + 1}"
        configure(replacement, listen=new)
        self.redirect(old, new)
        self.addCleanup(replacement.reap)
        replacement.start()
        replacement.wait_ready()
        stop([replacement, *self.acceptors])
        self.redirect(new, old)

        send_signal([self.controller], signal.SIGCONT)
        self.assertIn(b"forked", client.expect(raw.UNKNOWN))

    def redirect(self, old, new):
        for node in self.acceptors:
            node.config.write_text(node.config.read_text().replace(f'"{old}"', f'"{new}"'))
        start(self.acceptors)


class DeadController(Rack):
    """The acceptors on +x, +y and +z are the only way into a corner of the torus."""

    SHAPE = "5x5x5"

    def cut(self, node, port):
        """The node comes to expect another key of that neighbour."""
        neighbour = next(link["neighbour"] for link in node.status()["links"] if link["port"] == port)
        site = shutil.copytree(self.dir / "site", node.folder / "site", ignore=shutil.ignore_patterns("hosts"))
        keys = site / f"keys/{neighbour}.toml"
        wrong = succeed("toruscast", "key", "make", "node", site / "wrong.key").decode().strip()
        keys.write_text(re.sub("(?m)^node = .*", wrong, keys.read_text()))
        succeed("toruscast", "init", site / "inventory.toml", "--stopped")
        stop([node])
        give_manifest(node, (site / "manifests/installed").read_text())
        start([node])
        wait_status(node, lambda status: links_up(status) == 5 and status["state"] == "ready", "it is back")

    def test_an_acknowledged_message_reaches_every_node_though_it_and_an_acceptor_stay_down(self):
        self.publish(1)
        # What the two send towards +y and +z is lost, as if they had died before it left them.
        for node, port in [(5, "-y"), (25, "-z"), (6, "-y"), (26, "-z")]:
            self.cut(self.nodes[node], port)
        self.publish(20)
        dead = self.at(0, 1)
        stop(dead)
        self.assert_delivered(self.others(dead))
        self.assertEqual({stream(node.status())["alarm"] for node in self.others(dead)}, {""})


if __name__ == "__main__":
    unittest.main()
