# N220. Recorded hellos keep apart two nodes that can meet only through a relay

**State:** partly fixed.

**How it showed.** The fix of [G16](G16-recorded-hellos-keep-a-node-out.md) left it. On a simulated network, a restarted node had not heard its peer after ten seconds. It did once the replaying stopped.

**Cause.** The tickets that let a live caller pass the recordings take only the direct link.

**Fix.** A ticket, and the hello that repeats it, now also go through one relay, by turns. Both count against the same budget of packets as before.

**What is left.** A relay passes on 5,000 handshakes a second, whoever sent them, so a denser flood at the relay keeps out the live ones. Handshakes could travel in the sealed envelope of a session with the relay, which would be a new format.

**Cost.** A node under such an attack sends two packets for each recording, and one of them uses that allowance of a relay.

**Test.** `TestRecordedHellosCannotKeepApartNodesThatNeedARelay` in `internal/link` was marked, and now passes. `TestAFloodOfRecordedHellosCannotUseUpARelay` is expected to fail. Neither was staged on real processes.

**What a user would see.** Two nodes do not hear each other after one restarts, for as long as the attack lasts.

**What it takes, and how often.** Someone without the key replays a recorded handshake to each of their relays, well over 5,000 times a second, while their direct link is cut.
