# G11. The HTTP port's delay for a wrong password can be skipped

**State:** fixed.

**How it showed.** A client pipelined 56 guesses and closed its sending side. All were answered in 2 ms.

**Cause.** Closing ends the request's context, and that ended the wait.

**Fix.** `5c8249b` sleeps whatever the context does. A guesser who opens a connection for each guess is [K99](K99-guesses-by-hanging-up.md).

**Cost.** The goroutine of a connection that was closed lasts up to 250 ms longer.

**Test.** `go test ./internal/auth -run Guesser`, which was seen to fail without the fix. The first reproduction was run again, and the
guesses took 13.8 s.

**Review, by a model.** A reader who did not write the fix found no fault by reading. An evicted connection gives up its file without waiting for the
sleep.
