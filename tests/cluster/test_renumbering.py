"""The procedure of docs/guide/renumbering.md. `self.nodes` stays in the order of the old ids."""

import random
import signal
import subprocess
import tomllib
import unittest

from faults import (FaultTest, configure, copy_folder, links_up, read_config, send_signal, start, stop,
                    stream, wait_status, wipe)
from harness import BIN, PATIENCE_S, message_line, run, succeed, wait_until
from manifests import controller_setting, edit_inventory, setting
from test_site import SiteTest

LEADS = "the entry that ends its recovery"
ENDED = "has ended epoch 1"
CONTROLLER = """
[[controller]]
host = "cn{0}"
source = {0}
topics = ["launch", "routes", "policy"]
state_topics = ["routes", "policy"]
"""
INVENTORY = """
cluster = "halvard"
epoch = 1
shape = "3x3x3"
hosts = "cn[0-26]"
addresses = "127.{}.{}.[1-27]"
data_dir = "data"
allow_volatile_log = true
socket = "client.sock"
pid_file = "pid"
""" + "".join(map(CONTROLLER.format, FaultTest.CONTROLLERS))


def with_other_neighbours():
    """New ids, by which node 0 keeps its own and none of its neighbours."""
    new_id = list(range(27))
    for old, beside_it in zip((4, 8, 10, 13, 15, 21), (1, 2, 3, 6, 9, 18)):
        new_id[old], new_id[beside_it] = beside_it, old
    return new_id


def receipt_of(controller, *options):
    said = controller.command("end-epoch", "--epoch", read_config(controller)["epoch"], "--timeout", PATIENCE_S, *options)
    return tomllib.loads(said.decode().splitlines()[-1])["receipt"]


def files_of(node):
    return {node.folder / name: (node.folder / name).read_text() for name in ("config.toml", "manifest")}


def restore(files):
    for each in files:
        for file, text in each.items():
            file.write_text(text)


class RenumberingTest(FaultTest, SiteTest):
    INVENTORY = INVENTORY
    NODES = 27

    def setUp(self):
        super().setUp()
        self.receipts = {}
        self.addresses = []
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
            self.addresses.append(read_config(node)["listen"].split(":")[0])
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()

    def end_epoch(self, *options, sources=FaultTest.CONTROLLERS):
        for source in sources:
            self.nodes[source].wait_ready()
            self.receipts[source] = receipt_of(self.nodes[source], *options)
            self.sent[source].append(b"")

    def try_init(self, *edits):
        """If it is refused, the inventory stays as it was."""
        before = self.inventory.read_text()
        done = run("toruscast", "init", edit_inventory(self.inventory.parent, *edits), "--stopped")
        if done.returncode != 0:
            self.inventory.write_text(before)
        return done

    def install(self, *edits, nodes=None):
        done = self.try_init(*edits)
        self.assertEqual(done.returncode, 0, done)
        for node in nodes or self.nodes:
            self.push(node)

    def renumber(self, new_id, nodes=None):
        self.install(self.renumbering(new_id), nodes=nodes)

    def renumbering(self, new_id):
        """Each machine keeps its address, its keys and its disk."""
        def edit(inventory):
            order = sorted(range(27), key=new_id.__getitem__)
            inventory.update(epoch=inventory["epoch"] + 1, hosts=",".join(f"cn{old}" for old in order),
                             addresses=",".join(self.addresses[old] for old in order))
            for listed in inventory["controller"]:
                setting(receipt=self.receipts.get(listed["source"]))(listed)
        return edit

    def publish_on_both(self, count):
        for source in self.CONTROLLERS:
            self.nodes[source].wait_ready()
            self.publish(count, source)

    def wait_until_it_leads_or_says(self, controller, advice):
        """Returns its reason. With only its neighbours up, it leads but cannot become ready."""
        return wait_status(controller, lambda status: status["state"] == "ready" or LEADS in status["reason"] or
                           advice in status["reason"], "it has its neighbours' answers")["reason"]

    def assert_refuses_to_start(self, node, advice):
        """It must say why, and leave its log as it was."""
        before = {file: file.read_bytes() for file in node.data.glob("*")}
        node.reap()
        with open(node.folder / "start.log", "wb") as log:
            node.by_hand = subprocess.Popen([BIN / "toruscastd", "--config", node.config], stderr=log)
        wait_until(lambda: node.by_hand.poll() is not None or node.try_command("status").returncode == 0,
                   "it answers or exits")
        self.assertIsNotNone(node.by_hand.poll(), "it starts")
        self.assertIn(advice, (node.folder / "start.log").read_text())
        self.assertEqual({file: file.read_bytes() for file in node.data.glob("*")}, before)

    def stage_messages_and_cut_the_power(self):
        controller, acceptors = self.nodes[0], self.neighbours(self.nodes[0])
        stop(self.others([controller, *acceptors]))
        self.publish(3, early=True)
        stop([controller, *acceptors])


