"""Stands between a client and its daemon, and holds up the connections that begin with certain requests."""

import contextlib
import select
import socket
import socketserver
import threading

LIST_KEYS, GET_SLOT, FOLLOW, REGISTER_CURSOR, OPEN_VALUE = 7, 8, 12, 16, 48
UP_TO_THE_TYPE = 9  # the greeting, a frame's length and its type


class Relay:
    def __init__(self, test, node):
        self.socket = test.dir / "relay.sock"
        self.held_types = ()
        self.ended_types = []  # of the connections that have begun during the hold-up, and ended
        self.is_holding, self.may_pass = threading.Event(), threading.Event()
        server = test.enterContext(socketserver.ThreadingUnixStreamServer(
            str(self.socket), lambda client, *_: self.carry(client, node)))
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        test.addCleanup(server.shutdown)
        test.addCleanup(self.may_pass.set)

    def carry(self, client, node):
        with socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(OSError):
            start = client.recv(UP_TO_THE_TYPE, socket.MSG_WAITALL)
            is_during_hold_up = self.is_holding.is_set() and not self.may_pass.is_set()
            if start and start[-1] in self.held_types:
                self.is_holding.set()
                self.may_pass.wait()
            daemon.connect(str(node.socket))
            daemon.sendall(start)
            while data := (ready := select.select([daemon, client], [], [])[0][0]).recv(1 << 16):
                (client if ready is daemon else daemon).sendall(data)
            if start and is_during_hold_up:
                self.ended_types.append(start[-1])
