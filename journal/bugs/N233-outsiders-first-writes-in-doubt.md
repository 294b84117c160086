# N233. A node outside a group with no majority leaves its first writes in doubt

**State:** open.

**How it showed.** [O41](O41-outsider-never-refuses.md) lists it among its costs, and the guarantees admit it. Three attempts to stage it, with a spare beside five simulated voters, did not show it.

**Cause.** Such a node learns that a member is silent only by sending it a request, and an attempt that is never answered may yet be applied.

**What was tried.** Nothing was tried for this form.

**Left to try.** Probe a member that has not been heard lately before sending it a write. That adds a round trip to the first write after a quiet spell.

**Test.** None.
