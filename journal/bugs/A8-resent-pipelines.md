# A8. A partly refused pipeline is sent again, and writes land twice or out of order

**State:** partly fixed. For the three cases that remain, no fix is possible: each has its pair of runs below.

**How it showed.** A pipeline set `k` to `old` and then to `new`, both under `ONCE`, and ended with a plain `INCR`. The first command was refused. go-redis reported no error,
`k` held `old`, and the `INCR` had run twice. The cluster clients of ioredis and redis-py lost the order too.

**Cause.** A refusal did not stop later commands, and libraries resend after one. go-redis resends the whole pipeline if its first reply begins with `TRYAGAIN ` or `CLUSTERDOWN `, space included.
ioredis and redis-py resend each command that got `TRYAGAIN`. ioredis sends each to a random node, so with two nodes even commands that were refused together lost their order, in 3 runs of 12.

**Fix.** `302880d` only advised users to turn the retries off. Now the node prevents the harm, in two ways.

- Commands that wait behind a refused call of their slot are refused with it, for every client (`d7ccc34`).
- A library that names itself gets a refusal that it does not resend, wherever a resend could do harm (`b11bb81`). For go-redis that is the bare word, with no text.
  ioredis and redis-py look only at the first word, so they get `UNKNOWN`, which is true but says less than the node knows.

`dc1d232` closes two more cases.

- redis-py's cluster client resends a whole pipeline, to all its nodes, when any one says `CLUSTERDOWN`. In a pipeline it now gets a tab after that word. It looks for a space, so it hands the error to the application.
- For a library that gives no name, such as redis-py before version 5, a refusal takes along every command of its slot that the node has read and not started. The slot of a command that found no memory
  is not known, so that refusal takes along the input that follows without a pause, up to 256 KiB. Resent in order, the commands land in order.

A bulk load was exempt from that rule, so that each of its commands had 2 s of tries. An audit by a model pointed out that this put availability before order, and the exemption is gone
(`TestANamelessBulkLoadWhoseCommandWaitsTooLong`). An overloaded loader gets more refusals. What lies beyond the 4,096 commands that a node reads ahead is the first case below.

go-redis's full-duplex pipeliner resends any one command, as a model tester found. So go-redis also gets the bare word for a command that another may overtake (`TestGoRedisIsNotInvitedToResendAWriteThatOthersFollow`).
Commands that it sends one at a time are the first case below.

Three cases remain. In each, two runs that need different answers look the same to the node.

1. The rest of a pipeline reaches the node only after the refusal has left, and no command had begun to arrive by then. For go-redis the break must fall exactly behind the first command.
   For ioredis it includes a command that the application sends while the resend of an earlier one is still to come.
   In the other run, the client read the refusal and sent its next command. The contract invites its resend.
2. redis-py's cluster client gets `CLUSTERDOWN` for a command that came alone: a node's whole share of a pipeline, or the resend of one command. It then sends the whole pipeline again. In the other run that command was all that the application sent,
   and the client must leave the node. We tried the tab for every `CLUSTERDOWN`, at a real node without a majority. redis-py then fetched no new slot map, where it had fetched three, so it would stay with that node for good.
3. A library that gives no name gets the usual `CLUSTERDOWN`, so redis-py before version 5 still repeats a pipeline. In the other run the client is one that reads the first word up to a space, as the `client` package does.
   We also tried `UNKNOWN` for every connection. It broke the documented `TRYAGAIN` for overload and for late commands, in three tests of the gateway.
   And a pipeline that goes on for over 256 KiB behind a command that found no memory can still be overtaken.

In each pair, the second run is a program that works with `9e828116` by its manual, and needs the usual refusal. A reply that stops the first run's resend therefore breaks the second.
To hold a refusal back until the pipeline has surely ended is no way out. The protocol marks no end, a client that waits for the reply sends nothing more, and the reply is due within 3 s.

All three happen on Redis Cluster too. We ran Redis 7.0.15 on three nodes, with a slot half migrated, so that `MSET` of a present and an absent key got `TRYAGAIN`.

| The pipeline | Redis Cluster | Holdfast |
| --- | --- | --- |
| Its rest is sent after the refusal has been read | the rest runs | the same |
| It arrives whole, from go-redis: `MSET`, `SET`, `INCR` | the `INCR` ran four times | each runs at most once |
| `MSET k old`, then `SET k new`, from redis-py 4.3's cluster client | `k` ends as `old`, with no error | both are refused, and resent in order |
| The same with 300 `SET`s, a nameless bulk load | `k` ends as `old`, with no error | all are refused, and resent in order |

