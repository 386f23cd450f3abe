# Naming a cable that corrupts, and one alert for one outage

## The problem

In a trial, a cable flipped one bit every 2 s. After 23 flips `status`, `torus` and `check` all said that nothing was wrong, because each flip only ended a connection, and the link was up again at once.
In the same trial four dead nodes fired 20 alerts, and a dead owner of `routes` fired the same warning as any other node.

## Damaged records

A connection that ends over a record which fails its check now counts against its link. Counting it as a bad frame would have needed no new field. But bad frames accuse the neighbour of lying, and a cable must not get a healthy node replaced.

The roll call's report has 32 bytes, and all are in use. A longer one would need a new level and cost every report. So the ports travel in `other_forged` while that is empty, with the node itself as the root. Release 0.3.0 accuses nobody for such a root.
The price is that a node which is outvoting another controller's forgeries does not report its cables to `torus` meanwhile. Its own `status` and metrics still do. [Four spare bits](bugs/liar-hides-a-corrupting-cable.md) later ended that.

## Alerts

Alertmanager's inhibition rules would do this, but they are in a file that each site writes itself. So the rules inhibit one another through `ALERTS`, and count the nodes that share a trouble.

- A count with `for` fires during a rolling restart, since some node always has the trouble. So most troubles must have lasted on one node.
- The first try asked that with `min_over_time` alone. The rules' tests showed it firing early on a series with a short history, so it now also asks for a sample that old.
- In a large cluster some node is always down, and one standing alert would hide the next outage. So that alert has the count as a label, and it silences no other.
- A link is down at both ends only if both nodes run. That tells a cable from a dead node without any controller.

The rules have since come to [compare the times at which troubles began](bugs/outages-fired-no-alert.md).

An owner's death is seen in two ways: by another controller's roll call, which also covers a dead rack, and by the owner's neighbours, which covers a cluster with one controller.
