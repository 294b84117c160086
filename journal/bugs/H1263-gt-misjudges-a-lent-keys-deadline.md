# H1263. `PEXPIREAT ... GT` refuses to renew a lent key, which then ends before that date

**State:** open. No fix has been tried.

**Found by** a tester, which was a model, on real processes of 0.5.0 and of the fixed build.

**How it shows.** A lease has 4 s left. A transaction whose home is another slot renews it with `PEXPIREAT key D GT`, where D is a little past its deadline. The reply is 0, and a rival takes the key before D: by about 240 ms if the home fails over meanwhile, and by 65 ms with 100 ms between the groups.

**Cause.** A copy has the time that was left at the Lend. The home adds that to its own clock at the Run, so the deadline seems later by the time between the two, while the lender keeps the true one.
By reading, `LT` can lengthen a TTL in the same way, and a script that compares a lent key's `PEXPIRETIME` with a date is misled alike. It has the same root as what is left of [H1105](H1105-a-lent-keys-ttl-stands-still.md).

**To try.** Let the copy carry its lender's estimate of the deadline as a date, or let the Run carry bounds on the time since each Lend. The second would also let scripts' TTLs count from the Lend. Either changes an entry.

**Way round.** Queue a key of the lease's slot first, so that it is the home.

**Test.** `TestALentKeyIsRenewedToALaterDate` in `internal/kv` is expected to fail.
