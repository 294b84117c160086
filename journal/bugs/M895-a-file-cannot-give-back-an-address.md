# M895. A cluster file cannot give a node back an address that it left by a seed

**State:** open.

**Found by** a model tester, on real processes of 0.4.0. It still shows.

**How it shows.** Three of five nodes once moved with `--seed --peer`, and now go back to their first addresses together. They ignore the file, try to bind the address that has gone, and exit. With `--peer` they need the catalog's leader, which needs them.

**Cause.** `Register.Merge` passes over a file's address that the node is recorded to have left, so that a stale file cannot undo a move. It says nothing of that.

**Way out.** Give the nodes addresses that they never had, or move them back one at a time with `--seed --peer`.

**Left to try.** `holdfast nodes` could print the register's revision, and a file that is no older than the move could be believed.

**Test.** None yet.
