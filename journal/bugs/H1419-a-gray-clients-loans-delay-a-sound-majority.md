# H1419. Clients behind bad links hold keys that a sound majority needs

**State:** open.

**Found by** a tester, which was a model, [on real processes](../outside-test-of-new-capabilities.md).

**How it shows.** Clients of a gray minority contended for keys, and two writes at a sound majority were refused. Promise 5 was then reworded to leave out lent keys, which fixed nothing.
With no fault, 15 of 300 contenders for one key got only `TRYAGAIN` for 6 s, since that is more than a lent key can serve.

**Cause.** The client's node drives the command, so a key stays lent for a round trip over that node's links. Waiters are served oldest first, wherever they come from.

**What to try.** Have a node with bad links pass the whole command to the home's leader, which would drive it over sound ones. Nothing was tried.

**Test.** `TestAClientBehindBadLinksDelaysNoWriteAtASoundMajority` in `internal/sim` is expected to fail. Behind eight commands from a node with links of 280 ms, a write waits 1.8 s. It shows no refusal.
