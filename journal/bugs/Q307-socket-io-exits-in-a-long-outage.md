# Q307. A socket.io server can still get a refusal, and exit

**State:** partly fixed. For the cluster client's limit on tries, an attempt failed.

**How it showed.** The model that fixed [A223](A223-publish-in-a-failover.md) reported these two forms as left over.

**Cause.** A large command that finds no memory at its node is refused. And ioredis's cluster client gives up after about 48 s in which no node serves. The adapter catches neither error.

**Fix.** A `PUBLISH` on a channel of the adapter's shape now waits for memory for as long as its connection lasts. It holds none meanwhile. The node knows it by its first two words, which come before the message.

**The attempt that failed.** To hold every command for as long as a fault lasts trapped cluster clients at a cut-off node, and pinned its memory. A223's file has that, and it is what a plain client still gets.
A node that is cut off cannot know whether another serves. If one does, it must send the client away, and if none does, each such close uses up one of the client's tries. Raise `maxRedirections`.

**Cost.** For up to 2 s after such a wait, the connection's other commands are refused, since they may be old.

**Test.** In `internal/gateway`, `TestSocketIOsLargeMessageWaitsOutAShortageOfMemory` got `TRYAGAIN this node has no memory` before the fix. `TestSocketIOsClusterClientOutlastsALongOutage` is expected to fail.
Both ran 30 times under the race detector, on the fake clock. The adapter itself was not run.

**What a user would see.** A socket.io server with no handler for `unhandledRejection` exits.

**What it takes, and how often.** It uses ioredis's cluster client, and no node serves for about 48 s. Raise `maxRedirections`.
