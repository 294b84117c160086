# L800. A pause passes for a round trip, and a returning node gets no entries for two seconds

**State:** fixed.

**Found by** cases 2828 and 3158 of `TestOutages`, the only two of 1,500 fresh ones that failed. In both, a zone returned from a pause just as another node crashed, and 2.2 s later a leader resigned for `poor-paths`.

**Cause.** A paused process finds old heartbeats in its socket, and answers the last of them. Its peers took the age of that answer for a round trip, which put their estimate at a second.
The leader's next appends had a gap before them. It asks such a follower where its log ends after two round trips, so it waited 2.1 s. No write to the group committed meanwhile, and the leader blamed its paths.

**Fix.** A round trip of over a second is ignored if it began before the end of a silence of over a second. That covers the node's own pauses too.

**Cost.** A link that comes back from an outage with a round trip of over a second is measured one round trip later.

**Test.** `TestAPauseIsNoRoundTrip` in `internal/guard` fails without the fix. In both cases above, the cluster now catches up in 1.6 s.
