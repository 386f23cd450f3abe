"""Who may read, publish and operate, with clients that run as different users."""

import collections
import fcntl
import grp
import os
import pwd
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import termios
import unittest
from pathlib import Path

import raw_client as raw
from faults import configure, read_config
from harness import BIN, PATIENCE_S, ClusterTest, Node, json_lines, message_line, wait_until, without_waits

# These users and groups need no accounts. SOCKET_GROUP stands for the package's group toruscast.
User = collections.namedtuple("User", "uid gid groups")
SOCKET_GROUP, NETWORK_GROUP, OPERATOR_GROUP = 61000, 61001, 61002
OWNER = User(61100, SOCKET_GROUP, [])
READER = User(61101, 61101, [SOCKET_GROUP])
SCHEDULER = User(61102, 61102, [SOCKET_GROUP])
STRANGER = User(61103, 61103, [])
ROOT = User(0, 0, [])
NOBODY = 65534


def member_of(*groups):
    return User(61104, 61104, [SOCKET_GROUP, *groups])


def become(user):
    return {"user": user.uid, "group": user.gid, "extra_groups": user.groups, "cwd": "/"}


def setUpModule():
    """Copies the programs, since other users may not be able to reach the build folder."""
    global PROGRAMS
    PROGRAMS = Path(unittest.enterModuleContext(tempfile.TemporaryDirectory(prefix="toruscast-")))
    PROGRAMS.chmod(0o755)
    for program in ("toruscast", "toruscastd", "toruscast-lab"):
        shutil.copy(BIN / program, PROGRAMS)
        (PROGRAMS / program).chmod(0o755)


def run_as(user, program, *arguments, input=b""):
    return subprocess.run([PROGRAMS / program, *map(str, arguments)], input=input,
                          capture_output=True, timeout=PATIENCE_S, **become(user))


