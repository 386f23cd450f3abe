"""Faulty cables: a TCP proxy on each of a few links, in a process of its own."""

import contextlib
import multiprocessing
import random
import socket
import struct
import threading
import time

KINDS = ["sound", "cut", "drop", "corrupt", "delay", "forge"]
SHARE = 0.2  # of the chunks that a faulty cable spoils


def spoil(kind, chunk, earlier):
    """What comes out of the cable when `chunk` goes in."""
    if kind == "delay":
        time.sleep(0.2)
    elif kind == "drop":
        return b""
    elif kind == "corrupt":
        at = random.randrange(len(chunk))
        return chunk[:at] + bytes([chunk[at] ^ 1 << random.randrange(8)]) + chunk[at + 1:]
    elif kind == "forge":  # A replay, or the header of a TLS record and noise.
        return random.choice([earlier, b"\x17\x03\x03\x00\x40" + random.randbytes(64)]) + chunk
    return chunk


def pump(source, sink, kind, felt):
    earlier = chunk = b""
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            if kind.value and (KINDS[kind.value] in ("cut", "delay") or random.random() < SHARE):
                felt.value = 1
                while KINDS[kind.value] == "cut":
                    time.sleep(0.02)
                sink.sendall(spoil(KINDS[kind.value], chunk, earlier))
            else:
                sink.sendall(chunk)
            earlier, chunk = chunk, b""
    while KINDS[kind.value] == "cut":  # Not even a reset gets across.
        time.sleep(0.02)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
    # The sink has refused that chunk. On a real cable its reset would reach the source at once, and not behind all that
    # the source has yet to read.
    if chunk:
        with contextlib.suppress(OSError):
            source.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            source.shutdown(socket.SHUT_RDWR)


def join(near, address, kind, felt):
    with near, contextlib.suppress(OSError), socket.create_connection(address) as far:
        for end in (near, far):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        back = threading.Thread(target=pump, args=(far, near, kind, felt), daemon=True)
        back.start()
        pump(near, far, kind, felt)
        back.join()


def serve(listener, *link):
    while True:
        threading.Thread(target=join, args=(listener.accept()[0], *link), daemon=True).start()


class Cable:
    def __init__(self, one, other):
        """Rewrites the config of the end that dials, so make it before the nodes start."""
        if not any(n["port"][0] == "+" and n["address"] == other.config["listen"] for n in one.config["neighbour"]):
            one, other = other, one
        host, port = other.config["listen"].split(":")
        context = multiprocessing.get_context("spawn")
        self._kind, self._felt = context.RawValue("i"), context.RawValue("i")
        with socket.create_server((host, 0)) as listener:
            one.edit_config(f'address = "{host}:{port}"', f'address = "{host}:{listener.getsockname()[1]}"')
            context.Process(target=serve, args=(listener, (host, int(port)), self._kind, self._felt),
                            daemon=True).start()

    def become(self, kind):
        self._kind.value, self._felt.value = KINDS.index(kind), 0

    def felt(self):
        return bool(self._felt.value)
