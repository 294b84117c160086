# C3. An earlier process of a node resumes, and votes

**State:** partly fixed.

**How it showed.** A machine hung, and another took its name. Later the first resumed, logged that its disk was an old copy, and voted all
the same. A write was lost, with two witnesses in reach. A virtual machine that is restored with its memory did the same, and so did two
machines that different cluster files gave one name.

**Cause.** An accusation withdrew only the trust that a seal gave, and not a proof. A witness did not notice a count that fell within one
process. And a new process could be proved before the voters that might meet the old one had heard of it. Beneath all three, nothing but a
witness said which process had a node's place, and a witness must reach the old machine, and have a higher count than it.

**Fix.** At every level, an accusation withdraws a proof too (`7c77987`), a replica is proved only once every majority holds a witness of
its process (`270e73a`, called C3b), and a process loses its proof when a peer has met another under its name (`857687a`). That left two
cases: the only witness has no link to the old machine, or the name goes to a second machine, back, and to the second again while the
laggards restart. From level 3 the log closes both (`3b9f7e0`, `478c93c`, `596d1cf`). The entry that proves a process names it, by its
log's epoch and its first count of syncs, as the *holder* of its node's place. A replica counts a member as a suspect if its own log names a
later holder, and a replica that takes its successor's entry becomes one. Holders are stored with the data, and travel in snapshots.
`internal/guard/holders.go` has the argument. The entry is no change of members, so all five can be named at once after a power cut, and a
restart with a seal keeps its epoch and counts before it is named. A disk that was vouched for has an epoch that no log names, so until it
is named only the counts are compared, and those rest on the wall clocks.

A machine that is restored with its memory needs no witness either, if its clocks or its peers' show that it stood still for ten seconds. It then [counts as rebooted](../frozen-machines.md).
We had argued that no clock could help, since a restore looks like a freeze. It does, but a freeze need not be served.

What is left is a restore that no witness saw, and that looks like a pause of the process or a step of the wall clocks:

- The hypervisor advances the monotonic clock, or the gap is under ten seconds and 3% of the time since the node last talked with the peer.
- The peers in reach were frozen alike, or have rebooted and the wall clock has not leapt.
- The process was not running in the snapshot, or ends before it has heard a peer.

In one run n4 and n5 are cut off, n3 is paused, n1 and n2 crash, and n3 resumes, and promise 5 requires a leader. In the other, n3 is copied at that pause, acknowledges a write with n1 and n2, and is restored.
In the first of those cases the three have the same states and get the same messages. A cluster that has not been finalized at level 3 also keeps the two cases above.

**Cost.** Each accusation costs one more proof. With the relay off, a rebooted node needs links to three of the other four before it counts,
and its status names those that it lacks. While two machines run under one name, each keeps losing its proof, so a group that needs that
node refuses writes. At level 3 there is a new type of entry, which takes the place of the empty one that a proof already had. Each update
between members grows by about 18 bytes, and each group's record of progress by about 20 for each member. A leader that was a suspect when
it was elected is proven one entry later. A replica that catches up through entries which name its earlier processes is proved once more.
Snapshots and backups of such a group have format 5, which earlier programs refuse.

**Test.** `go test ./internal/sim -run 'Machine|Superseded|Vouched|FromOlderLevels'`, the files `holders_test.go` of `internal/guard` and
`internal/core`, and the script `disk_too_few_witnesses` of `internal/core`. The tests of the two cases fail at level 2 and pass at level 3.
`TestMachinesThatShareAName` passes a name among machines at random: it failed in 25 of its first 130 cases at level 2, and in none of 1,000 at
level 3. Twelve mutants of the new rules are caught. `TestAMachineThatIsRestoredWithItsMemoryUnseenIsNotTrusted` shows what is left, and is
expected to fail. `TestAMachineThatIsRestoredAfterSomeSecondsCountsAsRebooted` is the same with a clock that went back, and fails without the signs. On real processes the hung machine holds, and so does the witness without a link, which lost the write before. With the
relay on, the first reproduction's write is refused. The Spin model cannot express two lives of one node at once, so it does not check this rule.

**Review, by a model.** One reviewer found the machine that gets its name back (X7, partly mended by `857687a`), and the cost with the relay off. A
second staged what was left of X7, and found that a replica which lacked witnesses said only that it was catching up (`c650880`). A
third read the rule of level 3 against early commit, polled reads, snapshots and members without data, and ran the sweeps of schedules at that level
([the simulator](../simulator.md)). It broke the rule where it meets [S9](S9-full-follower-and-power-cut.md)'s consents. With n4 and n5 trusted and too full
for entries, n1, n2 and a second machine named n3 committed that machine's entry, and a write, although no other voter held them. The first
machine then made a majority with n4 and n5, and the write was lost. Consents now count only if the trusted voters that lack the entry
are at least two short of a majority (`0e82371`). `TestConsentsLeaveNoMajorityToAnEarlierMachine` failed before that and passes with it.
The cost is that a group waits for room, as it did before S9's fix, if its only trusted voters are full and one short of a majority.
A full voter that is in doubt when it consents could still be proved by an earlier entry. `cd66eb2` closes that, and `TestAVoterIsNotProvenWithoutWhatItConsentedTo` fails without it.

**What a user would see.** An acknowledged write is lost.

**What it takes, and how often.** A virtual machine is restored *with its memory*, no node in reach saw it later, and the write's other holders are down. [No clock shows the gap](../../docs/guarantees.md#frozen-machines), as when the hypervisor advances the monotonic clock. No fix is possible for that.
