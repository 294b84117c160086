# H1105. A TTL that is given across slots begins only when the key comes back

**State:** partly fixed. From level 7, in both groups, a TTL that the client gives counts from the Lend.

**Found by** two testers, which were models, on real processes of 0.5.0.

**How it showed.** A lock that a transaction set outside its home outlived its TTL by the home's outage, 5.9 s in one run. A restore brought back such locks with a whole new TTL, long after they had expired.

**Cause.** Each group has its own TTL clock, so a TTL travelled as the time left. The lender counted that from the Return. For the same reason, a new TTL that equalled the time left was taken for the old one, and counted from another moment than its neighbours.

**Fix.** The loan stores its slot's reading at the Lend, and the Return counts from that. A copy's time left was already measured there, so all of such a deal's TTLs for one slot now have one origin.
An equal TTL is then the same deadline. The reading moves and is restored with the slot's clock.

| Option | Objection |
| --- | --- |
| The Lend answers with its reading, and the home converts | The same result, but it changes the Lend's reply, the Run and the outcome. A home and a lender at different levels would need rules of their own. |
| The home keeps the deadline by its own clock | The Return's delay is still lost. |

**What remains.** A command that has a script, or an `EXPIRE` or `PEXPIRE` with `GT`, counts its TTLs from the Return, as in 0.5.0. From the Lend they [could end early](H1120-a-computed-ttl-ends-early.md).
They are late by the time from the Run to the Return, and a restore that ends the loan starts them afresh. An absolute deadline, or a key in the home, avoids that.
By reading, such a command's new TTL is also still taken for the old one if it equals, to the millisecond, what the key had left at the Lend. The key then keeps its deadline, which is earlier than the script meant by the time from the Lend to the Run.

**Cost.** A new TTL outside the home begins about one round before the home's, and earlier if the Run waits. That is still after the client sent the command. A loan has up to seven more bytes.

**Tests.** `TestALentKeysTTLCountsFromTheLend` and `TestALoanOfTheSixthLevelEndsAtTheSeventh` in `internal/kv`. `TestAScriptsTTLRunsWhileItsKeyIsLent` is marked.
