# N235. On slow links, the end of a move fails single requests

**State:** open.

**How it showed.** A model tester saw three or four failures in each of four runs of five, on real processes of `9e828116`, and that script still showed it on `4b7d17db`. In the simulator it takes a write that is sent just as the slot is released.

**Cause.** By reading: within one deadline, a request may pay for a logged refusal at the source, a wait for the slot's probe, and its own round at the target.
The fix of [X19](X19-a-moves-last-parcels-are-unconfirmed.md) adds a round trip to that. A model tester then saw 34 of 2,563 requests fail at 230 ms, where none had, and 9 of 2,816 at 190 ms. That fix stays, since it keeps wrong values out.

**What was tried.** No fix was tried.

**Left to try.** Hold such requests at the target's leader until it has adopted the slots.

**Test.** `TestTheEndOfAMoveOnSlowLinksFailsNoWrite` in `internal/sim` is expected to fail.