class Renumbering(RenumberingTest):
    def test_streams_go_on_and_a_node_that_missed_it_all_is_refused_until_it_is_told(self):
        self.publish_on_both(5)
        absent = self.nodes[13]
        self.assert_delivered()
        stop([absent])
        present = self.others([absent])
        self.publish_on_both(5)
        self.end_epoch("--wait", 26)
        stop(present, signal.SIGTERM)

        self.renumber(random.Random(1).sample(range(27), 27), present)
        start(self.nodes)
        self.publish_on_both(5)
        self.assert_delivered(present)

        def is_told(status):
            return any("node 13 is still at epoch 1" in link["problem"] for link in status["links"])

        stale = wait_status(absent, is_told, "it is told of its stale epoch")
        self.assertEqual([link["connects"] + link["copies"] for link in stale["links"]], [0] * 6)
        self.assertEqual((stale["state"], stale["budget_left"]), ("catching-up", -4))
        self.assertEqual(stream(stale)["delivered"], 5)

        stop([absent])
        self.push(absent)
        start([absent])
        self.assert_catching_up_until_caught_up([absent])
        self.assert_delivered()

    def test_new_neighbours_that_were_behind_cannot_make_a_wiped_controller_reuse_a_seq(self):
        self.publish_on_both(5)
        self.assert_delivered()
        controller, behind = self.nodes[0], self.at(4, 8, 10, 13, 15, 21)
        # Six nodes down at once would stall others, so their disks are put back instead.
        stop(behind)
        for node in behind:
            copy_folder(node.data, node.folder / "snapshot")
        start(behind)
        self.publish(5)
        self.end_epoch()
        stop(self.nodes, signal.SIGTERM)
        for node in behind:
            copy_folder(node.folder / "snapshot", node.data)
        self.renumber(with_other_neighbours())
        wipe(controller)

        # All six have sound disks, and all believe that the stream ends at 5.
        start([controller, *behind])

        def has_heard_them(status):
            has_quorum = "resume_after" in status["reason"] or status["state"] != "recovering"
            return has_quorum and links_up(status) == 6 and stream(status)["delivered"] == 5

        waiting = wait_status(controller, has_heard_them, "its new neighbours have answered")
        self.assert_refuses_to_publish(controller)
        self.assertEqual(waiting["state"], "recovering")

        start(self.others([controller, *behind]))
        self.publish_on_both(5)
        self.assert_delivered()

    def test_after_a_power_cut_the_old_epoch_recovers_what_is_only_staged(self):
        self.publish_on_both(5)
        self.assert_delivered()
        controller, acceptors = self.nodes[0], self.neighbours(self.nodes[0])
        stop(self.others([controller, *acceptors]))
        self.publish(3, early=True)
        stop([controller, *acceptors])
        wipe(controller)
        said = b"".join(run("toruscast", "log", "dump", "--data", node.data).stderr for node in acceptors)
        self.assertIn(b"source 0: seq 6 to 8 are not yet delivered here", said)

        start(self.nodes)
        self.publish_on_both(1)
        self.end_epoch()
        stop(self.nodes, signal.SIGTERM)
        self.renumber(random.Random(1).sample(range(27), 27))
        start(self.nodes)
        self.publish_on_both(5)
        self.assert_delivered()

    def assert_no_daemon_begins_the_new_epoch_and_the_old_has_everything(self, resume_after):
        """Source 0 has not ended the epoch. Its former neighbours need not be started for that to show."""
        for stand_in in ({"resume_after": resume_after}, {"resume_after": resume_after, "first_epoch": 2}):
            before = self.files()
            done = self.try_init(self.renumbering(with_other_neighbours()), controller_setting("cn0", **stand_in))
            self.assert_fails(done, "source 0 needs the `receipt`")
            self.assertEqual(self.files(), before)

        old_files = list(map(files_of, self.nodes))
        for node in self.nodes:
            configure(node, epoch=2)
            self.assert_refuses_to_start(node, "is for halvard (3x3x3, epoch 1)")
        restore(old_files)
        start(self.nodes)
        self.nodes[0].wait_ready()
        self.publish(1)
        self.assert_delivered()

    def test_a_wiped_controller_whose_first_messages_are_only_staged_is_not_taken_for_a_new_one(self):
        self.end_epoch(sources=[26])
        self.stage_messages_and_cut_the_power()
        wipe(self.nodes[0])
        self.assert_no_daemon_begins_the_new_epoch_and_the_old_has_everything(resume_after=0)

    def test_a_backup_of_a_clean_stop_does_not_prove_a_draining(self):
        self.publish_on_both(5)
        self.end_epoch(sources=[26])
        self.assert_delivered()
        controller = self.nodes[0]
        stop([controller], signal.SIGTERM)
        copy_folder(controller.data, controller.folder / "snapshot")
        start([controller])
        controller.wait_ready()
        self.stage_messages_and_cut_the_power()
        copy_folder(controller.folder / "snapshot", controller.data)
        self.assert_no_daemon_begins_the_new_epoch_and_the_old_has_everything(resume_after=5)

    def test_an_end_can_be_cancelled_in_a_later_epoch_too(self):
        self.end_epoch()
        stop(self.nodes)
        self.renumber(list(range(27)))
        self.install(controller_setting("cn0", cancelled_end=3))
        start(self.nodes)
        self.nodes[0].wait_ready()
        self.assertRegex(receipt_of(self.nodes[0]), "^2:4:")

    def test_nothing_stands_in_for_a_receipt(self):
        self.end_epoch()
        stop(self.nodes)
        renumbering, own = self.renumbering(list(range(27))), self.receipts[0]
        for wrong in (self.receipts[26], own.replace("1:1:", "1:2:"), "1:1"):
            done = self.try_init(renumbering, controller_setting("cn0", receipt=wrong))
            self.assert_fails(done, "source 0 needs the `receipt`")
        for seq in (1, 2):
            done = self.try_init(renumbering, controller_setting("cn0", cancelled_end=seq))
            self.assert_fails(done, "is not past its `cancelled_end`")
        self.assert_fails(self.try_init(renumbering, setting(epoch=3)), "source 0 needs the `receipt`")

        as_new = controller_setting("cn0", receipt=None, first_epoch=2)
        self.assert_fails(self.try_init(renumbering, as_new), "source 0 needs the `receipt`")
        self.install(renumbering)
        self.install(as_new)
        self.assert_refuses_to_start(self.nodes[13], "source 0 has run before")

    def test_there_is_no_receipt_until_the_nodes_have_the_stream_and_a_restart_gives_the_same(self):
        controller, absent = self.at(0, 13)
        self.publish_on_both(5)
        self.assert_fails(controller.try_command("end-epoch", "--wait", 13), "more than half")
        self.publish(1)
        stop([absent])
        done = controller.try_command("end-epoch", "--timeout", 1)
        self.assert_fails(done, "there is no receipt")
        self.assertNotIn(b"receipt", done.stdout)

        receipt = receipt_of(controller, "--wait", 26)
        self.assertTrue(receipt.startswith("1:7:"), receipt)
        self.assertIn(ENDED, controller.status()["reason"])
        self.assert_refuses_to_publish(controller)
        stop([controller])
        wipe(controller)
        start([controller, absent])
        self.assertIn(ENDED, self.wait_until_it_leads_or_says(controller, ENDED))
        self.assertEqual(receipt_of(controller), receipt)


