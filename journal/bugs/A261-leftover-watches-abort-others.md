# A261. One watch that is left behind makes other programs' transactions fail for ten minutes

**State:** fixed, by undoing the fixes of [X13](X13-unread-abort-loses-its-note.md), [X14](X14-reconnect-loses-a-watch.md) and [A10](A10-displaced-watch-notes.md). It was never released.

**How it showed.** A model tester's ioredis client read the null of an aborted `EXEC`, and disconnected. The first plain `MULTI` of each new connection of that host then got `EXECABORT`, 500 times of 500.
The notes of those refusals displaced the watch, after which every other host was refused too. No fault was needed, and a program that connects for each job never succeeded.

**Cause.** Those fixes took any closed connection for a lost one, and any later transaction in its slot for its resend.

**Fix.** The notes work as in `9e828116` again. The old bugs are the lesser ones: each needs a library to change connections in silence, Redis has them too, and the manual has always given safe commands.

**Rejected.** We reasoned about three narrower rules, and built none. To end the notes at `QUIT` leaves clients that just close, which looks the same as a proxy that drops them.
To refuse only a transaction that names a watched key still stops correct programs, and misses those that watch one key and write another. To refuse only once for each note lets a neighbour use up the refusal.
A resend and a new program's transaction are the same bytes from the same address, so no rule stops all of the first and none of the second.

**Test.** `TestWhatOthersLeaveBehindAbortsNoPlainTransaction` in `internal/gateway`, which was not run on the faulty code. The tester's script failed there, and now passes in both forms.
