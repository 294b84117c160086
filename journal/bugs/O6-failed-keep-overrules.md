# O6. A `keep` that failed later overrules one that said "done"

**State:** fixed.

**How it showed.** On real processes, `keep 0 n4` gave up because n4 was cut off, and `keep 0 n0` then said "done". When n4 returned its order won. The other four gave up their data, a write that had been
confirmed since was gone, and `doctor` was silent. If n4 was too far behind to catch up, the group served nothing instead.

**Cause.** One member could put a verdict in force by itself, and of two verdicts for one dispute the members chose by an index that said nothing of which had taken effect.

**Fix.** Only the leader takes an order, and nobody acts on it until a quorum has stored it. See [verdicts](../verdicts.md). It holds before `finalize` too, once no running member of the group has the older program.
The command also checks that the verdict in force is its own, where it used to say "done" as soon as no dispute was left.

**Cost.** `keep` needs a leader and a quorum, and refuses beside a program of level 3. That program's own `keep` still has the fault.

**Test.** `go test ./internal/core -run TestAnOrderThatFailedDoesNotOverruleOneThatWasDone`, at levels 3 and 4, the other tests in its file, and `TestRivalOrdersAmongFaults` in `internal/sim`.

**Review.** A model that had not written the fix read it against the argument in `dispute/ballot.go`, and **did not break it**. It ran 100 cases of `TestRivalOrdersAmongFaults` with pauses added, and with a right copy's disk
rolled back to before the first order, within 5 ms of most orders. None failed. It only read what follows a change of voters, an answer from an earlier process, and a leader that never heard of the dispute. It ran no old program.
One limit, by reading: a member that has gone back to the old program can still take an order alone for the *next* dispute. If the leader's term has not changed since the last verdict, that order has the same rank as the leader's, and the index decides, as it used to.
