# Reading is not publishing

The socket's permissions were the only access control. The metrics exporter must open the socket, and
it serves HTTP to anyone. A review ran `toruscast publish` as the exporter's user on a controller, and
every node installed the route. The trees cannot help with that: the controller signed it.

| option | |
|---|---|
| A socket for each right | File permissions stay the only mechanism, but rights by topic need a socket for each topic, and every client must know which to open. |
| Tokens | They are more secrets to hand out and replace, for something that the kernel already knows. |
| The exporter gives up its rights when it connects | A compromised one connects again. |
| The peer's user and groups, from `SO_PEERCRED` and `SO_PEERGROUPS` | Chosen. It needs no change to the protocol or to any client. |

Reading stays with the socket's permissions, so that a stranger cannot even take up a connection.
Root and the daemon's user need no grant: both can read the signing key, so refusing them would only
look safe. That is also why a lab cluster needs no grants.

## Our own hardening was in the way

The daemon's unit had `PrivateUsers=yes`. In a user namespace the kernel reports every user from
outside it as `nobody`, so no grant would have applied under systemd, while every test without systemd
passed. The unit no longer has it. Worse, a daemon whose own user is not mapped sees itself as `nobody`
too, and would have taken every client for its own user. So inside a namespace that id has no rights.

## Names

They are looked up at start, because a lookup may wait for a directory service, and the event loop
must not. An unknown name does not stop the daemon: an outage of the directory would then keep every
restarted node from relaying. The cost is that such a name has no rights until the next restart.

Each kind of request is given its right in one list, in `daemon/rights.cc`, and a kind that is missing
from it does not compile. A default of either sort would hide the omission.
