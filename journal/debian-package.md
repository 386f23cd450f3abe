# The Debian package

CPack packed whatever `make all` had built, tests included, without Debian's hardening flags, and copied `docs/` to a place from which its links to `../examples` led nowhere.

debhelper now builds only the two programs. It writes into the source and its parent, so `packaging/build-deb` gives it a copy.

- **A second compilation in `make test`** would double its build on two cores. The test packs the programs that are already built, through the same rules. CI builds the real package, and runs the same test on it.
- **dh-python** was tried. Its `py3compile` ignores `DPKG_ROOT`, so the package could no longer be installed into an image's folder. The client is plain files, and goes without.
- **dh_installsystemd** of Debian 12 does not see units in `/usr/lib`, and by default restarts daemons. The package keeps its own two short scripts.
- **Links.** The manual links to tests, sources and the journal, and the project has no public address to point those at. `packaging/install-docs` turns each into the file's path in the source.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/install.md), which has the main rules.

### Installing

Install it on every node, and on the machine from which you manage them. It has the two programs,
their man pages, this manual, the [client libraries](../docs/guide/clients.md), and a systemd unit that runs as the user
`toruscast`. It never starts or restarts the daemon itself: see [upgrading](../docs/guide/upgrades.md).

### 1. Describe the cluster

| key | default | |
|---|---|---|
| `addresses` | `hosts` | Where the nodes listen, in the same order: `"10.1.[0-15].[0-255]"`, or for IPv6 `"fd00::[0-4095]"`, where brackets are still decimal ranges. Give numbers if the names resolve to another network, or to loopback on their own host. Each must differ from the others, and a number has no leading zeros. |
| `signing_algorithm` | `"ed25519"` | Or `"rsa"`, for new signing keys. That [lengthens each publish](commit-round.md). Keys that exist stay as they are. |

The inventory also has [all that goes into the manifest](../docs/reference/configuration.md), such as a controller's `standby_topics` and rates.
`socket_mode`, `pid_file`, `memory_bytes`, `retain_value_bytes`, `prefer_pull`, `pace_us`, `skip_gaps`, `allow_volatile_log`, `[log]` and `[[grant]]` are [as in a node's config](../docs/reference/configuration.md).

`hosts`, `addresses` and a rack's `hosts` are Slurm hostlists, with commas or white space between the items. The last bracket runs fastest, and with three or more the first runs next:
`r[1-2]c[0-1]n[1-2]` begins r1c0n1, r1c0n2, r2c0n1. `addresses` may have three brackets only if `hosts` has too.

### Racks

If you say which hosts share a rack, `init` checks where the controllers lie. Give a shape, lists, or both.
A "rack" is anything that fails as one, such as a chassis or a power feed, so they may overlap. The daemons
know nothing of racks, and changing them changes no config.

`init` warns of each rack that holds three or more of a controller's six neighbours, which are [its memory](../docs/design/fault-model.md). While such a rack is off, that controller's stream stops.
If the rack's disks are lost, the controller restarts only with your help, and with four neighbours its last orders may be lost, if they had [not settled](../docs/design/quorum.md).

### 2. Make the configs and keys

`manifest` is the same on every host, and is its root of trust. `init` prints a hostlist of those whose files changed, and says on standard error how much history the logs keep at least.

Run it again after you change addresses, paths, tuning or grants. Any other change is [signed and pushed](../docs/guide/signing.md), and `init` refuses it.
Before the first start, `init --stopped` writes it into the hosts' files instead. Reordering the hosts takes a new [epoch](../docs/guide/renumbering.md).

### Keys that hosts make themselves

With [site keys that their holders make](../docs/guide/signing.md#several-holders) as well, the folder has no secret at all.
Keep a host's key files when you reimage it. One that has lost them makes new ones, and gets its links once that change is signed and pushed.

### 3. Give each host its files

With whatever you use already. By hand, as root:

The keys stay at mode 0600. Members of the group `toruscast` may open the socket, and read.
To publish or to change a node they also need a [grant](../docs/reference/configuration.md), so add the
users of each grant to that group. A grant to publish is written only into the configs of the topic's
controllers, and a change of it takes only a reload.

### 5. Start

`systemctl start` returns once clients can connect, and `systemctl status` shows whether the node has
caught up. systemd restarts a daemon that fails, or whose event loop stands still for 60 s.
The test order expires, because a new `apply` would otherwise run it.

Next, have the nodes [act on messages](../docs/guide/clients.md#apply), set up [monitoring](../docs/guide/monitoring.md), and keep the [runbook](../docs/guide/runbook.md) at hand.

[The tests](../tests/cluster/test_site.py) follow these steps, but none boots a real systemd, or uses ssh.
