# T41. Two tests of clients fail under the race detector

**State:** open.

**How it showed.** Once each, in `race_clients` of the full run on `b119a3b9`. The host withheld about a tenth of the processor time. No race was reported, and both tests passed without the detector in the same run.

- In `TestManyClientsOfLargeValues`, two of six groups had an election during `writes`, and four during `pipelined_reads`. Nearly all large requests got `TRYAGAIN`, and small writes took up to a second.
- `TestCompanionOutlivesItsOnlySeed` ended after two minutes with "the companion never went to the other node".

**Cause.** Neither was traced, and they may be unrelated. The job passed on `871da08`, so either may be a regression.

**What was tried.** The second test passed 13 runs with the detector in the test alone, seven of them begun beside six busy loops on two cores, and four runs in which the other node was paused again and again.
It waited for exactly one connection from the client, so a client that opened two at once would have failed it in just this way. It now accepts any number, and prints the node's map if it fails. That this was the cause is a guess.

**Test.** Neither is marked. `.ci/run race_clients` runs them.

**Since then.** Both passed in `race_clients` on `12b2e9cf`. A third test failed there: in `TestStockClients`, `redis-cli --pipe` got `TRYAGAIN` for 211 of 2,000 writes, which had waited over 2 s behind the earlier ones.
No leader changed, and the machine's load average was over 60 shortly before. That was not traced. It then passed five times of five under the detector on two cores. Without the detector, as the gate runs it, all of that subtest takes under a second.

**What a user would see.** Leaders change under many large values, an example client does not move to another node, and `redis-cli --pipe` gets `TRYAGAIN`.

**What it takes, and how often.** Each was seen once, under the race detector on a busy machine. The causes are unknown.
