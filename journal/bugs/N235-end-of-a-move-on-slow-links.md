# N235. On slow links, the end of a move fails single requests

**State:** partly fixed.

**How it showed.** A model tester saw three or four failures in each of four runs of five, on real processes of `9e828116`, and that script still showed it on `4b7d17db`. In the simulator it takes a write that is sent just as the slot is released.

**Cause.** By reading: within one deadline, a request may pay for a logged refusal at the source, a wait for the slot's probe, and its own round at the target.
The fix of [X19](X19-a-moves-last-parcels-are-unconfirmed.md) adds a round trip to that. A model tester then saw 34 of 2,563 requests fail at 230 ms, where none had, and 9 of 2,816 at 190 ms. That fix stays, since it keeps wrong values out.

**Fix.** On slow links the target's leader keeps such requests until the last parcel arrives, and logs them right behind it, reads included (`core/adoption.go`). If the parcel is two round trips late, it sends them back.
The tester's script now fails 0 of 2,634 requests at 230 ms, and 3 of 2,681 at 280 ms. So the regression is gone, and the older bug is not.

**What is left.** A request that reaches the source just after the release needs nine one-way delays or more. One that gives a life, or that goes through a member, needs up to twelve.

**An attempt that failed.** Nearly all that fail give a life, and were sent about a second before the release was committed. So the source's leader refused those as soon as it had proposed the release, with a hint that sent them to the target ([the patch](../spikes/lives-go-ahead-of-a-release.patch)).
They then began the target's wait for the last parcel early, so it ran out, and every waiting request was sent back. Runs at 230 and 240 ms, which had failed none, failed dozens.
With that wait half as long again, as the patch has it, the runs from 250 to 280 ms failed about as many as before, and that at 290 ms 27 against 3. Each figure is one simulated run.

**Left to try.** The pause itself is five or six one-way delays, of which two confirm the last parcel. The followers could send their hashes to the target directly, which would save one.

**Test.** `TestTheEndOfAMoveOnSlowLinksFailsNoWrite` in `internal/sim` fails without the fix. `TestTheEndOfAMoveOnTheSlowestLinksFailsNoWrite` is expected to fail.

**What a user would see.** A few requests for the moving slots get `TRYAGAIN` or `UNKNOWN`.

**What it takes, and how often.** The two groups are on different nodes, and links take over 250 ms.
