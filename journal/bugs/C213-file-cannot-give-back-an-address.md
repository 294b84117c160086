# C213. A cluster file cannot give a node back an address that it left by a seed

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Three of five nodes had moved with `--seed --peer`, and went back to their first addresses together. They ignored the file, tried to bind the addresses that had gone, and exited. With `--peer` they needed the catalog's leader, which needed them.

**Cause.** `Register.Merge` passes over a place that the node has left, since a file that gives one is usually out of date. Nothing in a file says when it was written.

**Fix.** The file that is meant is the same, byte for byte, as the stale one, so it takes a further word from the operator. A file may begin with `addresses_as_of = N`, and is then believed over every join up to that revision of the register.
A node that passes over its own addresses logs the line to add. A later move has a later revision, so the line does no harm if it stays.

Having `holdfast nodes` print it always would make files that `9e828116` refuses. The tester's script does not add the line, and so still waits.

**Test.** `TestAFileGivesANodeBackAnAddressThatItLeft`.
