# C10. A machine that is restored with its memory uses nonces twice

**State:** open.

**How it showed.** It was found by reading. Two packets that are sealed under one key and one nonce give away how their texts differ, and let whoever
recorded both forge packets of that session. It takes a snapshot of a running machine that is resumed twice, and someone who records the traffic
between nodes.

**Cause.** `link/session.go` takes AES-GCM's nonce from the packet's number. The session's key and that number are both in the memory that is
restored.

**Fix.** None has been tried. A new handshake after a step of the clocks would narrow the window, but a restored machine may see no step before it
sends. A cipher that bears a repeated nonce, such as AES-GCM-SIV, closes it: equal packets then show only that they are equal. That needs a new level
of the link.

**Cost.** None yet. Such a cipher makes two passes over each packet.

**Test.** `go test ./internal/link -v -run RestoredWithItsMemory` is marked as expected to fail, and shows the bug. It puts a session and its count of
packets back, and reads one text from two packets. No virtual machine was restored.

**Review.** There is no fix to review.
