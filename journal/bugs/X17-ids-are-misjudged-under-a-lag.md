# X17. While the log's clock is ahead, request IDs are judged a little wrongly

**State:** open.

**How it showed.** [K59](K59-ids-expired-after-a-jump.md) lists it among its costs. In the simulator the log's clock is an hour ahead, and a write runs under an ID that is dated half an hour ahead. The early expiry was not staged.

**Cause.** An ID's age is judged by the log's clock less a stored lag, which is right only to a second. Whether it is dated ahead is judged by the log's clock alone.

**What was tried.** Nothing was tried.

**Left to try.** Take the lag off in the second judgement too, and round the lag up, so that IDs can only expire late.

**Test.** `TestAnIDThatIsDatedAheadIsRefusedWhileTheLogIsAhead` in `internal/core` is expected to fail.
