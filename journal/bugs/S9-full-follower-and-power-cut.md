# S9. One full follower and a power cut stop a group

**State:** fixed.

**How it showed.** One follower's disk is too full for entries, and then all five nodes lose power. All come back, and four have room, but the group
serves nothing, not even the deletions that would help. It recovers once that disk has room, and nothing is lost.

**Cause.** After a reboot of all, `replica/credit.go` commits only what every voter holds. The full voter cannot take the writes that lie before the
new leader's first entry.

**Fix.** A voter that takes no entries may *consent* to one: asked after the entry was made, it says that it follows this leader and knows of no later term (`a6663bd`, `replica/consent.go`).
A unanimous commit needs an acknowledgement or a consent from every voter, and still needs a majority with data that holds the entry. A consent proves nobody. It travels in the usual updates, so no message is new.

An earlier trial took a heartbeat for that word. But support outlasts a follower's move to a later leader, so the fix asks for the state itself.

The model (`79871a0`) found a hole in the first draft. The majority that held the entry could include a new voter whose disk did not yet say so. After a rollback the old list of voters was then unanimous, and lost the entry.
So a consent counts only for an entry that was made after the last change of members was applied (`cd13052`). The model also gave two false alarms, in which a lost disk forgot an answer without restarting. With consents it now remembers for the rest of that life.

**Cost.** The first commit after such a power cut waits for one more exchange of updates. The full voter must be up, and stays in doubt until it has room. The model's searches take about 100 s more of one core, on top of about 1,200 s.

**Test.** `go test ./internal/core -run 'OneFullFollowerDoesNotStop|TestScripts/disk_full_power_cut'`. The first showed the bug before the fix, and both pass with it. With five processes on small file systems, all killed and their seals removed,
`f3c4fdb` answered `TRYAGAIN` and the fix served reads and writes. `TestDisksTooFullForEntries` in `internal/sim` passes its 1,000 schedules. The model's `full_disks` searches are safe, and catch three planted bugs.
Only the model tests the rule about changes of members, in groups of up to three voters and a spare; a search in which four grow to five was stopped unfinished. It does not cover an earlier process that still runs; the rules for witnesses are unchanged.

**Review.** Nobody has yet tried to break the fix.
