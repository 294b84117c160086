# Changes to fault tests

When a fault test fails, the system is fixed. If the test itself is wrong, its replacement must be as
strict, and someone who did not write the change checks it. These are those checks. Each read the
change, and then broke the product on purpose (`go test -overlay`) to see that the test still fails.

## storage: `TestFullDiskWaitsAndLosesNothing` also waits on `logIsBusy`

**Accepted.** The test closed the store once "someone waits for space". That could be a compaction, and
then Close could overtake the Append that it was meant to interrupt. The new term is joined to the old
condition by *and*, so the test only goes on from fewer states than before.

| Break | The test |
| --- | --- |
| None | passes 100 runs of 100 |
| A write to a full disk fails at once | fails: the writers never wait |
| Close does not end the wait | fails: Close gives up on the disk |
| A write that Close ends reports success | fails: no `ENOSPC` |

`logIsBusy` sees only that the log's lock is held, and truncation holds it for an instant too. That could
cause a false failure, but no false pass: the Append must still end with `ENOSPC`, and the reopened log at
exactly entry 9.

The first form of the test was never committed, so the claim that its assertions are unchanged rests on
its author's [account](log.md).

## storage: the courier's `expectQuiet` takes the store's lock

**Accepted.** Commit `6a302cd` adds a lock and its release, and nothing else. The test read the map of
open snapshots without the lock that guards it, which was a race in the test. The lock is taken after the
same sleep, so the courier gets no more time, and the four conditions are the same. With
`Snapshot.Close` made to release nothing, `TestCourier` fails with "1 open snapshots".

## kv: two changes to the comparison with `redis-server`

This is a differential test and injects no faults, but the same standard applies. Here too the first
form was never committed, so we judged the present one against its author's [account](request-ids.md).

**Keys only where keys belong: accepted.** The generator could put a value in a key's position. That is
a key of another slot, which Holdfast must refuse and a lone Redis accepts, so the two were right to
differ. `MSET` and `MSETNX` now take whole pairs, and still sometimes a stray last key, so odd argument
counts are compared. With `MSETNX` made to act as `MSET`, the test fails. It can say nothing of
`CROSSSLOT`; with that check removed, the script `conditions` fails.

**Redis keeps the order of a hash's fields: accepted.** Redis reorders a hash once a value is long, and
promises no order. The fix raises Redis's `hash-max-listpack-value` and does not sort the replies, so the
comparison is still exact. With `HKEYS` and `HVALS` reversed for hashes of over four fields, the test fails.
