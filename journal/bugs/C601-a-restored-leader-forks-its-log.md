# C601. A leader that is restored with its memory fills an index of its log twice

**State:** partly fixed.

**How it showed.** A new test restored a leader that could send but not yet hear. It noticed the freeze, started again as a suspect and was proven, and then applied another entry than its peers at one index.

**Cause.** It went on in its old term, and gave a new write an index that it had used after the snapshot. Raft takes entries of one index and term for the same, so no leader replaced it. Followers that were behind would have taken it too.

**Fix.** Its peers ignore its appends until it has echoed a recent heartbeat. On noticing the freeze it cuts from its log the entries that it made since its wall clock leapt, or all its uncommitted ones if a peer has heard
its forgotten life (`replica/frozen.go`). [The design](../frozen-machines.md) has the cost.

**What is left.** Its wall clock stood still too, and the peer that shows the freeze did not hear it after the snapshot. It then looks like a leader that was only frozen, which must keep those entries.
The replica diverges, as in [X16](X16-a-wrong-replica-answers-until-compared.md). So it does in the cases of [C3](C3-earlier-process-votes.md), where no freeze shows.

**Left to try.** A replica could keep the entries, marked as doubtful, and drop them once a leader or a voter of that term is heard. That needs a stored mark, and a rule for elections.

**Test.** `TestARestoredLeaderKeepsNoEntryThatItMadeTwice` in `internal/sim` fails without either rule, and marks what is left.
