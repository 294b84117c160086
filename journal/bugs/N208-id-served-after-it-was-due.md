# N208. The promise check once saw an ID served after it was due to have expired

**State:** open.

**How it showed.** The independent promise check reported it on `9e828116`, in its schedule `once-spread-direct`. The attempts that its report prints look right: two were answered before the ID was due, two got `UNKNOWN`, and the next got `EXPIRED`. The report is cut off there.

**Cause.** It was not traced. [P9](P9-reply-after-expired.md) had a like symptom.

**What was tried.** A second run of the schedule did not show it.

**Left to try.** Run that schedule until it shows again, and keep the whole record of that ID.

**Test.** None.
