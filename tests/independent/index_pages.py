"""Finds the index pages in a node's segments, as docs/reference/log-format.md describes them."""

import collections
import re
import struct

SALT_AT, RECORD_HEADER_BYTES, PAGE_HEADER_BYTES, SLOT_BYTES, PAGE_TYPE = 60, 16, 16, 8, 8

Page = collections.namedtuple("Page", "path slots_at source first count")


def find(data):
    pages = []
    for path in sorted(data.glob("segment-*")):
        try:
            content = path.read_bytes()
        except FileNotFoundError:  # It has just lost its suffix.
            content = (path := path.with_suffix("")).read_bytes()
        if not content.startswith(b"toruslog"):
            continue
        marker = struct.pack("<I", struct.unpack_from("<I", content, SALT_AT)[0] | 1)
        for found in re.finditer(re.escape(marker), content):
            payload_at = found.start() + RECORD_HEADER_BYTES
            if payload_at + PAGE_HEADER_BYTES <= len(content) and content[payload_at - 1] & 0x7f == PAGE_TYPE:
                source, first, size = struct.unpack_from("<IQI", content, payload_at)
                if size + PAGE_HEADER_BYTES == int.from_bytes(content[payload_at - 4:payload_at - 1], "little"):
                    pages.append(Page(path, payload_at + PAGE_HEADER_BYTES, source, first, size // SLOT_BYTES))
    return pages


def spoil(page, rng):
    """Flips one bit of a slot, in place, and returns where."""
    offset = page.slots_at + int(rng.random() * page.count * SLOT_BYTES)
    try:
        file = open(page.path, "r+b")
    except FileNotFoundError:
        file = open(page.path.with_suffix(""), "r+b")
    with file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1 << rng.randrange(8)]))
    return [page.path.name, offset]
