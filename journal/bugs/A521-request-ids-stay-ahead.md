# A521. After its clock was once ahead, the Go client can write nothing

**State:** fixed.

**How it showed.** A model tester stepped a client's clock ahead and back, with real nodes. Every later write got `ERR request ID is dated over a minute ahead`, until the process restarted.

**Cause.** `uuid.NewV7` keeps its dates from going back, for the whole process. So the IDs stayed ahead for as long as the jump was large.

**Fix.** `internal/requestid` dates an ID by the clock as it is, and keeps no state. The client, `import` and the lab use it. The dispatch example has its own three lines, since users copy it. The Node example gives its library the time, and the manual warns of such generators.

**Test.** `TestRequestIDsFollowAClockThatIsSetBack` said `at 2000-01-01 ... the ID is ... dated 2027-01-09` without the fix. It passed 50 times, and 50 under the race detector.
The tester's script steps only that library's clock, which no longer dates any ID, so a rerun would show nothing and was not made. No test sets back the examples' clocks.
