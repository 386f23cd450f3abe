# The order of a hostlist

`hosts` sets every node's coordinates, and the docs call it a Slurm hostlist. With one or two brackets it was one. With three
it was not: `scontrol show hostnames 'r[1-2]c[0-1]n[1-2]'` has r2c0n1 third, where we had r1c1n1. A site that cabled its torus
by Slurm's order got configs for other neighbours.

Slurm runs the last bracket fastest, then the first, then the second, and so on. That looks like an accident of its recursion, so
the first guess was that a later release had mended it. None has: `_push_range_list` in the sources of 27.05 recurses as 22.05
behaves. Those sources also allow text after the last bracket, which 22.05 refuses and we always took. 300 random lists of one to four
brackets now expand exactly as in 22.05.8.

The hard part is that one text now has two meanings, and a file does not say who wrote it.

| option | why not |
|---|---|
| Keep the ascending order, and document it | A list copied from slurm.conf goes on meaning other coordinates, in silence. |
| Switch to Slurm's order everywhere | It renumbers an existing cluster. The guard against renumbering compares two expansions, so it would see no change. |
| Refuse three brackets everywhere | Safe, but it refuses a list that Slurm itself takes. |
| A key that names the order | One more option, whose default has one of the first two faults. |
| **Slurm's order, and no generated file ever has three brackets** | Chosen. |

`init` writes the list into the configs with two brackets to an item, which both orders read alike. So a config with three is
from an earlier release, or written by hand. The daemon refuses it and prints both spellings. `init` takes such a config as proof
that the site has the ascending order, and refuses an inventory that still has three brackets, even in a new epoch. In a folder
without configs nothing can tell an old inventory from a new one, so `init` says which order it used and how to write the other.

`addresses` was the trap. `cn[0000-4095]` beside `10.[1-16].[1-16].[1-16]` surely means ascending addresses, and Slurm's order would
have moved them without touching any coordinate. Three brackets are therefore taken there only beside three in `hosts`.

## Folding

Folding used a name's last number, which in `cn0007-ib0` never changes. It now takes the number in which two consecutive names differ,
and runs twice. A third pass would be shorter, but would bring the doubt back. 4,096 names fold in 0.7 ms.
`r[01-16]c[01-16]n[01-16]` comes out as 16 items in 319 bytes.

## White space

Slurm separates items by white space too, so `"$(scontrol show hostnames)"` is now a hostlist. That opened a hole, which trying
the options as users type them found: `--wait " 3"` is no count, and so became the node 3. A lone number with white space
around it is refused. So is an empty item, although Slurm passes over it, because `$A,$B` with one unset should not mean fewer hosts.
