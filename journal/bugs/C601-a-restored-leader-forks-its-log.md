# C601. A leader that is restored with its memory fills an index of its log twice

**State:** fixed.

**How it showed.** A new test restored a leader that could send but not yet hear. It noticed the freeze, started again as a suspect and was proven, and then applied another entry than its peers at one index.

**Cause.** It went on in its old term, and gave a new write an index that it had used after the snapshot. Raft takes entries of one index and term for the same, so no leader replaced it. Followers that were behind would have taken it too.

**Fix.** Its peers ignore its appends until it has echoed a recent heartbeat. On noticing the freeze it cuts its own uncommitted entries from its log (`replica/frozen.go`). [The design](../frozen-machines.md) has the cost.

At first it cut only what it had made since its wall clock leapt, or all if a peer had heard its forgotten life. With neither sign it looked like a leader that was only frozen, and kept the fork. Two rules have narrowed that.

- A frozen leader need keep only the entries whose copy it has offered for an early commit. Nobody has relied on the others, so it always cuts those. That covers its own clients' writes.
- It marks the rest as doubtful, by a bit beside its vote that 0.4.0 ignores. Its next process hides them from Raft, and leaves them on disk until a leader's entries overwrite them. Meanwhile it votes for nobody who lacks them.
  It brings them back only if there is no quorum without it, and no voter in reach has as much.

We rejected cutting them as soon as a leader is heard, since an acknowledged write would have one copy fewer until it was sent again. That is still so for a moment if they fill more than one append, and during a snapshot.

That left one case: there is no trusted majority without it, and its fork is longer than every true log. A leader that was only frozen looks the same if the rebooted voters have lost the ends of their logs, and it must then keep its entries.
No term or index tells those two runs apart, but the entries' contents do. So a replica with hidden entries asks each member for a digest of its log from the first hidden index on, without the texts of messages, which no disk holds.
It brings them back only once every member whose log reaches into them has agreed, and cuts them if one differs. A fork that begins beyond every true log contradicts nothing, and is only a late write.
The digest goes only to a member that asks, so no other packet changed, and 0.4.0 never sees one.

We also considered two rules without a digest. Keeping the entries hidden whenever a log reaches into them is safe, but would stop a group after a mere freeze under load. Offering an entry only once a follower has taken it would cost early commit its whole gain.

**What it costs.** If a member cannot answer, the group waits for `holdfast vouch`, and the status says so. That takes a member of 0.4.0, an absent learner, or one that has trimmed those entries. It is one of [the waits after reboots](X38-waits-after-reboots.md).
A restore that no clock shows is [C3](C3-earlier-process-votes.md), and an operator who vouches for the restored node itself meets [C8](C8-vouch-for-an-old-disk.md).

**Test.** `TestARestoredLeaderKeepsNoEntryThatItMadeTwice` in `internal/sim` has twelve stagings, three of them for the digest, which fail without its rules. `TestAFrozenLeaderKeepsAWriteThatFollowsAnotherVotersLog` shows that digests agree after a mere freeze.
`TestRestoredMachinesUnderFaults` also restores leaders with their wall clocks. The rules have mutants in `sim-freeze.rules`, except the one for learners, which no test stages. No real machine was restored.
