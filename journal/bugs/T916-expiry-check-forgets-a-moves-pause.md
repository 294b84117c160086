# T916. The check of expiry allows nothing for moves and failovers

**State:** open.

**Found by** a model tester, in two of about 20 runs with random faults.

**How it showed.** `expiry-on-time` failed. No key went early, or came back.

- With links of up to 250 ms, the target's leader was paused for 1.4 s at the end of a move. The slot's writes waited for 2.5 s, and its TTLs grew by about 2.1 s.
- In `spans-outsiders`, with the seed 10, a group changed its leader three times on links of up to 800 ms, while two of five voters were paused. Its writes waited for 2.7 s, and a TTL grew by 2.2 s.

**Cause.** The manual says that a relative TTL grows by a move's pause, and by one and a half round trips for each failover. The check allows one second, and the times at which a majority was down.
By the records the product kept its word, though no trace shows where each delay arose. The check was left as it is. An equally strict one would measure how long the slot took no writes, and allow just that.

**Test.** None. Any schedule of `test/promises` with random faults can show it.