class Rights(ClusterTest):
    """The daemons run as OWNER, who is not root."""

    def setUp(self):
        self.dir = self.make_folder()
        os.chown(self.dir, OWNER.uid, OWNER.gid)
        self.dir.chmod(0o755)
        self.addCleanup(run_as, OWNER, "toruscast-lab", "down", "--dir", self.dir)
        up = run_as(OWNER, "toruscast-lab", "up", "--shape", "3x3", "--controllers", 0, "--dir", self.dir)
        self.assertEqual(up.returncode, 0, up)
        self.nodes = [Node(self.dir / "nodes" / str(node)) for node in range(9)]
        self.controller = self.nodes[0]
        self.addCleanup(self.controller.reap)

    def grant(self, *grants, wrapper=()):
        self.controller.stop(signal.SIGTERM)
        configure(self.controller, grant=list(grants))
        self.controller.start([*wrapper, PROGRAMS / "toruscastd"], **become(OWNER))
        self.controller.wait_ready()

    def reload(self, wanted):
        log = self.controller.folder / "by-hand.log"
        before = len(log.read_text())
        self.controller.send_signal(signal.SIGHUP)
        said = wait_until(lambda: re.search(r".*reloaded.*\n", log.read_text()[before:]), "it has reloaded")
        self.assertRegex(said[0], wanted)

    def ask(self, user, command, *arguments, input=b""):
        return run_as(user, "toruscast", command, "--socket", self.controller.socket, *arguments, input=input)

    def topics_of(self, user):
        """Those that the user can publish. It tries all of them down one connection."""
        topics = ["launch", "routes", "policy"]
        lines = b"".join(message_line(b"", topic=topic) for topic in topics)
        answers = json_lines(self.ask(user, "publish", "--jsonl", input=lines).stdout)
        self.assertEqual(len(answers), len(topics))
        for topic, answer in zip(topics, answers):
            if "seq" not in answer:
                self.assertEqual(answer["outcome"], "refused")
                self.assertIn(f'publish = ["{topic}"]', answer["error"])
        return [topic for topic, answer in zip(topics, answers) if "seq" in answer]

    def may_operate(self, user):
        error = self.ask(user, "skip-gap").stderr.decode()
        self.assertRegex(error, "nothing to skip|operate = true")
        forced = self.ask(user, "force-recovery", "--accept-risk").stderr.decode()
        self.assertIn("nothing to force" if "nothing to skip" in error else "operate = true", forced)
        return "nothing to skip" in error

    def test_a_deletion_needs_the_right_to_publish_its_topic(self):
        self.grant({"users": [str(SCHEDULER.uid)], "publish": ["routes"]})
        self.assertEqual(self.ask(SCHEDULER, "delete", "routes", "k").returncode, 0)
        self.assert_fails(self.ask(SCHEDULER, "delete", "policy", "k"), 'publish = ["policy"]')

    def test_only_a_grant_lets_a_user_report_results(self):
        self.grant({"users": [str(SCHEDULER.uid)], "apply": ["launch"]},
                   {"users": [str(READER.uid)], "apply": ["routes"]})
        cursors = Path(self.enterContext(tempfile.TemporaryDirectory()))
        cursors.chmod(0o777)
        self.controller.publish(b"", "--to", "0")

        def apply_as(user):
            return self.ask(user, "apply", "--topic", "launch", "--cursor", cursors / str(user.uid), "--from-start",
                            "--count", 1, "--", "sleep", "1")

        unheard = apply_as(READER)
        self.assertEqual(unheard.returncode, 0)
        self.assertIn(b'apply = ["launch"]', unheard.stderr)
        self.assertIn(b"no apply is running", self.ask(READER, "applied", 1).stdout)
        self.assertIn(b"operate = true", self.ask(SCHEDULER, "forget-apply", "any").stderr)
        self.assertEqual(without_waits(apply_as(SCHEDULER).stderr.decode()), "")
        self.assertEqual(self.ask(READER, "applied", 1).returncode, 0)

    def test_sighup_applies_the_grants_and_names_what_needs_a_restart(self):
        self.grant({"users": [str(SCHEDULER.uid)], "publish": ["launch"]})
        connected = self.enterContext(subprocess.Popen(
            [PROGRAMS / "toruscast", "publish", "--socket", self.controller.socket, "--jsonl"], bufsize=0,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, **become(SCHEDULER)))

        def may_launch():
            connected.stdin.write(message_line(b""))
            return b'"seq"' in connected.stdout.readline()

        self.reload("its other settings are those in use")
        config = self.controller.config.read_text()
        self.controller.config.write_text("nonsense")
        self.reload("nothing was reloaded")
        self.assertTrue(may_launch())

        self.controller.config.write_text(config)
        configure(self.controller, grant=[{"users": [str(SCHEDULER.uid)], "publish": ["routes"]}], pace_us=700,
                  log=read_config(self.controller)["log"] | {"retain_age_s": 3600})
        self.reload("restart the node to apply: log.retain_age_s, pace_us$")
        self.assertFalse(may_launch())
        self.assertEqual(self.topics_of(SCHEDULER), ["routes"])

    def test_by_default_the_sockets_group_can_only_read(self):
        self.assertEqual(self.topics_of(READER), [])
        self.assertFalse(self.may_operate(READER))
        refused = self.ask(READER, "publish", "--topic", "routes", "--key", "k", "--id", "a", "--json")
        self.assert_fails(refused, f"user {READER.uid} may not")
        self.assertEqual(json_lines(refused.stdout)[0]["outcome"], "refused")
        self.assertEqual(self.controller.publish(b"the first")["seq"], 1)

        for command in (["status"], ["metrics"], ["torus"], ["subscribe", "--from-start", "--count", 1]):
            done = self.ask(READER, *command)
            self.assertEqual(done.returncode, 0, done)
        self.assert_fails(self.ask(STRANGER, "status"), "join the socket's group")

    def test_the_daemons_user_and_root_need_no_grant(self):
        for user in (OWNER, ROOT):
            self.assertEqual(self.topics_of(user), ["launch", "routes", "policy"])
            self.assertTrue(self.may_operate(user))

    def test_each_grant_gives_its_own_rights_to_its_own_users_and_groups(self):
        self.grant({"users": [str(SCHEDULER.uid)], "publish": ["launch", "policy"]},
                   {"groups": [str(NETWORK_GROUP)], "publish": ["routes"]},
                   {"groups": [str(OPERATOR_GROUP)], "operate": True})
        many_groups = range(50000, 51000)
        for user, topics, operates in [
                (READER, [], False),
                (SCHEDULER, ["launch", "policy"], False),
                (member_of(NETWORK_GROUP), ["routes"], False),
                (READER._replace(gid=NETWORK_GROUP), ["routes"], False),
                (member_of(OPERATOR_GROUP), [], True),
                (member_of(*many_groups, NETWORK_GROUP, OPERATOR_GROUP), ["routes"], True),
                (member_of(SCHEDULER.uid), [], False),
                (READER._replace(uid=NETWORK_GROUP), [], False)]:
            with self.subTest(uid=user.uid, gid=user.gid, groups=user.groups[-2:]):
                self.assertEqual(self.topics_of(user), topics)
                self.assertEqual(self.may_operate(user), operates)
        self.nodes[8].wait_delivered(0, 5)
        self.assertEqual([message["topic"] for message in self.nodes[8].dump()],
                         ["launch", "policy", "routes", "routes", "routes"])

    def test_a_retry_is_not_refused_after_the_grant_of_its_first_try_has_gone(self):
        def publish(id):
            return json_lines(self.ask(SCHEDULER, "publish", "--topic", "launch", "--id", id, "--json").stdout)[0]

        self.grant({"users": [str(SCHEDULER.uid)], "publish": ["launch"]})
        self.assertEqual(publish("first")["seq"], 1)
        self.grant({"users": [str(SCHEDULER.uid)], "publish": ["policy"]})
        self.assertEqual([publish(id)["outcome"] for id in ("first", "second")], ["unknown", "refused"])

    def test_names_are_looked_up_and_an_unknown_one_grants_nothing(self):
        self.grant({"users": ["no-such-user", "daemon"], "publish": ["launch"]},
                   {"groups": ["mail", "no-such-group"], "publish": ["routes"]})
        self.assertEqual(self.topics_of(READER._replace(uid=pwd.getpwnam("daemon").pw_uid)), ["launch"])
        self.assertEqual(self.topics_of(member_of(grp.getgrnam("mail").gr_gid)), ["routes"])
        self.assertEqual(self.topics_of(member_of(0)), [])
        self.assertIn("no-such-group", (self.controller.folder / "by-hand.log").read_text())

    def test_users_that_the_daemons_namespace_cannot_tell_apart_can_only_read(self):
        unshare = ["unshare", "--user"]  # the daemon sees itself, and every client, as nobody
        if subprocess.run([*unshare, "true"], **become(OWNER)).returncode != 0:
            self.skipTest("this machine does not let users make a user namespace")
        self.grant({"users": [str(NOBODY)], "groups": [str(NOBODY)], "publish": ["launch"]}, wrapper=unshare)
        self.assert_fails(self.ask(READER, "publish", "--topic", "launch"), "user namespace")
        self.assert_fails(self.ask(READER, "skip-gap"), "user namespace")

    def test_nobody_is_an_ordinary_user_outside_a_namespace(self):
        if Path("/proc/self/uid_map").read_text().split() != ["0", "0", str(2**32 - 1)]:
            self.skipTest("the test itself runs in a user namespace")
        self.grant({"users": [str(NOBODY)], "publish": ["launch"]})
        self.assertEqual(self.topics_of(READER._replace(uid=NOBODY)), ["launch"])

    def test_one_users_crowd_of_subscribers_does_not_go_before_anothers_one(self):
        node, count = self.nodes[4], 1000
        alone = self.enterContext(raw.RawClient(node))
        alone.subscribe()
        os.seteuid(OWNER.uid)
        try:
            crowd = [self.enterContext(raw.RawClient(node)) for _ in range(800)]
        finally:
            os.seteuid(0)
        for subscriber in crowd:
            subscriber.subscribe(with_data=False)
        asker = self.enterContext(raw.RawClient(node))
        node.send_signal(signal.SIGSTOP)
        self.controller.publish_lines([message_line(b"")] * count)
        node.send_signal(signal.SIGCONT)

        def unread(client):  # none of them reads, since all of these deliveries fit in a socket
            return struct.unpack("i", fcntl.ioctl(client.socket, termios.FIONREAD, bytes(4)))[0]

        # A delivery without data is as long as one of an empty message.
        for _ in range(count):
            sent_to_the_crowd = unread(crowd[100])
            asker.send(raw.frame(raw.STATUS))
            asker.expect(raw.REPORT)
            asker.send(raw.frame(raw.STATUS))
            asker.expect(raw.REPORT)
            self.assertGreaterEqual(unread(alone), sent_to_the_crowd)
        self.assertEqual([alone.delivery().seq for _ in range(count)], [*range(1, count + 1)])


if __name__ == "__main__":
    if os.geteuid() != 0:
        print("SKIPPED: only root can run clients as other users")
        sys.exit(77)
    unittest.main()
