# C213. A cluster file cannot give a node back an address that it left by a seed

**State:** open.

**Found by** a model tester, on real processes.

**How it showed.** Three of five nodes had moved with `--seed --peer`, and went back to their first addresses together. They ignored the file, tried to bind the addresses that had gone, and exited. With `--peer` they needed the catalog's leader, which needed them.

**Cause.** `Register.Merge` passes over a place that the node has left, since a file that gives one is usually out of date. Nothing in a file says when it was written.

**Fix.** None was built. The file that is meant is the same, byte for byte, as the stale one, so a fix needs a further word from the operator, such as a revision in the file.
By reading, changing any one of the node's three ports in the file makes the place a new one, which is believed.

**Test.** `TestAFileGivesANodeBackAnAddressThatItLeft` is expected to fail.
