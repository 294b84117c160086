# Operations: showing what the store hides, and moving replicas

Holdfast routes round a bad link so well that clients cannot tell, which means that an operator
cannot either. This is how the tools that show it were chosen. All figures are from one shared
32-core machine that was busy with other work, so read them as orders of magnitude.

## No collector

There is no master, so no node knows the whole cluster. Nodes could have gossiped their measurements,
but then every node would pay all the time for a page that is rarely open. Instead each node describes
only itself at `/status`, and whoever wants the whole picture asks them all. `status`, `doctor`, the
dashboard and the membership commands share that one survey. The cost is that a node which hangs makes
each survey take its full 1.5 s limit, and that the dashboard's charts begin when the page is opened.

`/status` needs no password and interrupts the node's loop, so a flood of requests is a threat. A
cache would bound that, but a command could then miss its own last step. Requests instead wait for
the next sample, which is taken at most every 20 ms: always fresh, and still bounded.

With 1,000 groups on a node the reply is 182 kB and took 3.8 ms at the median. Ten polls a second
raised the node from 5.7% to 11.3% of a core. `/metrics` had 122 Holdfast series; no label names a group.

## The doctor

A fault between two zones of a 600-node cluster spoils 320 links, and nobody wants 320 lines. The
doctor covers the bad links greedily with the widest causes that fit: a pair of zones, everything to
or from one node, or every link. A cause needs only three quarters of its links to be bad, because
loss is estimated from samples: under a true 30% the eight links of one run read 26% to 32%.

A sender that hears nothing cannot know which direction is cut, so both directions look cut from a
deaf node. The receiver's word is taken for that, and a deaf node reads "everything sent to n3 is cut".

It looks three times and keeps what it saw twice. Begun at the very moment of a 30% fault, it answered
in 2.0 s with the right zones and an estimate of 24%; after the fault was healed it fell silent in
about 6 s. `test/operations` stages 19 faults on real processes. Each pattern must match the whole
output, so a false finding fails too.

Not detected: duplication and reordering, which do no harm, and a bandwidth cap that nothing fills. A
rolled-back or corrupted disk shows only while its node is down or recovering.

## Membership without a coordinator

A change of members could be a job stored in the cluster and run by some node. That needs a place to
store it, an election of who runs it, and recovery for both. Here the command looks at the cluster,
takes the next step, and looks again. The groups' own lists of members are the only state, so resuming
is the same code as starting. The unit tests interrupt every run after each step and lose the reply.

The new voter is promoted before the old one is removed. For one round a group then has six voters,
three of which may be in one zone. Removing first has the same window, with two of four, and one copy
fewer. A joint change would close it, and was not tried: replicas make one change at a time.
If the command is interrupted just there, the
window lasts until it is run again; `doctor` reports the unfinished move.

Each step names the list of members it was planned for, and the leader refuses a stale one. That check
is not atomic with the change, so the runbook says to run one command at a time. Two at once could
leave a group a voter short; they could not cost it its majority, which the leader checks itself.

## Bugs, and how they were found

- **`add` fell short of a fair share.** On nine nodes and 18 groups the real-cluster test wanted 9
  replicas on the new node and got 8, with another node left at 10. Taking greedily from the most loaded
  node had used up, on other donors, every group that the zone rule let that node give. Five shapes in the
  unit tests had all passed. Donors are now matched to groups with augmenting paths.
- **The dashboard missed a short reign.** It fetched a node's history only when the terms that it led had
  changed. The browser test moved a leader twice between two polls, so the middle node looked unchanged,
  and the reason for its resigning never showed. The count of elections won is now compared too.
- **An added node with a lost disk said that it was ready.** It knew of no replica, so "every replica is
  ready" held, and a rolling restart would have moved on. The test passed at first, and failed under the
  race detector on a busy machine. Such a node must first hear from a peer which replicas are its own.
- **One dead node painted five of the nine zone cells red**, at 13% to 50% "loss". No test objected; a
  look at the screenshot did. Links of a node that is down are now left out. The same look showed one
  election flattening the latency chart, which is now logarithmic.
- **A syntax error in the cluster file gave no line number.** Found by the table of bad files.

One wrong guess: the placement test expected zones of 3, 2 and 2 nodes to be loaded evenly. They cannot
be, since the large zone's even share is 2.14 voters a group and the rule allows 2. The rule wins.

## The screenshot

