# L802. A jump in delay passes for an outage, and a leader hands over

**State:** never released.

**Found by** three simulated schedules, in which a leader with a connected majority resigned for `poor-paths`: case 2384 of `TestComparisonsRaiseNoFalseAlarm`, and on other builds 781 of `TestSchedules` and 2398 of `TestSchedulesWithAnArchive`.

**Cause.** When a direct link's delay jumps, a quicker relay brings the news of later packets first, so the late ones count as lost until they arrive. Such a run counted as an outage, and two outages make a link [gray](../suspicion.md#gray-links).
While any neighbour is congested, a leader that needs a gray link counts as troubled. Two spells of 100 ms were enough for a handover.

**Fix.** An outage counts when it ends, and only if its last eight packets have still not arrived.

**Cost.** A link that keeps failing is gray from the end of its second outage, and not from its start.

**Test.** `TestAJumpInDelayIsNoOutage` in `internal/link` fails without the fix. All three cases pass with it.
