# N235. On slow links, the end of a move fails single requests

**State:** partly fixed.

**How it showed.** A model tester saw three or four failures in each of four runs of five, on real processes of `9e828116`, and that script still showed it on `4b7d17db`. In the simulator it takes a write that is sent just as the slot is released.

**Cause.** By reading: within one deadline, a request may pay for a logged refusal at the source, a wait for the slot's probe, and its own round at the target.
The fix of [X19](X19-a-moves-last-parcels-are-unconfirmed.md) adds a round trip to that. A model tester then saw 34 of 2,563 requests fail at 230 ms, where none had, and 9 of 2,816 at 190 ms. That fix stays, since it keeps wrong values out.

**Fix.** On slow links the target's leader keeps such requests until the last parcel arrives, and logs them right behind it, reads included (`core/adoption.go`). If the parcel is two round trips late, it sends them back.
The tester's script now fails 0 of 2,634 requests at 230 ms, and 3 of 2,681 at 280 ms. So the regression is gone, and the older bug is not.

**What is left.** A request that reaches the source just after the release needs nine one-way delays or more. One that gives a life, or that goes through a member, needs up to twelve.

**Left to try.** Have the source's leader refuse such requests as soon as it has proposed the release, and not through the log.

**Test.** `TestTheEndOfAMoveOnSlowLinksFailsNoWrite` in `internal/sim` fails without the fix. `TestTheEndOfAMoveOnTheSlowestLinksFailsNoWrite` is expected to fail.
