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
