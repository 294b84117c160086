# L205. The last running voter of a group refuses the keys of every other group

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** A node had one replica, and that group's other voters were down. It answered `CLUSTERDOWN` for a sound group whose five voters it could reach, and marked itself as down in its slot map.

**Cause.** It judged itself cut off by its heartbeats alone, which come only from the members of its own groups. It then tried nobody else, so it could not learn better.

**Fix.** Such a node now calls on the voters of other groups, as one without replicas does (`core/contact.go`). It counts as cut off unless one has answered in the last two seconds.
Waiting for those calls to fail was the other choice. But a node that really is cut off would then refuse later, and leave more writes in doubt.

**Cost.** About three small messages a second from such a node. It still refuses for the round trip of its first call. If it is cut off later, it takes two seconds to conclude that.

**Test.** `TestTheLastVoterOfAGroupServesOtherGroups` in `internal/sim` failed in 5 of 5 cases without the fix. The tester's script now gets both of its answers.