So no form is worse here, and no rule was added. What differs is how often the refusal comes: Redis says `TRYAGAIN` only while a slot moves, and Holdfast also under overload.

**Cost.** A refusal takes more commands of its slot with it. go-redis no longer retries a refused pipeline by itself, and its first refusal has no explanation. ioredis and redis-py can get `UNKNOWN`
for a command that did not run. That includes their plain clients, and commands that merely share a connection. go-redis's `IsTryAgainError` and `IsClusterDownError` do not know the bare words.
redis-py does not retry a pipeline after `CLUSTERDOWN`, and raises `ResponseError` for it, not `ClusterDownError`. A nameless client's small commands can be refused because a large one before them was.

**Test.** `go test ./test/clients -run PipelinesOrder` runs the three libraries, plain and cluster, with default retries, against a real gateway. Without the fix, all four cases of go-redis failed,
and five of the others. redis-py was version 4.3, which the test makes give its name; no newer one was run. `go test ./internal/gateway -run 'Worded|WaitBehind|BegunToArrive|FindsNoMemoryIs'` tests the rules, and `test/mutation` has a mutant for each.
The first reproduction needs another bug, since fixed, for its refusal. So it was run on `f3c4fdb`, where it failed, and with these two commits added, where it passed 3 times of 3.
Two tests that showed the bug now guard `dc1d232`: the named cluster client in the first test above, and `go test ./internal/gateway -run NamelessClient`. Each of its three rules has a mutant.
The remaining cases are expected to fail, in `go test ./internal/gateway -run WhoseRestArrives` and in the first test above.

**Review, by models.** The advice of `302880d` was reviewed and replaced. Its test could no longer fail, and had a data race. A second reviewer found three faults in the new fix. Each has a test that failed before its repair.

- ioredis's cluster client resends to a random node after `CLUSTERDOWN` too, if the commands were sent singly and not awaited. With two gateways in its map, two such writes changed places
  in 3 runs of 40, and it reported no error. The earlier one now gets `UNKNOWN` (`3114266`, `-run Worded`). In 40 more runs none changed places, and the application got an error in each.
- A refusal that was worded as `UNKNOWN` was not held back. A client that retried at once got 1,000 refusals of its pipeline in a second, where others got 18 (`98a69e5`, `-run HeldBackLike`).
- After one pipeline of 4,000 keys, an idle connection of ioredis kept about 190 KB that no budget counted (`98a69e5`, `-run KeepsNoCounts`).

The reviewer also sent about 60,000 writes through a gateway, under the race detector, while its backend refused or shed three calls in eight. They were plain, under `ONCE`, and in transactions with and without `WATCH`.
Each had been applied exactly if its reply said so, and all memory was given back. On six real nodes, one was killed, one paused and one stopped, under go-redis's pipelines and ioredis's concurrent commands,
plain and cluster. In one run of `f3c4fdb` and one of `98a69e5` the errors were the same: three failures to connect. Overload was not compared on real nodes, and redis-py and redis-cli were not in those runs.
The `client` package and the lab read an error's first word, so the bare words do not mislead them.

A third reviewer tried `3114266` and `98a69e5` with 3,000 random pipelines from a connection that named itself ioredis. They mixed reads, writes and transactions, some refused with either word.
No reply invited the resend of a command whose order with a later one mattered, and no idle connection kept its counts. The backend was a stand-in, and no real library was run.

A fourth reviewer ran redis-py 4.3's cluster client against six real nodes with `dc1d232`, both under its name and under an unknown one, and cut its node off from the others. Single commands moved to another node and all succeeded.
A client that sent only pipelines stayed with the node and failed 8 times of 8, with the tab and without it. When the node was killed, all four clients failed alike, so that run says nothing of the tab. No newer redis-py was run.

**What a user would see.** A client library resends a partly refused pipeline: plain writes run twice, or writes land out of order.

**What it takes, and how often.** redis-py's cluster client gets `CLUSTERDOWN`, either before version 5 or for a command that reached its node alone. It can also follow a refusal that leaves before the node has read the rest of the pipeline, as in one of over 4,096 commands.
