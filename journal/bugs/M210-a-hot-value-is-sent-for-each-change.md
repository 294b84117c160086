# M210. A move sends a large value again for each small change to it

**State:** fixed.

**How it showed.** A model tester touched a value of 200 KB 90 times a second. Its move sent 210 MB, and aborted. A burst of 100 `APPEND`s just before a release left the slots unserved for over 20 s, at 25 Mbit/s.

**Cause.** A key was sent once in each parcel, but a large value ended its parcel.

**Fix.** From level 5 a change is passed over if the journal lists the same key again within sight. Up to four large values do not count against a parcel's budget, so that it can reach the journal's end.

**An option that lost.** The tester suggested noting when each key was last sent. A parcel that was packed and then lost would make such a note wrong, and the target would keep a stale value.

**Cost.** Each parcel of the journal reads up to 64 KiB more of it, and may be up to 1 MiB larger. A slot with more hot values than that may still abort its move.

**Test.** `go test ./internal/kv -run ALargeValueIsSentOnce`, which failed without the fix. The tester's hot value now moves in 3.4 s. Its script for the burst could not
stage its case, since no burst held up a release in eight tries.
