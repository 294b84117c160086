# C601. A leader that is restored with its memory fills an index of its log twice

**State:** partly fixed.

**How it showed.** A new test restored a leader that could send but not yet hear. It noticed the freeze, started again as a suspect and was proven, and then applied another entry than its peers at one index.

**Cause.** It went on in its old term, and gave a new write an index that it had used after the snapshot. Raft takes entries of one index and term for the same, so no leader replaced it. Followers that were behind would have taken it too.

**Fix.** Its peers ignore its appends until it has echoed a recent heartbeat. On noticing the freeze it cuts its own uncommitted entries from its log (`replica/frozen.go`). [The design](../frozen-machines.md) has the cost.

At first it cut only what it had made since its wall clock leapt, or all if a peer had heard its forgotten life. With neither sign it looked like a leader that was only frozen, and kept the fork. Two rules have narrowed that.

- A frozen leader need keep only the entries whose copy it has offered for an early commit. Nobody has relied on the others, so it always cuts those. That covers its own clients' writes.
- It marks the rest as doubtful, by a bit beside its vote that 0.4.0 ignores. Its next process hides them from Raft, and leaves them on disk until a leader's entries overwrite them. Meanwhile it votes for nobody who lacks them.
  It brings them back only if there is no quorum without it, and no voter in reach has as much.

We rejected cutting them as soon as a leader is heard, since an acknowledged write would have one copy fewer until it was sent again. That is still so for a moment if they fill more than one append, and during a snapshot.

**What is left.** There is no trusted majority without it, and its fork is longer than every true log. A leader that was only frozen looks the same if the rebooted voters have lost the ends of their logs, and it must then keep its entries:
`TestAFrozenLeaderKeepsEveryAcknowledgedWrite` fails if they stay hidden. The replicas diverge, as in [X16](X16-a-wrong-replica-answers-until-compared.md). So they do in the cases of [C3](C3-earlier-process-votes.md), where no freeze shows.

**Left to try.** No term or index tells those two runs apart, but the entries' contents do. Voters could report a digest of their uncommitted entries. It would have to leave out the texts of messages, which no disk holds, and needs a new field between members.

**Test.** `TestARestoredLeaderKeepsNoEntryThatItMadeTwice` in `internal/sim` has nine stagings, and marks what is left. `TestRestoredMachinesUnderFaults` now also restores leaders with their wall clocks. Each rule has a mutant in `sim-freeze.rules`.