class AfterTheEnd(RenumberingTest):
    def run_the_new_epoch_without(self, missed, messages):
        """As if source 0 had moved to another host, and these had stayed down with their old configs."""
        self.publish_on_both(5)
        self.end_epoch()
        stop(self.nodes, signal.SIGTERM)
        old_files = list(map(files_of, self.nodes))
        copy_folder(self.inventory.parent, self.dir / "old-site")
        for node in missed:
            copy_folder(node.data, node.folder / "snapshot")
        self.renumber(list(range(27)))
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()
        self.publish_on_both(messages)
        self.assert_delivered()
        stop(self.nodes, signal.SIGTERM)
        for node in missed:
            copy_folder(node.folder / "snapshot", node.data)
        restore(old_files)
        copy_folder(self.dir / "old-site", self.inventory.parent)

    def assert_stays_ended(self, controller):
        self.assertIn(ENDED, self.wait_until_it_leads_or_says(controller, ENDED), "it leads")
        self.assert_fails(controller.try_command("force-recovery", "--accept-risk", "--source", 0), "nothing to force")
        self.assert_refuses_to_publish(controller)

    def test_a_source_that_missed_the_new_epoch_with_its_neighbours_does_not_go_on_in_the_old(self):
        controller = self.nodes[0]
        missed = [controller, *self.neighbours(controller)]
        self.run_the_new_epoch_without(missed, messages=1)
        start(missed)
        self.assert_stays_ended(controller)

    def test_a_wiped_controller_does_not_go_back_to_seal_a_rival_of_its_first_entry_in_the_new_epoch(self):
        """That entry has no message, so no seq shows that there was one."""
        controller, missed = self.nodes[0], self.neighbours(self.nodes[0])
        self.run_the_new_epoch_without(missed, messages=0)
        wipe(controller)
        self.install(*(controller_setting(f"cn{source}", resume_after=len(sent)) for source, sent in self.sent.items()))
        start([controller, *missed])
        self.assert_stays_ended(controller)
        self.assert_refuses_to_start(self.nodes[13], "never runs again")

    def test_cancelling_an_end_after_a_power_cut_loses_nothing_below_it(self):
        controller, acceptors = self.nodes[0], self.neighbours(self.nodes[0])
        self.publish_on_both(5)
        self.end_epoch(sources=[26])
        self.assert_delivered()
        stop(self.others([controller, *acceptors]))
        self.publish(1, early=True)
        # Three are too few to commit the end, and too many for a restart to miss it.
        stop(acceptors[3:])
        ending = self.spawn("end-epoch", "--socket", controller.socket, "--timeout", "1h", stderr=subprocess.DEVNULL)
        for node in acceptors[:3]:
            wait_until(lambda: b" 7 are not" in run("toruscast", "log", "dump", "--data", node.data).stderr, "it is staged")
        stop([controller, *acceptors[:3]])
        self.assertEqual(ending.wait(), 1)
        self.sent[0].append(b"")
        wipe(controller)
        wipe(acceptors[5])

        # The neighbours may finish the end by themselves, before they promise. It may be cancelled either way.
        start(self.nodes)
        status = wait_status(controller, lambda status: status["state"] == "ready" or ENDED in status["reason"] or
                             "waits for seq 7" in status["reason"], "it has its neighbours' answers")
        self.assertEqual(status["state"], "recovering")
        stop(self.nodes, signal.SIGTERM)
        self.install(controller_setting("cn0", cancelled_end=7))
        start(self.nodes)
        self.end_epoch(sources=[0])
        stop(self.nodes)
        self.renumber(with_other_neighbours())
        start(self.nodes)
        self.publish_on_both(1)
        self.assert_delivered()

    def test_a_neighbour_that_missed_the_end_with_a_message_staged_catches_up_in_the_new_epoch(self):
        controller, acceptors = self.nodes[0], self.neighbours(self.nodes[0])
        absent, far = acceptors[0], self.others([controller, *acceptors])
        stop(far)
        self.publish(1, early=True)
        wait_until(lambda: b"not yet delivered" in run("toruscast", "log", "dump", "--data", absent.data).stderr,
                   "it is staged")
        stop([absent])
        start(far)
        self.end_epoch("--wait", 26)
        stop(self.others([absent]))
        self.renumber(list(range(27)))
        start(self.nodes)
        self.publish_on_both(1)
        self.assert_delivered()

    def test_a_controller_that_publishes_nothing_needs_no_operator_after_it_has_lost_its_disk(self):
        """A retired one is such a controller."""
        self.publish_on_both(1)
        self.end_epoch()
        stop(self.nodes)
        self.renumber(list(range(27)))
        start(self.nodes)
        controller = self.nodes[0]
        controller.wait_ready()
        for _ in range(2):
            stop([controller])
            wipe(controller)
            start([controller])
            controller.wait_ready()

        self.end_epoch()
        stop(self.nodes)
        self.renumber(with_other_neighbours())
        start(self.nodes)
        self.publish_on_both(1)
        self.assert_delivered()

    def test_a_node_is_not_ready_below_the_receipt_whatever_its_trees_say(self):
        """As when the part of the torus that starts first missed the draining. Here all of it does."""
        controller, node = self.at(0, 13)
        controller.publish(b"old", topic="routes")
        self.end_epoch(sources=[26])
        for each in self.nodes:
            each.wait_delivered(0, 1)
        stop(self.nodes, signal.SIGTERM)
        for each in self.nodes:
            copy_folder(each.data, each.folder / "snapshot")
        start(self.nodes)
        self.end_epoch(sources=[0])
        stop(self.nodes, signal.SIGTERM)
        for each in self.nodes:
            copy_folder(each.folder / "snapshot", each.data)
        self.renumber(list(range(27)))
        start(self.others([controller]))
        status = wait_status(node, lambda status: status["state"] == "ready" or
                             ("`receipt`" in status["reason"] and stream(status, 26)["state"] == "ready"),
                             "it has heard its trees")
        self.assertEqual(status["state"], "catching-up")
        self.assert_fails(node.try_command("get", "routes", "k"), "may lack a newer message")


