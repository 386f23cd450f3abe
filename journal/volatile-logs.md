# Logs on storage that a reboot empties

## The problem

"Delivered" and "acknowledged" mean on disk, and `fdatasync` succeeds on tmpfs. Many compute nodes are diskless, with `/var/lib` on tmpfs or on an overlay over it.
There the default `data_dir` worked, `check` said OK, and a power cut would have lost every acknowledged message.

## Options

| | |
|---|---|
| Warn at the start | Nobody reads 4,096 logs, and the promise stays false. |
| Accept only a list of file systems that are known to be good | It would refuse every file system that we had not thought of, and still accept ext4 on zram. |
| **Refuse what is known to be volatile, unless `allow_volatile_log` is set** | Chosen. `statfs` names tmpfs, ramfs and hugetlbfs, the device's name in sysfs a RAM disk, and the mount table an overlay's upper layer. |

`first-boot` refuses too. A boot script that ran it on an empty tmpfs at every boot would make a node claim that it had never promised anything.

With the option set, `check` says so on standard error and keeps its verdict. A health check that always warns would be switched off, or would drain every node.

The switch gains no speed by itself: it only permits a choice of `data_dir`. The lab sets it, because its clusters run wherever their folder is.

## What is not seen

Loop devices, volume managers and file servers hide what is beneath them, and so does a container's overlay. The test of the RAM disk gives the daemon a false sysfs, and makes no zram device.
