# N219. A blocking pop takes an element for a client that has just gone

**State:** open.

**How it showed.** The manual admits it, and the fix of [X9](X9-late-pop-after-a-null.md) left it. In the simulator a client hangs up after its pop has committed, and before the reply has reached its node.

**Cause.** A pop is a write, and the protocol has no acknowledgement of a reply.

**What was tried.** Nothing was tried for this form.

**Left to try.** A node that knows that the reply never left could push the element back, though that would reorder the list. It cannot know that of a connection which is dead and still open.

**Test.** `TestAPopThatIsUnderWayTakesNothingForAClientThatHangsUp` in `internal/sim` is expected to fail.
