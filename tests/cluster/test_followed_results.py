"""`applied --follow`, the libraries' ResultFollower, and the client for asyncio."""

import asyncio
import json
import os
import subprocess
import unittest

from faults import start, stop
from harness import PATIENCE_S, message_line
from test_orders import OrdersTest, job, toruscast, until_there_is

from toruscast import aio  # isort: skip


def outcomes(results):
    return {group.outcome: group.nodes for group in results.groups}


class Following(OrdersTest):
    def test_the_command_prints_each_order_as_it_is_complete(self):
        self.start_apply()
        self.send(job("old"), job("slow", until_there_is(self.go) + b"; echo no room >&2; exit 3"))
        self.nodes[0].publish(b"", topic="routes")
        follower = self.spawn("applied", "--socket", self.nodes[0].socket, "--follow", "--jsonl", "--after", "0",
                              "--count", "3", "--timeout", str(PATIENCE_S), stdout=subprocess.PIPE)
        self.assertEqual(json.loads(follower.stdout.readline())["seq"], 1)
        self.send(job("new"))
        self.assertEqual(json.loads(follower.stdout.readline())["seq"], 4)
        stop([self.node])
        start([self.node])
        self.go.touch()
        line = json.loads(follower.stdout.readline())
        self.assertEqual((line["seq"], line["succeeded"], line["results"][0]["error"]), (2, 0, "no room\n"))
        self.assertEqual(follower.wait(PATIENCE_S), 0)

    def test_an_overdue_order_says_where_each_node_stands(self):
        self.start_apply()
        self.send(message_line(b":", to="6-8"))
        toruscast.applied(1, self.nodes[0].socket, nodes="8")
        stop([self.nodes[6]])
        with toruscast.ResultFollower(self.nodes[0].socket, after=0, timeout=0.1) as follower:
            self.assertEqual(outcomes(follower.next(PATIENCE_S)),
                             {"succeeded": (8,), "no-apply": (7,), "no-answer": (6,)})

    def test_what_cannot_be_followed_is_refused(self):
        self.assert_fails(self.node.try_command("applied", "--follow"), "not a controller")
        self.assert_fails(self.nodes[0].try_command("applied", "--follow", "--after", 1), "has only got to seq 0")
        followers = [self.enterContext(toruscast.ResultFollower(self.nodes[0].socket)) for _ in range(3)]
        self.assertEqual(followers[0].after, 0)
        self.assert_fails(self.nodes[0].try_command("applied", "--follow"), "which is the most")


class Asyncio(OrdersTest):
    def run_loop(self, main):
        return asyncio.run(asyncio.wait_for(main, PATIENCE_S))

    def test_tasks_share_a_publisher_and_every_order_has_its_result(self):
        async def main(socket):
            async with aio.Publisher(socket) as publisher, aio.ResultFollower(socket, timeout=PATIENCE_S) as results, \
                    aio.Subscriber(self.node.socket) as subscriber:
                with self.assertRaises(asyncio.TimeoutError):
                    await asyncio.wait_for(subscriber.next(), 0.01)
                sent = [publisher.publish("launch", str(number), b"exit %d" % (number % 2), to=[8])
                        for number in range(300)]
                self.assertEqual(await asyncio.gather(*sent), [(0, seq) for seq in range(1, 301)])
                self.assertEqual([(await subscriber.next()).key for _ in sent], list(map(str, range(300))))
                complete = [await results.next() for _ in sent]
                self.assertEqual({each.seq: each.all_succeeded for each in complete},
                                 {seq: seq % 2 == 1 for seq in range(1, 301)})

        self.start_apply()
        self.run_loop(main(self.nodes[0].socket))

    def test_a_task_that_waits_for_a_closed_subscriber_gets_an_error(self):
        async def main():
            async with aio.Subscriber(self.node.socket) as subscriber:
                waiting = asyncio.create_task(subscriber.next())
                await asyncio.sleep(0)
            with self.assertRaises(toruscast.Error):
                await waiting

        self.run_loop(main())

    def test_state_large_values_refusals_and_a_lost_daemon(self):
        async def main(socket, large):
            async with aio.Publisher(socket) as publisher, aio.Subscriber(self.node.socket) as subscriber:
                cancelled = asyncio.create_task(publisher.publish("routes", "a", b"0"))
                await asyncio.sleep(0)
                cancelled.cancel()
                self.assertEqual(await publisher.transact("routes", {"a": b"1"}), (0, 2))
                for topic, data in (("unknown", b""), ("launch", large)):
                    with self.assertRaises(toruscast.Refused):
                        await publisher.publish(topic, "k", data)
                await publisher.publish_large("routes", "b", large)
                self.assertEqual([(await subscriber.next()).data for _ in range(3)], [b"0", b"1", large])
                self.assertEqual((await aio.get("routes", "a", socket)).data, b"1")
                stop([self.nodes[0], self.node])
                with self.assertRaises(toruscast.Unknown):
                    await publisher.publish("launch", "k", b"", id="id")
                with self.assertRaises(toruscast.Error):
                    await subscriber.next()

        self.run_loop(main(self.nodes[0].socket, os.urandom(300_000)))


if __name__ == "__main__":
    unittest.main()
