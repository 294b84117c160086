# O41. A node outside a group answers `UNKNOWN` for as long as the group has no majority

**State:** fixed.

**How it showed.** Three voters of five were killed. Twelve seconds later, a node with no replica of the group still answered every write with `UNKNOWN` after 2.9 s. A voter refused the same writes at once.

**Cause.** Such a node asks the members in turn, and refused only when all five had said that they had no majority. So each write went on to a dead member, and an attempt that is never answered may yet be applied.

**Fix.** The link remembers that a peer has left its packets unacknowledged for 750 ms, until it acknowledges one. No request goes to such a member. It is sent the group's list of members instead, once a second, as a probe.
Once every other member has refused, and a probe has had an election timeout to be answered, the write gets `CLUSTERDOWN`. With no member left to ask it is held, and gets `TRYAGAIN` at its deadline.

Counting a dead member as a refusal would be wrong, since one that only seems dead may have the write. The fix changes where attempts go, and not the rule that an open attempt means `UNKNOWN`.
The heartbeats' list of nodes that are down was not enough, because in a large cluster a node has no heartbeats from most members.

**Cost.** A node with no heartbeats from a member learns of its silence only by a request, so the first few writes after an outage still end as `UNKNOWN`. Each request to such a group looks up five links.

**Test.** `go test ./internal/core -run ANodeOutsideAGroup`, which has two mutants. On real processes the writes now get `CLUSTERDOWN` after 0.3 s.

**Review.** A model that had not written the fix read every way to `TRYAGAIN` and `CLUSTERDOWN` in `core/outsider.go` and `core/attempts.go`, and **did not break it**. Each goes through `fail`, which says `UNKNOWN` while an attempt is open.
That rests on no attempt being delivered twice. So it had a member pass a write on, lose the acknowledgement, and restart without a majority, 0 to 300 ms later. In all 36 runs the write was applied once, and got `UNKNOWN`.
