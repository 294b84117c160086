# A600. A pipeline of scripts that publish from many slots takes a round for each

**State:** open. It is the price of [A504](A504-scripts-messages-leave-commit-order.md)'s fix.

**How it showed.** A model tester sent 1,000 such scripts in one pipeline, with no fault. On one machine they took 3.1 s, where 0.4.0 took 0.12 s. On links of 10 ms they took 32 s, and 317 got `TRYAGAIN`.
Libraries that share one connection meet this without any pipeline of their own. Replies keep their order, so that connection's reads wait too.

**Cause.** Let one connection send A to one slot and B to another, and a second connection send C to B's slot and D to A's. If B and D may commit first, the order of the commits and the order of the
connections form a circle, and no later sorting of the messages can keep both. So B may commit only after A.

**Which promises forbid it.** Two in [the manual](../../docs/commands.md#publish-and-subscribe), and only together: "the messages of one slot's writes arrive in the order of their commits", and "one connection's messages keep their order".
`TestScriptsThatRunSideBySideCommitInACircle` in `internal/sim` sends just those four scripts, with no fault. When they publish nothing they run side by side, and do commit as D before A, and B before C. When they publish, they take turns, and both orders hold.
0.4.0 had its rate by breaking the first promise. So no design can let a later write commit in the first round without some reservation. The promises do not forbid the reservations below.

**What was fixed.** The refusals. A session read 64 turns ahead, which slow links could not serve within 2 s. It now times its rounds, and reads a second's worth ahead.
It finds such commands by the word `publish` in them. A script that hides the word keeps its order, but a long pipeline of it is refused.

**What was considered, and not built.**

- To wait only for messages of the same channel. A message must also follow its connection's earlier *writes* ([A200](A200-messages-overtake-writes.md)), and every earlier script is one. And all plain channels share one order.
- To put the writes for one group in one entry. Only neighbours in the pipeline could share one, which with six groups would save one round in six.
- To let the writes commit side by side, and close the subscribers if a circle forms. Two busy connections with two busy keys would do that with no fault.
- To reserve all of a pipeline's slots first, then run its writes side by side, and then release their messages. That would take three rounds for any length, and is the one way that we see.
  It needs locks that outlast a dead node by some timeout, and other connections' publishing writes would wait for them.
- To give each connection's writes rising stamps, and have each slot take them in that order. Once B, C and D have committed, no stamp fits A, so it would be refused with no fault.
- To let one connection at a time run ahead, under a lease, with its messages held until its earlier writes are answered. Whoever queues behind a held message must then wait with its next write. That is the same lock, for the whole cluster.

**Test.** `TestALongPipelineOfScriptsThatPublishFromManySlots` in `internal/sim` is expected to fail for its time alone. It demands that nothing is refused, on links of 10 and 100 ms, and that the order holds. It is deterministic.

**What a user would see.** A long pipeline's last replies come after more than 3 s, and a shared connection's other replies wait behind them.

**What it takes, and how often.** One connection has many scripts or transactions under way that publish, with keys in different slots. Each takes a round of consensus: 2 ms on one machine, and 50 ms on links of 10 ms. Use one hash tag, or more connections.
