# A8. A partly refused pipeline is sent again, and writes land twice or out of order

**State:** partly fixed.

**How it showed.** A pipeline set `k` to `old` and then to `new`, both under `ONCE`, and ended with a plain `INCR`. The first command was refused. go-redis reported no error,
`k` held `old`, and the `INCR` had run twice. The cluster clients of ioredis and redis-py lost the order too.

**Cause.** A refusal did not stop later commands, and libraries resend after one. go-redis resends the whole pipeline if its first reply begins with `TRYAGAIN ` or `CLUSTERDOWN `, space included.
ioredis and redis-py resend each command that got `TRYAGAIN`. ioredis sends each to a random node, so with two nodes even commands that were refused together lost their order, in 3 runs of 12.

**Fix.** `302880d` only advised users to turn the retries off. Now the node prevents the harm, in two ways.

- Commands that wait behind a refused call of their slot are refused with it, for every client (`d7ccc34`).
- A library that names itself gets a refusal that it does not resend, wherever a resend could do harm (`b11bb81`). For go-redis that is the bare word, with no text.
  ioredis and redis-py look only at the first word, so they get `UNKNOWN`, which is true but says less than the node knows.

Three cases remain.

1. The rest of a pipeline reaches the node only after the refusal has left, and no command had begun to arrive by then. For go-redis the break must fall exactly behind the first command.
   For ioredis it includes a command that the application sends while the resend of an earlier one is still to come.
   The node cannot tell this from a client that read the refusal and sent its next command, whose resend the contract invites.
2. redis-py's cluster client resends a whole pipeline, to all its nodes, when any one says `CLUSTERDOWN`. Plain writes then run twice. The refusing node may have been sent a single command, and cannot know of the others.
3. A library that gives no name, such as redis-py before version 5, has only the first protection. That misses a command that the gateway refuses itself, for memory or for waiting too long,
   and later ones that are not yet queued for the slot. We tried `UNKNOWN` for every connection. It broke the documented `TRYAGAIN` for overload and for late commands, in three tests of the gateway.

**Cost.** A refusal takes more commands of its slot with it. go-redis no longer retries a refused pipeline by itself, and its first refusal has no explanation. ioredis and redis-py can get `UNKNOWN`
for a command that did not run. That includes their plain clients, and commands that merely share a connection. go-redis's `IsTryAgainError` and `IsClusterDownError` do not know the bare words.

**Test.** `go test ./test/clients -run PipelinesOrder` runs the three libraries, plain and cluster, with default retries, against a real gateway. Without the fix, all four cases of go-redis failed,
and five of the others. redis-py was version 4.3, which the test makes give its name; no newer one was run. `go test ./internal/gateway -run 'Worded|WaitBehind|BegunToArrive|FindsNoMemoryIs'` tests the rules, and `test/mutation` has a mutant for each.
The first reproduction needs another bug, since fixed, for its refusal. So it was run on `f3c4fdb`, where it failed, and with these two commits added, where it passed 3 times of 3.
The remaining cases are expected to fail, in `go test ./internal/gateway -run 'WhoseRestArrives|NamelessClient'` and in the first test above.

**Review.** The advice of `302880d` was reviewed and replaced. Its test could no longer fail, and had a data race. A second reviewer found three faults in the new fix. Each has a test that failed before its repair.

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
