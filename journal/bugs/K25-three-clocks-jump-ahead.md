# K25. Three wall clocks that jump ahead expire keys early

**State:** open.

**How it showed.** The guarantees admitted it. In the simulator three of five wall clocks are an hour ahead for two seconds. A key that was set with
`EX 600` three seconds before is then gone for good. One time service that steps its clients is enough.

**Cause.** `guard/clock.go` takes the earliest bound on the time from a majority's wall clocks, however far they have moved. It carries that bound by
the monotonic clock, but never checks a new reading against it. Reads and sweeps then judge deadlines by the wrong time, and the log's clock never
goes back.

**Fix.** None has been tried. This is the design.

1. Each node keeps an anchor: a time that a majority agreed on, and its monotonic clock at that moment. Its *steady time* is the anchor plus the
   monotonic time since. The anchor follows the agreed time while the two differ by no more than drift explains. It is kept beside the seal, so that
   it outlives a process but not a boot. A node without one takes it from the voters that have one.
2. Heartbeats carry the steady time beside the wall time. The earliest bound is then the *lesser* of what a majority's wall clocks and a majority's
   steady times have reached, and the latest bound is the greater of the two. It must be a majority's steady times and not the leader's own, since one
   monotonic clock may have stopped.
3. A jump of the wall clocks thus only widens the doubt. Lives that are given meanwhile are too long by the jump, and none is too short. When the
   clocks are mended the doubt closes, and the log's clock has never been ahead, which prevents [K59](K59-ids-expired-after-a-jump.md) too.
4. The jump may be right: the clocks were slow, or most machines were paused. No node can tell. So the group keeps its steady time, `doctor` says by
   how much the clocks differ from it, and an operator's command moves the anchors. Until then keys expire late, and IDs are kept for longer.

Steps 1 to 4 change only the dates that a leader gives to entries and reads, and one field of the heartbeat, which needs a new level of the link. They
do not change what an entry does. But in step 4 the log's clock is behind, so rightly dated IDs would be refused as too far ahead. That is
[A6](A6-slow-clock-refuses-ids.md), whose fix needs level 3. So the two must come together.

After a power cut of all, no anchor is left, and the log gives only the time of its last entry. A cut of an hour with right clocks, and a cut of a
second with clocks that come back an hour ahead, look the same to every node. The group can believe the clocks, and so keep this bug for a jump that
falls within a reboot of a majority. Or it can go on from the log's time until an operator confirms the clocks, so that every key outlives its
deadline by the length of the cut. Only the second loses no key. It need not stop the group, since it is step 4 again, and it is the one to take.

**Cost.** None yet. With that design a right step of most clocks, and each power cut of all, would need an operator before keys expire on time again.

**Test.** `go test ./internal/core -v -run ThreeClocksThatJumpAhead` is marked as expected to fail, and shows the bug. It fails as usual if a key
without a deadline is lost.

**Review.** There is no fix to review.
