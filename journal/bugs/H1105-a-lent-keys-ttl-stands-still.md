# H1105. A TTL that is given across slots begins only when the key comes back

**State:** fixed from level 7. A loan that began at level 6 still counts from its Return.

**Found by** two testers, which were models, on real processes of 0.5.0.

**How it showed.** A lock that a transaction set outside its home outlived its TTL by the home's outage, 5.9 s in one run. A restore brought back such locks with a whole new TTL, long after they had expired.

**Cause.** Each group has its own TTL clock, so a TTL travelled as the time left. The lender counted that from the Return. For the same reason, a new TTL that equalled the time left was taken for the old one, and counted from another moment than its neighbours.

**Fix.** The loan stores its slot's reading at the Lend, and the Return counts from that. A copy's time left was already measured there, so all of a deal's TTLs for one slot now have one origin.
An equal TTL is then the same deadline. The reading moves and is restored with the slot's clock.

| Option | Objection |
| --- | --- |
| The Lend answers with its reading, and the home converts | The same result, but it changes the Lend's reply, the Run and the outcome. A home and a lender at different levels would need rules of their own. |
| The home keeps the deadline by its own clock | The Return's delay is still lost. |

**Cost.** A new TTL outside the home begins about one round before the home's, and earlier if the Run waits. That is still after the client sent the command. A loan has up to seven more bytes.

**Tests.** `TestALentKeysTTLCountsFromTheLend` and `TestALoanOfTheSixthLevelEndsAtTheSeventh` in `internal/kv`.
