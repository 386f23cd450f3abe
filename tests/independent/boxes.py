"""Boxes of a torus, and whom their loss would stall without spare trees. Worked out from the documents alone."""

import itertools

MAJORITY = 4


def place(shape, size, rng):
    """The nodes of a box of this size, at a random place and in a random orientation. None is a whole side."""
    sides, lengths = list(map(int, shape.split("x"))), rng.sample(size, len(size))
    corner = [rng.randrange(side) for side in sides]
    spans = [[(at + step) % side for step in range(length or side)] for at, length, side in zip(corner, lengths, sides)]
    return sorted({x + sides[0] * (y + sides[1] * z) for x, y, z in itertools.product(*spans)})


def well_connected(neighbours, faulty):
    """The healthy nodes that have four honest live neighbours."""
    faulty = set(faulty)
    return {node for node, around in enumerate(neighbours) if node not in faulty and len(set(around) - faulty) >= MAJORITY}


def need_spares(trees, faulty):
    """The well connected nodes that a source's own trees cannot serve, although whoever has decided speaks in all six."""
    parents, source = trees["parents"], trees["source"]
    healthy = set(range(len(parents))) - set(faulty) - {source}
    heard, decided, changed = {node: set() for node in healthy}, {source}, True
    while changed:
        changed = False
        for node in healthy - decided:
            now = {tree for tree, parent in enumerate(parents[node]) if parent in decided or tree in heard.get(parent, ())}
            changed |= now != heard[node]
            heard[node] = now
            if len(now) >= MAJORITY:
                decided.add(node)
    return well_connected(trees["neighbours"], faulty) - decided