class Mishaps(RenumberingTest):
    def test_a_late_retry_of_the_command_does_not_end_the_new_epoch(self):
        self.end_epoch()
        stop(self.nodes)
        self.renumber(list(range(27)))
        start(self.nodes)
        self.nodes[0].wait_ready()
        for options in ([], ["--epoch", 1], ["--epoch", 3]):
            self.assert_fails(self.nodes[0].try_command("end-epoch", *options), "is in epoch 2")
        self.publish(1)

    def test_one_controller_that_ends_the_epoch_leaves_the_nodes_ready_for_the_others(self):
        node, other = self.nodes[20], FaultTest.CONTROLLERS[1]
        self.nodes[other].publish(b"value", topic="routes")
        self.end_epoch(sources=[0])
        wait_status(node, lambda status: status["state"] == "ready" and "has ended the epoch" in stream(status)["stall"],
                    "it is ready, and names the stream")
        self.assertEqual(node.command("get", "routes", "k", "--source", other), b"value")
        self.assert_fails(node.try_command("get", "routes", "k", "--source", 0), "may lack a newer message")

    def test_nodes_with_the_config_of_an_ended_epoch_are_not_ready_and_answer_no_get(self):
        """They cannot tell whether the stream has gone on in the next epoch, among other nodes."""
        node = self.nodes[13]
        self.nodes[0].publish(b"old", "--wait", "all", topic="routes")
        self.end_epoch()

        def assert_refuses():
            status = wait_status(node, lambda status: links_up(status) == 6 and
                                 (status["state"] == "ready" or "has ended the epoch" in status["reason"]), "it is linked")
            self.assertEqual((status["state"], stream(status)["state"]), ("catching-up", "catching-up"))
            for key in ("k", "another"):
                for options in ([], ["--source", 0]):
                    self.assert_fails(node.try_command("get", "routes", key, *options), "may lack a newer message")

        assert_refuses()
        stop(self.nodes)
        start(self.nodes)
        assert_refuses()

        stop(self.nodes)
        self.renumber(list(range(27)))
        start(self.nodes)
        node.wait_ready()
        self.assertEqual(node.command("get", "routes", "k"), b"old")

    def test_cancelling_an_end_that_stays_undecided_loses_nothing_below_it(self):
        controller, acceptors = self.nodes[0], self.neighbours(self.nodes[0])
        holder, absent, far = acceptors[0], acceptors[5], self.others([controller, *acceptors])
        self.publish_on_both(5)
        self.end_epoch(sources=[26])
        self.assert_delivered()
        stop(far)
        self.publish(1, early=True)
        stop([absent])
        send_signal(acceptors[1:5], signal.SIGSTOP)
        wait_status(controller, lambda status: links_up(status) == 1, "only one can get the end")
        ending = self.spawn("end-epoch", "--socket", controller.socket, "--timeout", "1h", stderr=subprocess.DEVNULL)
        wait_until(lambda: b" 7 are not" in run("toruscast", "log", "dump", "--data", holder.data).stderr, "it is staged")
        stop([controller, holder])
        self.assertEqual(ending.wait(), 1)
        self.sent[0].append(b"")
        wipe(controller)

        # These four have not restarted, so they never inherit the end. The controller needs its holder's answer too.
        send_signal(acceptors[1:5], signal.SIGCONT)
        start([controller])
        wait_status(controller, lambda status: "4 have answered" in status["reason"], "they have promised")
        start([holder])
        wait_status(controller, lambda status: "waits for seq 7" in status["reason"], "it has found the end")
        self.assertEqual([node.delivered(0) for node in acceptors[:5]], [5] * 5)

        stop([controller, *acceptors[:5]], signal.SIGTERM)
        self.install(controller_setting("cn0", cancelled_end=7))
        start(self.others([absent]))
        controller.wait_ready()
        start([absent])
        self.end_epoch(sources=[0])
        self.assert_delivered()

    def test_a_neighbour_with_messages_staged_past_the_receipt_refuses_to_start(self):
        """The receipt is from a copy of the cluster, as a compromised controller could print it."""
        self.publish_on_both(5)
        acceptors = self.neighbours(self.nodes[0])
        stop(self.nodes)
        for node in self.nodes:
            copy_folder(node.data, node.folder / "snapshot")
        start(self.nodes)
        self.end_epoch()
        stop(self.nodes)
        for node in self.nodes:
            copy_folder(node.folder / "snapshot", node.data)
        self.sent[0].pop()
        start(self.nodes)
        self.nodes[0].wait_ready()
        self.stage_messages_and_cut_the_power()
        holders = [node for node in acceptors
                   if b" 8 are not" in run("toruscast", "log", "dump", "--data", node.data).stderr]
        self.assertGreaterEqual(len(holders), 4)
        self.renumber(list(range(27)))
        for node in holders:
            self.assert_refuses_to_start(node, "that are only staged here")

    def renumber_around_trimmed_ids_and_wipe_the_controller(self):
        """Returns a publish whose first try, seq 1, no log has any more."""
        stop(self.nodes)
        self.install(setting(skip_gaps=True, log={"segment_bytes": 128 << 10, "retain_bytes": 1 << 20}))
        start(self.nodes)
        for source in self.CONTROLLERS:
            self.nodes[source].wait_ready()
        retry = message_line(b"job", id="job")
        self.nodes[0].publish_lines([retry])
        self.nodes[0].publish(b"later", "--wait", "all")
        while any((line["source"], line["seq"]) == (0, 1) for node in self.nodes for line in node.dump()):
            self.publish(4, source=26, size=60_000)
            for node in self.nodes:
                node.wait_delivered(26, len(self.sent[26]))
        self.end_epoch()
        stop(self.nodes, signal.SIGTERM)
        self.renumber(with_other_neighbours())
        wipe(self.nodes[0])
        return retry

    def test_new_neighbours_with_a_former_ones_folder_give_a_wiped_controller_its_publish_ids(self):
        retry = self.renumber_around_trimmed_ids_and_wipe_the_controller()
        for node in self.at(4, 8):
            copy_folder(self.nodes[1].data, node.data)
        start(self.nodes)
        self.nodes[0].wait_ready()
        self.assertEqual(self.nodes[0].publish_lines([retry]), [{"source": 0, "seq": 1}])

    def test_a_controller_does_not_call_its_publish_ids_lost_while_former_neighbours_have_them(self):
        retry = self.renumber_around_trimmed_ids_and_wipe_the_controller()
        controller, former = self.at(0, 1)
        start(self.nodes)
        status = wait_status(controller, lambda status: "publish ids" in status["reason"], "it lacks them")
        self.assertIn("from before a renumbering", status["reason"])
        stop([controller, former])
        copy_folder(former.data, controller.data)
        start([controller, former])
        controller.wait_ready()
        self.assertEqual(controller.publish_lines([retry]), [{"source": 0, "seq": 1}])


if __name__ == "__main__":
    unittest.main()
