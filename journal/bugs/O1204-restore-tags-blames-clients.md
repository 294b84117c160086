# O1204. `restore-tags` says that keys have changed again, though nothing wrote to them

**State:** fixed.

**Found by** the promise check of 0.5.0, which saw it twice among faults and [left it untraced](../promises-of-0.5.0.md).

**How it showed.** The command failed, and told the operator to stop clients that were not running. A second run finished.

**Cause.** A key with a relative TTL was equal in the first pass, and so was not written. Its group was then down, the TTL stood still, and its deadline was too late in the last pass. Restarting the node between the passes shows the same message. We do not have the first runs' records, so that they had this cause is a guess.

**Fix.** The command applies and compares up to three times. A deadline that it has written is absolute, and moves no more.

**Rejected.** Writing every key that has a TTL in the first pass would rewrite keys that are right.

**What is left.** `import --verify-only` from a Holdfast also lists a key whose relative TTL an outage or a move has put off by over 250 ms. That difference is real, and an import mends it.

**Cost.** Beside clients that do write, it makes up to four more passes before it fails.

**Test.** `TestAnOutageDuringTheRestoreOfATagIsNotBlamedOnClients` in `test/operations`.
