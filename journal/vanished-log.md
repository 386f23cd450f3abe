# A sync that succeeds on a file that is gone

A review ran `rm -rf` on a running node's data. The node went on delivering, said `ready`, and was
counted by `--wait all`, because Linux keeps an unlinked file for as long as it is open. With two of a
controller's four neighbours in that state, our own test saw a publish acknowledged on their word.

| option | |
|---|---|
| Watch the folder with inotify | The event can come after a commit has been reported. It also misses a rename of a folder further up, and a mount on top. |
| Check only on a timer | Whatever is committed before the next check is reported as durable. |
| `fstat`, and a link count of zero | It misses a folder that was renamed, and a file that a backup has hard-linked. |
| Look the segment up by its whole path after each sync, and compare inodes | Chosen. It asks what matters: would the next start find this file? |

The check comes after the sync, because a file could go between an earlier check and the write. All
that a node reports waits for a commit, so this one place covers deliveries, acknowledgements, promises
and the roll call. A timer is still needed for a node that has nothing to commit, and for the prepared
segment, which no commit touches until the log rolls.

It adds one `statx` call to a commit, since a file's own inode is noted when it is opened and its name when
a chore changes it. The call runs on the disk's thread and reads names and inodes that the kernel has
cached. [cost-after-deciding.md](cost-after-deciding.md) has its cost.

The node stops, and does not write its log again from the open descriptor. A start on an empty or
damaged folder is a path that is already tested, and it tells the controllers that the node has
forgotten.
