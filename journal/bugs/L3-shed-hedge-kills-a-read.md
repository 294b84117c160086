# L3. A hedge that is shed kills a read that is on its way

**State:** fixed.

**How it showed.** In a simulated schedule a read got `TRYAGAIN` on a sound but slow link to the leader, because the link to another member was bad.

**Cause.** When any attempt was shed, `core/attempts.go` marked the whole request as shed, and failed a read although its first attempt was still
open.

**Fix.** Since `73de006` such a read waits for its attempt by the best way.

**Cost.** A read whose hedge was shed may wait until its deadline, where it used to be refused after 200 ms.

**Test.** `go test ./internal/sim -v -run OutlivesAHedge` was seen to fail without the fix, with 30 of 50 reads refused. It passes with it, on 40
other seeds too. The schedule that first showed the bug passed with the fix when that was written, and later changes of timing have drawn it anew.

**Review.** Nobody else has tried to break it yet.
