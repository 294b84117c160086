# A202. The commands of a client that has closed overwrite and pop newer data

**State:** fixed.

**How it showed.** A model tester sent `SET`, `DEL` and `LPOP` to a paused node, waited 3.5 s, closed, and wrote new values through another node. When the first resumed, it undid all three.
With no fault, a worker pipelined `BLPOP urgent 1` and `LPOP jobs`, and closed. A job that was pushed later was popped for nobody.

**Cause.** Both commands got a new date. Input was dated by when the poller heard of it, which was after the pause. Commands behind a wait begin their time when it ends, and nothing asked then whether the client was still there.

**Fix.** Nothing is run for a socket that is closing if the kernel says that its input is half a second old, or if the process has just been paused. The end of every wait asks whether the client has gone, and not only the start of a pop.

The first fix only gave such input the kernel's date. A second model tester broke it in three ways. The close of TLS is data, and so renewed that date. A long pipeline started before its end was read, and `QUIT` hid the end altogether.

**Cost.** One system call for such input. For 3 s after a pause, a script that closes its side at once gets `TRYAGAIN`. The histories were linearizable before, since those writes were in doubt. They still may run if the close itself is delayed, as by a cut or a pause of the whole machine, and on macOS, whose kernel gives no date.

**Test.** `TestANodeThatWasPausedRunsNothingForAClientThatClosedMeanwhile` in `test/clients`, and `TestNothingRunsBehindAWaitWhoseClientHasClosed` in `internal/gateway/session`. Both scripts pass.
