# L301. One slow link to the leader adds a round to its failover

**State:** fixed.

**Found by** a model tester, on real processes. It is a form of [L204](L204-one-slow-voter-delays-a-failover.md) that its fix left.

**How it showed.** With the relay off, all links took 270 ms but one, of 1.5 s, between the leader and a voter. When the leader died, its successor led after 2.3 s, and 6 of 90 writes to the majority ended as `UNKNOWN`.

**Cause.** That voter heard the dead leader for a second longer, and said so promptly. A candidate leaves a round to each punctual member that still follows the leader.

**Fix.** Heartbeats already carry each node's longest round trip. A candidate with no slow link of its own leaves no round to a member that has one, and still follows the leader (`lingers` in `guard/rank.go`).

The first form left out the candidate's own links. A node that is slow to everyone then made all the others pass over each other, and L204's test failed.

A model tester then showed that the second form was a regression. The best candidate's slow link led to a fifth voter that reached nobody else, so the others passed over it, and the votes split. Up to 42 of 60 writes failed.
The third form still passed over a member that had lost contact, if no other voter could be the far end. The tester put the far ends outside the group, and writes failed in 9 rounds of 15.
Now the leader must have had a slow link too, and a member that has lost contact with it always keeps its turn. Only the tester's script stages that last form.
`TestASlowLinkToAnotherVoterCostsNoCandidateItsTurn` failed 20 of 20 cases with that form, and now fails none of 60.

**Cost.** If a voter and its leader both have slow links to nodes outside the group, that voter may still be passed over while it follows that leader, and then campaign at the same time as another.

**Test.** `TestOneSlowLinkToTheLeaderDoesNotDelayAFailover` in `internal/sim`. With one slow link, it failed in 25 of 39 cases without the fix. In both forms of the tester's script the successor now leads after 1.6 s, and no write fails.

Case 110, which is beyond that test's 80 and was the only one of 240, still leaves a write in doubt. The leader's link takes 385 ms, the voter has a second slow link and is the best candidate, and the others wait for it.
That is [L7](L7-late-fall-misses-the-deadline.md): the leader's last heartbeats come late.
