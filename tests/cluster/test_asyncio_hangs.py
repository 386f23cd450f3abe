"""The asyncio client hangs neither at a shutdown, nor behind its own waits, nor after a cancel."""

import asyncio
import os
import signal
import sys
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

from harness import PATIENCE_S, wait_until
from test_orders import OrdersTest, until_there_is

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402
from toruscast import aio  # noqa: E402


class Hangs(OrdersTest):
    def run_loop(self, main):
        return asyncio.run(asyncio.wait_for(main, PATIENCE_S))

    def test_a_publish_is_answered_after_all_tasks_have_been_cancelled(self):
        async def main():
            others = asyncio.all_tasks()
            async with aio.Publisher(self.nodes[0].socket) as publisher:
                await publisher.publish("launch", "job", b"")
                for task in asyncio.all_tasks() - others:
                    task.cancel()
                return await publisher.publish("launch", "cancel the job", b"")

        self.assertEqual(self.run_loop(main()), (0, 2))

    def test_waits_for_results_hold_up_no_other_call(self):
        async def main(socket, large):
            async with aio.Publisher(socket) as publisher, aio.Subscriber(self.node.socket, topics="routes") as tables:
                _, quick = await publisher.publish("launch", "quick", b":", to=[8])
                self.assertTrue((await aio.applied(quick, socket, timeout=PATIENCE_S)).all_succeeded)
                _, seq = await publisher.publish("launch", "long", until_there_is(self.go), to=[8])
                waits = [asyncio.create_task(aio.applied(seq, socket, timeout=2 * PATIENCE_S)) for _ in range(300)]
                await asyncio.sleep(0)
                await publisher.publish_large("routes", "table", large)
                self.assertEqual((await tables.next()).data, large)
                self.assertEqual((await aio.get("routes", "table", socket)).data, large)
                self.assertFalse((await aio.applied(seq, socket, timeout=0.1)).all_succeeded)
                while not (await aio.applied(quick, socket, timeout=0.5)).all_succeeded:
                    pass  # The node has not answered in time.
                await asyncio.get_running_loop().getaddrinfo("127.0.0.1", 80)
                self.assertFalse(any(wait.done() for wait in waits))
                self.go.touch()
                self.assertTrue(all(results.all_succeeded for results in await asyncio.gather(*waits)))

        self.start_apply()
        self.run_loop(main(self.nodes[0].socket, os.urandom(100_000)))

    def test_a_wait_for_results_that_gets_its_turn_late_gives_the_nodes_time_to_answer(self):
        async def main():
            await asyncio.gather(*(aio.applied(1, timeout=1.2) for _ in range(200)))

        timeouts = []
        with mock.patch("toruscast._results.applied",
                        lambda *_, timeout, **__: timeouts.append(timeout) or time.sleep(0.6)):
            self.run_loop(main())
        self.assertGreaterEqual(min(timeouts), 1)

    def test_a_cancel_or_the_end_of_the_block_ends_an_upload(self):
        async def main(is_cancelled):
            threads = threading.active_count()
            with self.assertRaises(ZeroDivisionError):
                async with aio.Publisher(self.nodes[0].socket) as publisher:
                    self.nodes[0].send_signal(signal.SIGSTOP)
                    upload = asyncio.create_task(publisher.publish_large("routes", "table", os.urandom(8 << 20)))
                    await asyncio.sleep(0)
                    if is_cancelled:
                        upload.cancel()
                        await asyncio.wait([upload])
                        wait_until(lambda: threading.active_count() <= threads, "its thread has ended")
                    raise ZeroDivisionError
            if not is_cancelled:
                with self.assertRaises(toruscast.Unknown):
                    await upload

        for seq, is_cancelled in enumerate((True, False), 1):
            self.run_loop(main(is_cancelled))
            self.nodes[0].send_signal(signal.SIGCONT)
            self.nodes[0].wait_ready()
            self.assertEqual(self.nodes[0].publish(b"newer", topic="routes", key="table")["seq"], seq)


if __name__ == "__main__":
    unittest.main()
