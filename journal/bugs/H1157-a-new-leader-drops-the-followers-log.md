# H1157. A change of leader while the follower is away makes a hole in the history

**State:** partly fixed.

**Found by** a model that read the journal, which admitted it.

**How it showed.** The log was archived for an absent follower only while one replica led. Its successor erased the archive, and the whole absence became a hole.

**Cause.** The follower told only the leaders how far it had come.

**Fix.** Every 15 s it tells the other voters too. Each keeps that for an hour, and goes by it if it is elected. No message has changed, and no level is needed.

**Rejected.** Logging the hold would outlast restarts too. But it needs a level, and would wake every idle group. A new leader that kept any archive for an hour would do so in clusters that have no history.

**Cost.** One small request to each node every 15 s. A new leader may archive for a second, until the follower has asked it.

**What is left.** A node that restarts while the follower is away forgets the hold, and so does not keep the log if it is elected. The follower warns of that hole.

**Test.** `TestTheLogIsHeldThroughAFailoverWhileTheFollowerIsAway` in `internal/sim`, and `TestAHistoryOutlastsAChangeOfLeaderInItsAbsence` in `test/operations`.
`TestTheLogIsHeldByALeaderThatRestartedWhileTheFollowerWasAway` in `internal/sim` is marked, and shows what is left.
