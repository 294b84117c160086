# K82. Five seconds without a leader, after a resignation for poor paths

**State:** open.

**How it showed.** A review of catching up saw it once in the simulator, as [the journal](../catching-up.md#what-still-fails) says. The seed was lost
when the timing changed.

**Cause.** It was never traced.

**Fix.** None has been tried, since there is no case to try it on.

**Cost.** None yet.

**Test.** **No test shows it.** In 1,500 simulated gray graphs, no resignation for poor paths was followed by even 3 s without a leader. That does not
show that it is gone.

**Review.** There is no fix to review.
