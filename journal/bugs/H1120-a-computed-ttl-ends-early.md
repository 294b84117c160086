# H1120. A TTL that a script computes for a lent key ends early

**State:** never released. It came with the first fix of [H1105](H1105-a-lent-keys-ttl-stands-still.md).

**Found by** a tester, which was a model, on real processes at level 7.

**How it showed.** A script moved a lease of 5,000 ms to another slot, with the time that `PTTL` gave. A rival had it after 4,572 ms in a failover, and after 4,887 ms on links of 100 ms.

**Cause.** The script read the home's clock at the Run, and the lender counted from the Lend, so the time between them was taken off twice. H1105 had argued only for TTLs that the client gives.
Reading the other commands gave one more case. `PEXPIRE` with `GT` weighs its TTL against an absolute deadline at the Run, and so could shorten that.
`COPY` and `RENAME` stay in one slot, and carry a time that was measured at the Lend. `RESTORE` takes the client's number, and no lent field may have a TTL.

**Fix.** A TTL counts from the Return, unless the home marks it as a constant. A home of level 7 does so if the command has no script and no such `GT`. Late is the lesser fault, so H1105 is open again for those.

| Option | Objection |
| --- | --- |
| The Lend says which kind the command is | Its sender does not know the lender's level, and level 6 refuses further terms. |
| A new flag in the outcome | A lender of 0.5.0 could not read it. The mark uses a bit that has no meaning on the way back. |
| Mark scripts that read no clock | `TIME`, the TTL commands and streams all give readings. One that was overlooked would end a lock early. |
| The Borrower adds a bound on the time from the Lend to the Run | It knows that only after the Run, and a Keeper that ends the loan never does. |

**Cost.** A Run that changes a lent key looks through its commands once more. We did not time that.

**Test.** `TestATTLThatDependsOnTheRunNeverEndsEarly` in `internal/kv`. All three cases failed without the fix.

**A case that this fix missed.** A further tester showed the same with the two commands the other way round: a `PEXPIRE`, and then a `PEXPIREAT ... GT` that it makes lose. `GT` now counts in all four forms, and the test's fourth case failed first.
