# C10. A machine that is restored with its memory uses nonces twice

**State:** fixed.

**How it showed.** It was found by reading. Two packets that are sealed under one key and one nonce give away how their texts differ, and let whoever
recorded both forge packets of that session. It takes a snapshot of a running machine that is resumed twice, and someone who records the traffic
between nodes.

**Cause.** `link/session.go` takes AES-GCM's nonce from the packet's number. The session's key and that number are both in the memory that is
restored.

**Fix.** From level 3, `0df7a66` takes the nonce from the packet's whole content (`link/cipher.go`). That is the synthetic IV of Rogaway and Shrimpton, built
from the standard library's GCM and AES as in Gueron and Lindell's GCM-SIV. Neither that library nor `x/crypto` has such a cipher ready made. Packets under one number now
show only whether they are equal, and give no means to forge. Fresh randomness in each packet was not chosen: it would lengthen packets, and not every machine reseeds after a restore.

This covers someone who records the traffic. It does not make such a restore safe: the process has also forgotten which packets it has received, and what it has promised, so
the guarantees still forbid it. A link to a program of level 1 or 2 uses the old cipher.

**Cost.** Sealing and opening a packet took 0.5 µs in place of 0.27 at 60 bytes, and 1.8 µs in place of 1.1 at 1,370, in one run on a busy machine. Sizes are the same, and nothing is allocated.

**Test.** `go test ./internal/link -run 'RestoredWithItsMemory|EveryBitOfAPacket|TagsUnderOneNumber'`. The first is the first reproduction, and failed before the fix. No virtual
machine was restored. There are no published test vectors for these bytes; `test/formats` pins them, and `TestTheCipherFollowsItsFormulas` compares them with those of a separate implementation.

**Review, by a model.** A reader who did not write it went through the construction, and found no flaw. Its three keys are derived apart, from a key that serves one direction of one session. The hash covers the
header, the text and their length, and is never shown unmasked. All 128 bits of the tag are compared, in constant time, and the packet's number is under the tag, so replays are refused as before.
That reader also wrote the separate implementation (`99d8282`). This is one reading, and not a cryptographer's audit.

A cipher with published vectors was weighed. Go's library offers AES-SIV (RFC 5297) only single blocks to build on. Those alone took 7.8 µs to seal and open 1,370 bytes, against 2.0 for this cipher and 1.1 for the old one, all on the
node's loop. AES-GCM-SIV (RFC 8452) would need a hash in software and a key schedule for each packet, and was not measured.
