# G16. Recorded hellos keep a restarted node out

**State:** partly fixed.

**How it showed.** On a simulated network, someone without the key replayed 13 recorded hellos between two nodes, at 500 a second each way.
A node that restarted did not hear that peer again. It was not staged with real processes.

**Cause.** A node kept four offered sessions, and answers a hello every 4 ms. So replayed hellos pushed a real offer out before a round trip
of 16 ms had ended.

**Fix.** `f2243ed` keeps 256 offers, which is a second's worth. Someone with more recordings than that can still crowd out real hellos. A
cure needs a counter in the hello, so that a node can tell an old one without answering it. That changes the protocol, and so needs a level.

**Cost.** Memory for those sessions, under attack only.

**Test.** `go test ./internal/link -run TestRecordedHellos` is the first reproduction, and was seen to fail without the fix. `-run
HundredsOfRecordedHellos` shows what is left, and is expected to fail.

**Review.** A reader who did not write the fix staged the attack with the hellos of 1,024 restarts, and it still works.
