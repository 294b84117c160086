# Disputes: replicas that differ delete nothing

## The problem

At `a71f69c` a replica whose state hash differed from a majority's gave up its data and was rebuilt. A review of that commit staged three failures on real processes.

- One bit flipped in a leader's memory, and two disks were replaced. The two copies and their source outvoted the two right replicas, and all five ended wrong. `doctor` blamed the right ones.
- A faulty release on three nodes did the same to the two that still ran the old one. The only record was a counter in memory.
- One high bit in a follower's copy of the log's clock stopped it from ever taking a hash. Nobody noticed, and as leader it answered nil for a counter of 80.

The simulator had found the first in 13 of 500 cases, and we had excused it as outside the guarantees. That was the mistake: a vote assumes that faults are independent, and both
snapshots and releases make them alike.

## The choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who gives up data? | Only an operator. | A better vote, of independent copies. A faulty release still wins it. |
| Where is a dispute kept? | In a file beside each replica, repeated to the other members each second. | In the log. A new entry needs level 2, and disputes come during upgrades, at level 1. The log would also be applied by the very state machines that are in doubt. |
| Who may answer? | A side with as many independent copies as make a majority of the voters. | A majority of whatever independent copies there are. After two rebuilds from a right leader, two nodes with one faulty release would win by two to one. |
| And with no majority? | Nobody. The leader stays and refuses. | Resigning, as after damage. Elections would go round for ever, and members need the log to catch up and to be compared. |
| What if one hash differs before the rest have come? | Hold the answers, and release them when the majority is known. | Dropping them. A write at the leader's own node is not tried again, so it would end in `UNKNOWN`. |
| When is a rejected copy given up? | Once it follows a leader whose copy was kept. That leader has every committed entry. | At the order. If the kept copy were behind, or died, nothing could rebuild the others. |
| What of a member that was never compared? | It is rebuilt too, with its data set aside. | Comparing it first. That saves a snapshot, and needs another state. |
| Does the program of level 1 get our hashes? | No. It would delete by them. It is still compared, by the hashes that it sends. | Sending them, so that a wrong old replica stops answering. That is the second failure above. |

That is not enough once every node [goes back to that program](going-back-in-a-dispute.md).

Disputes are numbered, and an order names its number. So an order that is repeated or delayed cannot settle a later one.

## What else was found

The wrong clock had a second way out. The core raised its own idea of the time to the state machine's clock, and dates entries and internal request IDs by that. So the wrong time would have
outlived the rebuild, and reached the log once that node led. The core now takes only the dates of entries.

"It stays aside" is no recovery unless something can read it, so `holdfast salvage` makes a backup that holds such a copy.

## What it costs

- A group with no majority of independent copies is down until an operator acts. At level 1 nothing makes a rebuilt replica independent again.
- No replica is rebuilt during a dispute, so a group in dispute cannot recover from a lost disk. If it needs a lagging replica for its quorum, as after several reboots, it stops until the dispute is settled.
- Before a difference is found, a snapshot can still overwrite a right replica that lags. It then counts with its source.

## How it is checked

`TestADivergentReplicaIsRebuilt` passes its 500 cases with no excuse. `TestADisputeIsSettledAmongFaults` gives the order among crashes and partitions. Its first run failed 3 of 500 cases,
in which reboots had stopped the group, so that no replica knew its last entries to be committed. The simulated operator waited for those, which it could not have known of. It now goes by the replicas' reports, as `holdfast keep` does.
The scripts `state_hash*` and `dispute_*` stage each rule, and `test/operations/dispute_linux_test.go`
flips bits in the memory of real nodes.

## A wait that could not end

`TestADisputeIsSettledAmongFaults` later met a group in which three voters had rebooted, so that it needed all five to commit. One of the five needed a snapshot, which
the dispute withheld. `keep` was refused, because only a wrong copy had learned of the last commit. Nothing was lost, but only `vouch` could have ended the wait.
Now a follower in a dispute takes any member's word for a commit, if its own log holds that entry.

Cases 500 to 1,499 of that test, which CI does not run, end in a wait twice, with no data lost. In case 515 every right copy is further behind than the log
reaches. In case 1307 the order is given while the other side is down, and names copies that turn out to be that far behind. The runbook has a way out
of each, which the test's operator does not take. These runs have no archive, which would make both rarer. Both cases pass since
[commits wait for every side](bugs/S13-wrong-side-leaves-right-behind.md).
