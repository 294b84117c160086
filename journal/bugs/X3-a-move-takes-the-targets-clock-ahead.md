# X3. A move from a group with fast clocks expires the target's own keys early

**State:** fixed.

**How it showed.** The notes on moving slots admitted it, and a model that audited them listed it. In the simulator, with the source's clocks 900 ms fast, a key of the target was gone 100 ms into a life of 400.

**Cause.** Adoption raised the target's clock to the source's, so that no expired key would return.

**Fix.** From level 5, a target that serves any slot refuses the last parcel until its own clock has reached that time, and the mover sends it again. The release waits until the target's clock has been seen to pass an earlier reading of the source's.

**Cost.** The moved slots pause for as long as the source's clock is ahead. That is under a second, unless the source believes a jump in the moment before its release. They then wait for the length of the jump.

**Test.** `go test ./internal/sim -run AMoveFromFastClocks`, which failed without the fix.
