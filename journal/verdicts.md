# Verdicts: a quorum stores an order before anyone acts on it

## The problem

At `3f89889` any one member could take an order to keep a copy, put it in force, and pass it on. Two orders for one dispute were sorted by how far each taker had come in the log.
So an order that had failed at a node that was cut off could later replace one that had said "done" ([O6](bugs/O6-failed-keep-overrules.md)).

Three things make this harder than one more entry in the log.

- The log may be unable to commit, and `keep` is the way out: a side is down, or every voter is needed and one lacks a snapshot that the dispute withholds.
- Disputes come during upgrades, so the fix must work before `finalize`, and leave nothing that the program of level 3 cannot read.
- Disks may be emptied or rolled back, and a replica regains its trust by catching up with the *log*, which says nothing of a file beside it.

## The options

All but the first and the chosen one were only reasoned about.

| Option | Why not |
| --- | --- |
| A node that is cut off refuses the order | It narrows the window and does not close it. An earlier trial also failed 4 of 46 cases of `TestADivergentReplicaIsRebuilt`. |
| An entry in the log | It cannot commit in `dispute_reboot` or `dispute_damage`, and a new entry must wait for `finalize`. |
| One round: each member accepts one verdict for each number | Rival orders can split the votes, and a paused order with a higher number can still come after one that was done. |
| Paxos, with any member as proposer | It works without a leader. But an interrupted order that a minority accepted lies in wait until the next order revives it, which may be in a later dispute. And its ballot numbers are as forgetful as the disks. |
| Only stamp each verdict with the leader's term | The later order always wins. But a leader that is cut off still acts alone, and its order can surface days later if no other was given. |
| **Paxos, with the leader as proposer and its term as the ballot number, and the stamp as well** | Chosen. |

Raft's elections already give each term one leader, whatever happens to disks and members, so the agreement borrows them. Every new leader of a group that has ever had a dispute
runs both phases at once, even with no order in hand. That settles an interrupted order within a round trip of the election, one way or the other.
The argument is at the top of `internal/dispute/ballot.go`.

## What it took

- **Forgetful disks.** Quorums are the guard's, so an empty or old disk counts only beside all the others. One gap is left: such a replica might be proven by the log before the leader's ballot, which is sent
  every 250 ms, has reached its disk. Making the proof wait for the ballot would have tied the guard to disputes. The stamp covers the gap instead: if one number ever got two verdicts, the later order would win.
  The simulator fails any run in which that happens, and none has.
- **Before `finalize`.** The ballot has a file of its own, which the old program ignores, and a message that goes only over links of level 4. The stamp travels inside the old field for the number, as term × 1,000,000 + number.
  So the old program sorts verdicts in the same way, and an order that it took alone, with no term, loses to any new one. After going back, its `doctor` shows such a long number for the next dispute.
- **Changes of voters** wait until a quorum of the present ones holds the leader's ballot. The first draft held up every change, and `dispute_side_gone` showed that it refused the removal of a learner for no reason.
- **A proposal that is chosen must be in force before the next order is read.** A quorum can become complete between two ticks, when a member regains its trust. Without this a rival could take the same number in the same term.

## What it costs

- `keep` needs a leader and a quorum. Without those the group could commit nothing after the verdict either.
- A group with a running member of level 3 refuses `keep`. After going back, the old program's `keep` has the old fault.
- A group that has had a dispute writes two small files on each member at each election. Other groups store and send nothing.
- `vouch --accept-loss` can take a group back to a term below a stored promise. Campaigns then pass that term at once ([X29](bugs/X29-keep-waits-for-elections.md)).

## How it is checked

`internal/core/verdicts_test.go` stages each step. `TestRivalOrdersAmongFaults` gives rival orders among crashes, partitions, a wiped disk and changes of members, and breaks three in four off within milliseconds.
In every simulated run, a node that puts a verdict in force fails the run unless a majority has stored it and its dispute has had no other. The mutation rules are in `verdicts.rules` and `dispute.rules`.

The case before `finalize` was run once by hand on real processes, and has no test with the old program in it. On `3f89889`, n4 was cut off and took an order alone. With two nodes upgraded, `keep` refused.
With four, `keep 0 n0` was done and a write was confirmed. All four then went back to `3f89889`, and n4 returned. It was rebuilt, and all five had the write.

`dispute_last_commit` showed one more fault, which was there before: a node that has applied nothing since it started does not know its group's level, and so made a verdict that named no copy.
