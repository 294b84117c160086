# S957. One slow peer, or the flood itself, raises every gate's target

**State:** never released.

**How it showed.** Beside `scattered`, the gates allowed answers of 30 to 45 ms in place of 10.

**Cause.** The target allowed for the longest round trip that any peer reported. That follows a rise at once and a fall slowly. A flood lengthened it on busy hosts, and so earned a longer queue. One distant node did the same for the whole cluster.

**Fix.** Only the median round trip counts, and only beyond 31 ms. A probe finds shorter ones.

**Cost.** When all links slow from 1 ms to 15 each way, a user with 4,000 writes a second waits up to 650 ms once, and not 300.

**Test.** `go test ./internal/core -run TestALightUserPassesAFloodWhileOneNodeIsFar`, whose median was 41 ms before.
