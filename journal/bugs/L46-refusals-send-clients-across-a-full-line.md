# L46. A line that is a third too narrow fails far more than its excess

**State:** partly fixed.

**How it showed.** The referee's `hard/too-narrow` failed 8.2% of its requests in one of three runs, against a mark of 3%.

**Cause.** Two thirds of the line went to a follower that no commit needed, and to replies that a follower could have given. So requests were refused, their clients turned to other zones, and their traffic crowded the nodes off the same line.

**Fix.** Behind a full line, followers beyond one majority rest, and a follower that keeps up serves its clients' reads. [The journal](../too-narrow.md) has the trace and the figures.

**What is left.** One of twelve runs still failed 4.9%, and was not traced. Refusals in the first second can probably start the same spiral. With a third of the room, a third of all requests fail, as before.

**Cost.** While a line is too narrow, a write is on three disks and not five.

**Test.** `TestAFollowerServesTheReadsThatTheLeadersLineHasNoRoomFor` in `internal/core` had 1,331 of 1,500 reads refused without the fix. `TestALineThatIsFullCarriesOnlyWhatItMust` in `internal/sim` asks for 85% of the load at a third of the room, once the links have settled. The old code served about 60%.

`TestClientsThatTurnToOtherZonesLoseOnlyTheExcess` shows what is left, and is marked. Its clients shun a node as the referee's do, at a third of the room. In twelve cases at 4,000 requests a second, 19 to 46% failed,
against 0.1 to 5.7% if the clients stay in their zones. Real processes failed 29 to 38%. These clients need no connections, so their requests and replies alone are enough for the spiral. The test runs at half that rate, to save time, and fails 26% against none.

**Review.** There has been none.

That test now judges the mean of 96 cases. Single cases fail 13 to 48%, and the mean of 16 was 29% both before and after the fixes of Q306.

**What a user would see.** When a line between zones is saturated, more requests fail than its lack of capacity explains.

**What it takes, and how often.** Refused clients retry in other zones, over the same line. With room for two thirds of the load, one run of twelve failed 4.9%.
