# A202. The commands of a client that has closed overwrite and pop newer data

**State:** fixed.

**How it showed.** A model tester sent `SET`, `DEL` and `LPOP` to a paused node, waited 3.5 s, closed, and wrote new values through another node. When the first resumed, it undid all three.
With no fault, a worker pipelined `BLPOP urgent 1` and `LPOP jobs`, and closed. A job that was pushed later was popped for nobody.

**Cause.** Both commands got a new date. Input was dated by when the poller heard of it, which was after the pause. Commands behind a wait begin their time when it ends, and nothing asked then whether the client was still there.

**Fix.** Input from a socket that is closing is dated by the kernel, so the existing rule of half a second refuses it. The end of every wait asks whether the client has gone, and not only the start of a pop.

**Cost.** One system call for such input. The histories were linearizable before, since those writes were in doubt. They still may run if the close itself is delayed, as by a cut or a pause of the whole machine, and on macOS, whose kernel gives no date.

**Test.** `TestANodeThatWasPausedRunsNothingForAClientThatClosedMeanwhile` in `test/clients`, and `TestNothingRunsBehindAWaitWhoseClientHasClosed` in `internal/gateway/session`. Both scripts pass.
