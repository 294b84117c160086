# S9. One full follower and a power cut stop a group

**State:** partly fixed.

**How it showed.** One follower's disk is too full for entries, and then all five nodes lose power. All come back, and four have room, but the group
serves nothing, not even the deletions that would help. It recovers once that disk has room, and nothing is lost.

**Cause.** After a reboot of all, `replica/credit.go` commits only what every voter holds. The full voter cannot take the writes that lie before the
new leader's first entry.

**Fix.** A voter that takes no entries may *consent* to one: asked after the entry was made, it says that it follows this leader and knows of no later term (`a6663bd`, `replica/consent.go`).
A unanimous commit needs an acknowledgement or a consent from every voter, and still needs a majority with data that holds the entry. A consent proves nobody. It travels in the usual updates, so no message is new.

An earlier trial took a heartbeat for that word. But support outlasts a follower's move to a later leader, so the fix asks for the state itself.

The model (`79871a0`) found a hole in the first draft. The majority that held the entry could include a new voter whose disk did not yet say so. After a rollback the old list of voters was then unanimous, and lost the entry.
So a consent counts only for an entry that was made after the last change of members was applied (`cd13052`). The model also gave two false alarms, in which a lost disk forgot an answer without restarting. With consents it now remembers for the rest of that life.

From level 3 a commit may also name the [holder](C3-earlier-process-votes.md) of a node's place, and no voter that lacks that entry may be trusted beside an earlier process. So there a trusted voter cannot consent,
and one that was asked is not proven until its log has got as far as the leader's had (`cd66eb2`).

What is left is a full voter that kept its trust, while so many others rebooted that no trusted majority has room. The group waits until that disk has room. At levels 1 and 2 it waits only if the full voter
completes a trusted majority, since the leader then asks for no consent.

**A second fix was withdrawn.** In `c15fb99e` such a voter gave up its trust, durably, and then consented ([the patch](../spikes/full-voter-yields-its-trust.patch)). On five real processes the group then took a write after 2.1 s.
Its first draft gave way at once, even when another voter had just died and the group needed that trust, so it was made to wait two seconds. We took the result to be the same as a reboot. It was not, which caused [C241](C241-yielded-trust-is-worse-than-a-reboot.md).
Left to try: record the yielded group as unsealed in `DOUBT` before the log says so, and stop applying a rollback that was since made good.

**Cost.** The first commit after such a power cut waits for one more exchange of updates. The full voter must be up, and stays in doubt until it has room. The model's searches take about 100 s more of one core, on top of about 1,200 s.

**Test.** `go test ./internal/core -run 'OneFullFollowerDoesNotStop|TestScripts/disk_full_power_cut'`. The first showed the bug before the fix, and both pass with it. With five processes on small file systems, all killed and their seals removed,
`f3c4fdb` answered `TRYAGAIN` and the fix served reads and writes. `TestDisksTooFullForEntries` in `internal/sim` passes its 1,000 schedules. The model's `full_disks` searches are safe, and catch three planted bugs.
The model tests the rule about changes of members in groups of up to three voters and a spare; a search in which four grow to five was stopped unfinished. `go test ./internal/replica -run AConsent` tests its arithmetic.
The model does not cover an earlier process that still runs; `consent_test.go` in `internal/sim` does. There `TestATrustedVoterThatIsFullDoesNotStopAGroupAfterTwoReboots` shows what is left, and is expected to fail.

**Review.** A reviewing model lost a write in the simulator at level 3. Two trusted voters consented to the entry that named a second machine, and later elected a leader with the first machine.
In a second case a voter was proven by an earlier entry than the one it had consented to. Both tests failed before `cd66eb2`. The reviewer also staged what is left, and ran 400 schedules with full disks at level 3, which passed.
The two alarms of the model were produced again and read. In each a node acknowledges an entry and then acts without it in the same life, so both are false. With a real second rollback the growing search found no fault in 13 million states, and then ran out of memory.
Another reviewer read `cd66eb2` together with `0e82371`, which was made apart from it for the first case, and found no lost write. Either one alone passes both simulated tests of that case, and without both they fail.
So no test of consents needed the rule of `0e82371`, and `15ddb45` adds one that does. Each of the eight mutants of consents was then applied by hand, and caught. Nothing was run on real processes.

**What a user would see.** A group takes no writes after some reboots, until one disk is given room.

**What it takes, and how often.** One voter's disk is too full to take entries, and two of the other four reboot.
