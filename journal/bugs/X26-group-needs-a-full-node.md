# X26. A group that needs a nearly full node commits nothing, not even a deletion

**State:** open.

**Found by** a model that reviewed the code ([code review](../code-review.md)).

**How it shows.** Two of five voters are down, and a third has under half of its reserve left. `DEL` and `FLUSHALL` get `OOM` until a voter returns, or that disk is given room from outside. If a new leader inherits over 64 KiB of writes, reads fail too. Nothing is lost.

**Cause.** Such a node takes no entry with writes, so that it keeps the room to compact. A deletion is an entry, and it also lies behind every write that the node has already missed.

**Fix.** None was tried. Where the node lacks more of the log than it has room for, promise 1 forbids the commit. Where it lacks little or nothing, it could take deletions until a quarter of the reserve is left.
But a follower would have to judge each entry's requests, and the leader would need a further degree of fullness in heartbeats, and so a level. [S206](S206-short-commands-overrun-the-reserve.md) removed the easiest way for clients to bring a majority to this state.

**Test.** `TestAGroupThatNeedsAFullNodeTakesADeletion` in `internal/sim` is expected to fail.
