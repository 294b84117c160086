# N212. A node that panics while nobody reads its log hangs

**State:** fixed.

**How it showed.** [H1](H1-stalled-log.md) listed it among its costs. No input is known to make a node panic, so it was staged with a test's own process, which hung on a full pipe and on a full socket.

**Cause.** Go's runtime stops all else, and writes a panic's trace straight to standard error.

**Fix.** A node makes that descriptor give up. A pipe becomes non-blocking. A socket, as systemd gives, waits 10 ms for each write, since it holds only a few hundred of the runtime's tiny writes. The log's own lines wait as before.

`debug.SetCrashOutput` does not help, since the runtime writes to standard error as well. A watcher that ends a node which takes no turns would also end one that is only paused.

**Cost.** What does not fit of a trace is lost. On a full socket a long trace delays the exit by 10 ms for each word. Where the pipe cannot be opened a second time, as on macOS, other programs that share it become non-blocking too.

**Test.** `TestAProcessThatPanicsExitsThoughNobodyReadsItsLog` in `internal/logqueue` fails without the fix. `TestALateReaderGetsTheWholeLog` is its control.
