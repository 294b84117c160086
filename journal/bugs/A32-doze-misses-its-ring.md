# A32. An idle node's loop could sleep for ever

**State:** fixed. It came with the first fix of [A31](A31-doze-leaves-the-bell-watched.md), and no release had it.

**How it showed.** Once in about 50 runs on two cores, a node did not answer `/metrics` after its load had ended.

**Cause.** A doze looked at the bell, and then began the outer instance's watch. Linux wakes nobody for a changed watch that is still on its list of ready ones, as this was from the doze before.
So a ring between the two calls was lost. Usually the next packet woke the loop. In a gap between turns only the timer can ring, so nothing did.

**Fix.** The watch begins first.

**Test.** `go test ./internal/link -run AsADozeBegins`, which fails without the fix. No stack of the stuck node was kept, so that this was its cause is an inference.

**Review.** None yet.
