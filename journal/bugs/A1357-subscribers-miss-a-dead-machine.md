# A1357. A subscriber goes deaf when its node's machine dies

**State:** fixed, in the manual's settings. A dead machine sends nothing, so only the client can notice.

**Found by** a tester, which was a model, with redis-py on real nodes of 0.5.0. The new test found go-redis's case.

**How it showed.** About 120 keys expired in a minute, and a subscriber to their events got no message and no error.

**Cause.** A subscriber sends nothing, and redis-py's settings had no TCP keepalive. go-redis has one, but its `Channel` sends a `PING` every 3 s and waits for no answer. That keeps the kernel from probing, so it notices only when TCP gives up resending.

**Fix.** The settings turn keepalive on for redis-py, shorten it for ioredis, and turn go-redis's `PING`s off. **A program with the old settings must change them.**

| Library | Seconds until it heard again, before | After |
| --- | --- | --- |
| node-redis | 4 | 4 |
| rueidis, valkey-go | 5 | 5 |
| redis-py | not within 30 | 6 |
| ioredis | not within 30 | 14 |
| go-redis | not within 30 | 46 |

**Cost.** A probe every 3 s on an idle connection. The kernel of a frozen process answers probes, so the last three libraries wait until such a node resumes, and then catch up or are closed.

**Test.** `TestSubscribersNoticeADeadMachine` in `test/libraries` puts a filter that drops every packet on each subscriber's socket. It gave the table above. The tester's script passes.