[docs/dashboard.png](../docs/dashboard.png) is `holdfast lab up --nodes 15 --groups 120` under
`holdfast lab load --rate 5000`. A leader's node was killed and restarted, and then zone a to zone b lost
30%. The layout at 600 nodes was checked by eye on that view copied forty times, and the test opens a
real cluster of 30; it has not been opened on 600 real processes.

## When `doctor` reports each kind, in 0.5.0

| Kind | Reported when |
| --- | --- |
| `mixed-restore` | nodes were restored from different backups, or only some were restored |
| `refused` | a node refuses a peer that has the cluster key, because its data, its cluster file or its release does not match |
| `leaderless` | no replica of a group knows a leader; the text says what the group waits for |
| `blocked` | a group has a leader that can commit nothing: too few voters have data, or a side of a dispute is absent |
| `old-loan` | a group has lent keys for over three seconds, and waits for the group that the text names |
| `unreachable` | a node does not answer over HTTP; the text says whether its peers still hear it. A node that is in no group is left out |
| `unforgotten` | a node that is in no group does not answer. After a power cut, groups may wait for such nodes, so start it, or run `holdfast forget` |
| `client-port` | a node answers over HTTP, but not on its client port |
| `address` | a node cannot resolve a peer's name, listen where the cluster file now says, or send to a peer |
| `slow-host`, `starved-host`, `slow-disk` | a node is sick: its round trips take 20 ms more than its zone's, it is stalled for 50 ms in each second, or its writes wait 30 ms for the disk, and other nodes do far better. See `sickness` in `/status` |
| `link-cut` | nothing has crossed one direction of a link for a second |
| `link-full` | one direction is saturated, so that senders have had to slow down |
| `link-loss` | one direction loses 5% or more, and is not full |
| `link-large-loss` | one direction passes small packets and loses large ones |
| `link-delay` | one direction takes a sixth of the election timeout or more (50 ms by default), and is not full |
| `disk-full`, `disk-stall` | free space is under the reserve, or so low that the node takes no entries; a sync has taken over 500 ms |
| `dispute` | a group's replicas hold different data |
| `unchecked` | a member takes entries and sends no state hash |
| `programs` | two nodes run releases that have no level in common, or the cluster is at a level that this `doctor` does not know |
| `damage` | a replica has lost its data, and has yet to be given a copy |
| `failing-disk` | one process has found the same replica's data damaged twice |
| `clock-jump` | most of a group's wall clocks have jumped over 2 s, and it follows its monotonic clocks instead |
| `clock` | a wall clock is over 2 s from the median of its own and its peers' |
| `recovering` | a node has replicas that may not vote yet |
| `seal` | a node's `--seal-dir` is on a volume, where a seal cannot vouch |
| `catalog` | the catalog has no leader, is in dispute, has no margin, is short or is moving, and no other group is |
| `no-margin` | a group cannot lose another voter. One that is behind counts as lost already |
| `replaying` | a node has yet to apply what it knew to be committed two seconds ago, as in a slow start. The text says how many entries are left, how fast they go, and when it should be done |
| `catching-up` | a voter is in contact and behind. The text says what it lacks, and when it should be done |
| `lag` | a voter is over 5,000 entries behind, or is being sent a snapshot |
| `short` | a group has fewer voters than `replicas`, after a forced removal |
| `slots-astray` | a slot has no owner or two; see mend the slots |
| `unfinished-group` | `add-groups` has yet to finish a group |
| `moving` | a group is part of the way through moving a replica |
| `cluster-file` | a node's cluster file has other nodes or settings than yours |
| `keys`, `users` | a node has other cluster keys than most; or other users, rights or passwords |
| `bad-file` | a node is ignoring a bad edit of its cluster, key, password, users or TLS files |
| `piled-leads` | nothing else is wrong, and `holdfast balance` would take at least ten leaderships, and a quarter of those it has, from one zone or node |
| `notifications` | nodes differ in `notify_keyspace_events`, so what is published depends on who leads |
| `flood` | 500 commands a second wait for their user's fair share. With an operator's `--user` and `--password-file`, it names the user |
| `slot-ceiling` | one slot keeps its group's state machine busy for 70% of the time. No move can help, so spread its keys over several hash tags |
| `hot-group` | a group takes three times the mean load of the others and at least 500 commands a second, and has more than one slot; see Rebalancing |
| `healing` | a voter has been silent for `replace_after`: what is being done, or why nothing is |
| `overload` | a node refused requests with `TRYAGAIN` for overload while the doctor watched |

Only nodes that share a group measure their link. Duplicated or reordered packets do no harm and are not reported, and a
narrow line shows only once traffic fills it.
