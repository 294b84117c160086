# S207. A rehearsal that panics leaves its flags to a real request

**State:** fixed.

**Found by** two model testers, by reading. Neither found data on which a rehearsal panics, so it never showed on real processes.

**How it would show.** A later request on one replica would take itself for guarded, or for part of a sweep. It could then end the node, or differ from the other replicas.

**Cause.** A rehearsal recovers from any panic, since it reads data of different moments. It then returned its execution to the pool that real requests draw from, in whatever state the panic had left it.

**Fix.** An execution that has panicked is not used again. That covers every field, where clearing the two known ones would not.

**Cost.** None.

**Test.** `TestAPrefetchThatPanicsLeavesNothingToALaterRequest` in `internal/kv` has a source that panics, and failed before the fix.
