# N208. The promise check once saw an ID served after it was due to have expired

**State:** fixed.

**How it showed.** The independent promise check reported it on `9e828116`, in its schedule `once-spread-direct`. The attempts that its report prints look right: two were answered before the ID was due, two got `UNKNOWN`, and the next got `EXPIRED`. The report is cut off there.

**Cause.** The check gives the same words for a reply that follows an `EXPIRED`. A leader joined a repeat to a copy that it had yet to answer, whatever the ID's age, as origins did before [P9](P9-reply-after-expired.md).
A leader that was paused or cut off can learn that the copy was committed after its successor has said `EXPIRED`. The reply was the true one, and nothing ran twice.
The simulator shows just that. The record of the first run is lost, so it is not proved to have had this cause.

**Fix.** A leader joins a repeat only while its ID is surely honoured. Any other goes through the log.

**Test.** `TestALeaderThatWasPausedGivesNoExpiredIDItsFirstReply` in `internal/core` failed without the fix.
