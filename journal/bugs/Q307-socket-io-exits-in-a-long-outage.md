# Q307. A socket.io server can still get a refusal, and exit

**State:** open.

**How it showed.** The model that fixed [A223](A223-publish-in-a-failover.md) reported these two forms as left over.

**Cause.** A large command that finds no memory at its node is refused. And ioredis's cluster client gives up after about 48 s in which no node serves. The adapter catches neither error.

**What was tried.** Holding every command for as long as a fault lasts trapped cluster clients at a cut-off node, and pinned its memory. A223's file has that.

**Test.** None.
