# T916. The check of expiry allows nothing for a move's pause

**State:** open.

**Found by** a model tester, once in about 20 runs that moved slots during random faults.

**How it showed.** `expiry-on-time` failed for four reads, 1.05 to 1.39 s after their keys' deadlines. The links had delays of up to 250 ms, and the target's leader was paused for
1.4 s at the end of a move. The slot's writes waited for 2.5 s, and its TTLs grew by about 2.1 s.

**Cause.** The manual says that a move adds its pause to a relative TTL. The check allows one second, and the outages of a majority. So the product kept its word, and the check asks for more.
The check was left as it is. An equally strict one would measure each pause from the slot's own writes, and allow just that.

**Test.** None. Any schedule of `test/promises` that moves slots among faults can show it.

**What a user would see.** Nothing. A developer may see `expiry-on-time` fail in `test/promises`.

**What it takes, and how often.** A fault holds up the end of a move for over a second. It was seen once.
