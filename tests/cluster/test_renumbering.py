"""The procedure of docs/renumbering.md. `self.nodes` stays in the order of the old ids."""

import random
import signal
import subprocess
import unittest

from faults import (FaultTest, configure, copy_folder, links_up, read_config, start, stop, stream,
                    wait_status, wipe, write_config)
from harness import BIN, known_issue, run, succeed, wait_until

LEADS = "the entry that ends its recovery"


def neighbour(node, port):
    stride = 3 ** "xyz".index(port[1])
    place = node // stride % 3
    return node + ((place + int(port[0] + "1")) % 3 - place) * stride


class Renumbering(FaultTest):
    def new_configs(self, new_id):
        """Each machine keeps its address, its keys and its disk."""
        configs = [read_config(node) for node in self.nodes]
        cables = {}
        for old, config in enumerate(configs):
            for entry in config["neighbour"]:
                cables[new_id[neighbour(old, entry["port"])]] = dict(entry)
        for old, config in enumerate(configs):
            config.update(epoch=2, node=new_id[old])
            config["neighbour"] = [cables[neighbour(new_id[old], port)] | {"port": port}
                                   for port in ("+x", "-x", "+y", "-y", "+z", "-z")]
            config["peer"] = [{"node": node, "public_keys": cable["public_keys"]}
                              for node, cable in cables.items()]
            for listed in config["controller"]:
                source = listed["node"]
                listed.update(node=new_id[source], source=source, resume_after=len(self.sent[source]))
        return dict(zip(self.nodes, configs))

    def publish_on_both(self, count):
        for source in self.CONTROLLERS:
            self.nodes[source].wait_ready()
            self.publish(count, source)

    def assert_waits_for_proof(self, controller):
        status = wait_status(controller, lambda status: "drained" in status["reason"] or status["state"] == "ready",
                             "it has its stream and its neighbours' answers")
        self.assertEqual(status["state"], "recovering")
        self.assert_refuses_to_publish(controller)

    def declare_drained(self, controller):
        """It takes that only while it has its neighbours' promises, and may be between two rounds."""
        wait_until(lambda: controller.try_command("force-recovery", "--accept-risk", "--source", 0).returncode == 0,
                   "it takes the operator's word")

    def wait_until_it_leads_or_says(self, controller, advice):
        """Returns its reason. With only its neighbours up, it leads but cannot become ready."""
        return wait_status(controller, lambda status: status["state"] == "ready" or LEADS in status["reason"] or
                           advice in status["reason"], "it has its neighbours' answers")["reason"]

    def seed(self, source):
        def last_index(node):
            return int(succeed("toruscast", "last-entry", "--data", node.data, "--source", source).split(b":")[0])

        controller = self.nodes[source]
        copy_folder(max(self.others([controller]), key=last_index).data, controller.data)

    def refuses_to_start(self, node):
        """Starts it. If it refuses, it must say why, and leave its log as it was."""
        before = {file: file.read_bytes() for file in node.data.glob("*")}
        node.reap()
        with open(node.folder / "start.log", "wb") as log:
            node.by_hand = subprocess.Popen([BIN / "toruscastd", "--config", node.config], stderr=log)
        wait_until(lambda: node.by_hand.poll() is not None or node.try_command("status").returncode == 0,
                   "it answers or exits")
        if node.by_hand.poll() is None:
            return False
        self.assertIn("was not drained", (node.folder / "start.log").read_text())
        self.assertEqual({file: file.read_bytes() for file in node.data.glob("*")}, before)
        return True

    def test_streams_go_on_and_a_node_that_missed_it_all_is_refused_until_it_is_told(self):
        self.publish_on_both(5)
        absent = self.nodes[13]
        self.assert_delivered()
        stop([absent])
        present = self.others([absent])
        self.publish_on_both(5)
        self.assert_delivered(present)
        stop(present, signal.SIGTERM)

        configs = self.new_configs(random.Random(1).sample(range(27), 27))
        for node in present:
            write_config(node, configs[node])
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
        write_config(absent, configs[absent])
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
        self.assert_delivered()
        stop(self.nodes, signal.SIGTERM)
        for node in behind:
            copy_folder(node.folder / "snapshot", node.data)

        new_id = list(range(27))
        for old, beside_it in zip((4, 8, 10, 13, 15, 21), (1, 2, 3, 6, 9, 18)):
            new_id[old], new_id[beside_it] = beside_it, old
        for node, config in self.new_configs(new_id).items():
            write_config(node, config)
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
        self.assert_waits_for_proof(controller)
        self.declare_drained(controller)
        self.publish_on_both(5)
        self.assert_delivered()

    def test_after_a_power_cut_the_old_epoch_recovers_what_is_only_staged(self):
        self.publish_on_both(5)
        self.assert_delivered()
        controller, acceptors = self.nodes[0], self.neighbours(self.nodes[0])
        stop(self.others([controller, *acceptors]))
        self.publish(3)
        stop([controller, *acceptors])
        wipe(controller)
        said = b"".join(run("toruscast", "log", "dump", "--data", node.data).stderr for node in acceptors)
        self.assertIn(b"source 0: seq 6 to 8 are not yet delivered here", said)

        start(self.nodes)
        self.publish_on_both(1)
        self.assert_delivered()
        stop(self.nodes, signal.SIGTERM)
        for node, config in self.new_configs(random.Random(1).sample(range(27), 27)).items():
            write_config(node, config)
        start(self.nodes)
        self.publish_on_both(5)
        self.assert_delivered()

    def test_without_draining_no_seq_is_used_again_and_the_old_epoch_still_has_everything(self):
        self.publish_on_both(5)
        self.assert_delivered()
        controller, other, acceptors = self.nodes[0], self.nodes[26], self.neighbours(self.nodes[0])
        stop([other], signal.SIGTERM)
        stop(self.others([controller, other, *acceptors]))
        self.publish(3)
        stop([controller, *acceptors])
        wipe(controller)

        # The former neighbours are moved far enough apart for the others to do without them.
        new_id = list(range(27))
        for old, beside_it in zip((4, 8, 10, 13, 15, 21), (1, 2, 3, 6, 9, 18)):
            new_id[old], new_id[beside_it] = beside_it, old
        old_configs = {node: read_config(node) for node in self.nodes}
        for node, config in self.new_configs(new_id).items():
            config["controller"][0]["resume_after"] = 5  # the highest that any node has delivered
            write_config(node, config)
        refused = [node for node in self.nodes if self.refuses_to_start(node)]
        self.assertGreaterEqual(len(refused), 4)
        self.assertLessEqual(set(refused), set(acceptors))
        self.assert_waits_for_proof(controller)

        stop(self.others(refused), signal.SIGTERM)
        for node, config in old_configs.items():
            for listed in config["controller"]:
                listed["resume_after"] = 5
            write_config(node, config)
        if self.refuses_to_start(other):  # beside those holes it may have led without becoming ready
            self.seed(26)
            start([other])
        start(self.others([other]))
        self.publish_on_both(1)
        self.assert_delivered()

    def test_a_controller_that_has_proposed_an_entry_which_it_lacks_goes_back_only_once_it_is_seeded(self):
        self.publish_on_both(5)
        self.assert_delivered()
        controller, acceptors = self.nodes[0], self.neighbours(self.nodes[0])
        stop(self.nodes, signal.SIGTERM)
        old_configs = {node: read_config(node) for node in self.nodes}
        for node, config in self.new_configs(list(range(27))).items():
            write_config(node, config)
        start([controller, *acceptors])
        self.assertIn(LEADS, self.wait_until_it_leads_or_says(controller, LEADS))

        stop([controller, *acceptors], signal.SIGTERM)
        for node, config in old_configs.items():
            for listed in config["controller"]:
                listed["resume_after"] = 5
            write_config(node, config)
        self.assertTrue(self.refuses_to_start(controller))
        self.seed(0)
        start(self.nodes)
        self.publish_on_both(1)
        self.assert_delivered()

    def test_a_controller_that_has_published_in_the_new_epoch_goes_back_with_one_that_could_not(self):
        self.publish_on_both(5)
        self.assert_delivered()
        killed, other = self.at(0, 26)
        stop([killed])
        stop(self.others([killed]), signal.SIGTERM)
        old_configs = {node: read_config(node) for node in self.nodes}
        for node, config in self.new_configs(random.Random(1).sample(range(27), 27)).items():
            write_config(node, config)
        start(self.nodes)
        self.assert_waits_for_proof(killed)
        other.wait_ready()
        self.publish(1, 26)
        self.assert_delivered()

        stop(self.nodes, signal.SIGTERM)
        for node, config in old_configs.items():
            for listed in config["controller"]:
                listed["resume_after"] = len(self.sent[listed["node"]])
            write_config(node, config)
        start(self.nodes)
        self.publish_on_both(1)
        self.assert_delivered()

    def test_only_a_clean_stop_proves_a_draining_and_the_proof_outlasts_a_crash(self):
        self.publish_on_both(5)
        self.assert_delivered()
        killed, stopped = self.at(0, 26)
        stop([killed])
        stop(self.others([killed]), signal.SIGTERM)
        for node, config in self.new_configs(random.Random(1).sample(range(27), 27)).items():
            write_config(node, config)
        start(self.nodes)
        self.assert_waits_for_proof(killed)
        self.declare_drained(killed)
        stopped.wait_ready()
        stop([stopped])
        start([stopped])
        self.publish_on_both(1)
        self.assert_delivered()

        # Once the new epoch has a message, a controller needs no proof.
        stop([killed])
        wipe(killed)
        start([killed])
        self.publish_on_both(1)
        self.assert_delivered()

    def assert_undrained_controller_waits_among_new_neighbours(self, resume_after):
        """Its former neighbours, which would refuse, have not been started yet."""
        controller, new_neighbours = self.nodes[0], self.at(4, 8, 10, 13, 15, 21)
        new_id = list(range(27))
        for old, beside_it in zip((4, 8, 10, 13, 15, 21), (1, 2, 3, 6, 9, 18)):
            new_id[old], new_id[beside_it] = beside_it, old
        for node, config in self.new_configs(new_id).items():
            config["controller"][0]["resume_after"] = resume_after
            write_config(node, config)
        start([controller, *new_neighbours])
        self.assertIn("drained", self.wait_until_it_leads_or_says(controller, "drained"), "it leads")

    def stage_messages_and_cut_the_power(self):
        controller, acceptors = self.nodes[0], self.neighbours(self.nodes[0])
        stop(self.others([controller, *acceptors]))
        self.publish(3)
        stop([controller, *acceptors])

    @known_issue("it leads")
    def test_a_wiped_controller_whose_first_messages_are_only_staged_is_not_taken_for_a_new_one(self):
        self.nodes[0].wait_ready()
        self.stage_messages_and_cut_the_power()
        wipe(self.nodes[0])
        self.assert_undrained_controller_waits_among_new_neighbours(resume_after=0)

    @known_issue("it leads")
    def test_a_backup_of_a_clean_stop_does_not_prove_a_draining(self):
        self.publish_on_both(5)
        self.assert_delivered()
        controller = self.nodes[0]
        stop([controller], signal.SIGTERM)
        copy_folder(controller.data, controller.folder / "snapshot")
        start([controller])
        controller.wait_ready()
        self.stage_messages_and_cut_the_power()
        copy_folder(controller.folder / "snapshot", controller.data)
        self.assert_undrained_controller_waits_among_new_neighbours(resume_after=5)

    @known_issue("it leads")
    def test_a_source_that_missed_the_new_epoch_with_its_neighbours_does_not_go_back_without_resume_after(self):
        self.publish_on_both(5)
        self.assert_delivered()
        controller = self.nodes[0]
        missed = [controller, *self.neighbours(controller)]
        stop(self.nodes, signal.SIGTERM)
        old_configs = {node: read_config(node) for node in missed}
        for node in missed:
            copy_folder(node.data, node.folder / "snapshot")
        for node, config in self.new_configs(list(range(27))).items():
            write_config(node, config)
        start(self.nodes)
        self.publish_on_both(1)
        self.assert_delivered()
        stop(self.nodes, signal.SIGTERM)

        # As if the source had moved to another host, and these seven had stayed down.
        for node in missed:
            copy_folder(node.folder / "snapshot", node.data)
            write_config(node, old_configs[node])
        start(missed)
        self.assertIn("resume_after", self.wait_until_it_leads_or_says(controller, "resume_after"), "it leads")

    def test_a_node_is_not_ready_below_resume_after_whatever_its_trees_say(self):
        """As when the part of the torus that starts first missed the draining. Here all of it does."""
        controller, node = self.at(0, 13)
        controller.publish(b"old", topic="routes")
        for each in self.nodes:
            each.wait_delivered(0, 1)
        stop(self.nodes, signal.SIGTERM)
        for each, config in self.new_configs(list(range(27))).items():
            config["controller"][0]["resume_after"] = 2
            write_config(each, config)
        start(self.others([controller]))
        status = wait_status(node, lambda status: status["state"] == "ready" or
                             ("resume_after" in status["reason"] and stream(status, 26)["state"] == "ready"),
                             "it has heard its trees")
        self.assertEqual(status["state"], "catching-up")
        self.assert_fails(node.try_command("get", "routes", "k"), "may lack a newer message")

    def test_a_controller_does_not_start_a_later_epoch_without_knowing_where_the_last_ended(self):
        controller = self.nodes[0]
        stop([controller])
        configure(controller, epoch=2)
        self.assert_fails(run("toruscastd", "--config", controller.config), "resume_after")


if __name__ == "__main__":
    unittest.main()
