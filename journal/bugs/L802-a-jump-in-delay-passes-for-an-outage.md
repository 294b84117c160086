# L802. A jump in delay passes for an outage, and a leader hands over

**State:** never released.

**Found by** five simulated schedules, in which a leader with a connected majority resigned for `poor-paths`: case 2384 of `TestComparisonsRaiseNoFalseAlarm`, and on other builds 781 of `TestSchedules`, 2398 of `TestSchedulesWithAnArchive`, 133 of `TestSchedulesOfSickHosts`, and [19 of a test of users](../fair-shares.md#a-resignation-that-the-test-met).

**Cause.** When a direct link's delay jumps, a quicker relay brings the news of later packets first, so the late ones count as lost until they arrive. Such a run counted as an outage, and two outages make a link [gray](../suspicion.md#gray-links).
While any neighbour is congested, a leader that needs a gray link counts as troubled. Two spells of 100 ms were enough for a handover.

**Fix.** An outage counts when it ends, and only if its last eight packets have still not arrived.
That cured four of the five. When the delay *falls*, new packets overtake the late ones, and the run ends before those arrive. So a link must also stay choked for 600 ms before it counts against a leader.

**Cost.** A link that keeps failing is gray from the end of its second outage, and not from its start. A leader on gray links hands over 600 ms later. Of 40 draws of [L2](L2-gray-leader-sheds-and-stays.md)'s graph, two then refuse some requests, where one did.

**Test.** `TestAJumpInDelayIsNoOutage` in `internal/link` and `TestOnlyALinkThatStaysChokedCountsAgainstALeader` in `internal/guard` each fail without their part.
`TestSwingsInDelayMoveNoLeader` in `internal/sim` failed in 3 of 60 cases before, in 1 of 60 with the first part, and in none of 200 with both.
