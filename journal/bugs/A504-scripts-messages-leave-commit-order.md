# A504. Scripts' messages from different connections arrive out of the order in which the scripts ran

**State:** fixed at level 6.

**How it showed.** A model tester had eight threads run a script that raises a version and publishes it, with no fault. Of 2,000 messages, 151 came after a newer version's through two nodes, and 8 through one. `9e828116` does that too, and Redis does not.

**Cause.** Each session posts its own script's messages after the commit, in a race with the others.

**The attempt that failed.** [A patch](../spikes/own-slots-messages-at-the-commit.patch) puts a message on the board as its script is applied, if the channel is in the script's slot. It cures the marked test.
But the message then overtakes its connection's earlier writes in other groups, which the manual rules out ([A200](A200-messages-overtake-writes.md)). `TestAScriptsMessageFollowsItsConnectionsWriteInAnotherGroup` said `the subscriber got the message, and then read "_"`.

**Why we thought that no complete fix was possible.** A connection's slots run side by side. Let one connection send scripts A and B, and another C and D, where A and D are in one group and B and C in a second. The groups may run D before A, and B before C.
Each connection's messages must keep their order, so A precedes B and C precedes D. With the order of the commits that is a circle.
To rule it out, each script would have to wait for all its connection's earlier commands, since a node cannot tell which scripts will publish. A pipeline of scripts over many slots would then take a round trip for each, and be refused after 2 s.

Short of that, a message could wait for those of the scripts that ran before its own. It would then wait for other connections' backlogs, and for up to 12 s for a node that has died ([X12](X12-messages-lost-in-silence.md)). That was not built.

**Fix.** The argument's mistake was that a node need not tell beforehand. A script that publishes too soon can be undone, and only that one need wait. The messages now go into an outbox as part of the write,
and the group's leader sends them on in order. [The design](../ordered-messages.md) has the rest, and its cost: a pipeline of publishing scripts over many slots does take a round trip for each.

**Test.** `TestScriptsMessagesArriveInTheOrderOfTheirCommits` in `internal/sim` has lost its mark, and now also covers another group's channel and a plain one. It is deterministic.
On real processes, with 64 clients on one key, 0.4.0 delivered 13,439 of 30,778 messages late, and level 6 none of 38,674.
