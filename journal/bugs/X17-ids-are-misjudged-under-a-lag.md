# X17. While the log's clock is ahead, request IDs are judged a little wrongly

**State:** partly fixed.

**How it showed.** [K59](K59-ids-expired-after-a-jump.md) lists it among its costs. In the simulator the log's clock is an hour ahead, and a write runs under an ID that is dated half an hour ahead.

**Cause.** An ID's age is judged by the log's clock less a stored lag, which is right only to a second. Whether it is dated ahead is judged by the log's clock alone.

**Fix.** The leader sets the lag anew whenever it is too small by any amount, so IDs expire late and not early. For the heartbeat and the commit that follow the mending of the clocks, the old lag stands.
That has no fix either: the log's clock alone may judge an entry, and until the leader has heard a majority's mended clocks it cannot know of them.

**What was tried for IDs that are dated ahead.** [A patch](../spikes/x17-lag-in-both-judgements.patch) takes the lag off in that judgement too. It gives the `ERR`, but then every rightly dated `ONCE` fails while most clocks are wrongly behind (`TestAJumpIsRememberedThroughARollingReboot`).
No rule can serve both. In one run the clocks boot an hour ahead and are mended, and in the other they boot right and jump an hour back. The nodes see the same in both, and an ID that is an hour ahead of their clocks must get `ERR` in the first, and run in the second.
To run it harms nobody, so that stays. **What is left has no fix.** A later reboot tells the runs no further apart, since clocks may boot wrong either way. Only an operator's word could, and an option is no fix.

**Test.** `TestNoIDExpiresEarlyWhileTheLogIsALittleAhead` in `internal/core`. With the fix taken out, so that the lag may be a second too small, it failed with `n1 answered ["ONCE" ... "INCR" "n"] with "-EXPIRED ...", want ":1\r\n"`.
`TestAnIDThatIsDatedAheadIsRefusedWhileTheLogIsAhead` is expected to fail.

**A second reader,** a model, tried to break the argument. Nodes outside the group can tell the two runs apart if they stayed up, and they now keep the group from [believing the jump](K25-three-clocks-jump-ahead.md#a-second-reading-of-what-has-no-fix) at all.
Once it is believed, the argument stands. Clients' dates are no witness, since the ID to be judged is one of them.

**What a user would see.** An ID that is dated far ahead runs where `ERR` is promised. Nothing runs twice.

**What it takes, and how often.** The group has believed a jump of the clocks (K600), and real time has yet to catch up.
