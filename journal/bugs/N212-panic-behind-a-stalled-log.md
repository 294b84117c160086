# N212. A node that panics while nobody reads its log hangs

**State:** open.

**How it showed.** [H1](H1-stalled-log.md) lists it among its costs. It was not staged, since no input is known to make a node panic.

**Cause.** Go's runtime writes a panic's trace straight to standard error.

**What was tried.** Nothing was tried.

**Left to try.** Have the runtime write the trace to a file, or have the watcher end a node that has stopped taking turns.

**Test.** None.
