# Q302. The dispatch example assigns no trip for most of a minute after a rolling restart

**State:** never released.

**How it showed.** A model tester left 201 connections idle, and restarted the nodes one by one. The first `Claim` succeeded after 46 s.

**Cause.** A fix for A207 wrapped each connection in a type that hid its socket. go-redis asks the socket whether an idle connection has been closed, and so took all of them for sound. Each then cost one try and its backoff.

**Fix.** The wrapper embeds the TCP connection itself.

**Test.** `TestAConnectionThatItsNodeHasClosedIsNotUsed` in `examples/dispatch` failed before the fix. In the tester's script the first claim now succeeds at once.
