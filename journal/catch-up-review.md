# A review of catching up

A model that wrote none of the new way of sending read it, and looked for a lost write, for something
stuck for ever, and for work that outlasts its trigger. All tries ran in the simulator or in unit
tests. None ran on real processes or beside the program of the first level.

## What failed, and was fixed

| Try | Result | Control | Test |
|---|---|---|---|
| One group on a node has 32 MiB to apply. Another gets 100 small appends, and applies nothing meanwhile. | It took 2, since any backlog of its own closed it. Now only a group with more than its share waits. | With 8 MiB it took all. | `TestOneGroupsBacklogHoldsUpNoOther` |
| A member is away, the load ends, and 5 s later all the others restart. | A snapshot in 4 seeds of 4, for two reasons. The new leader went back to the member's commit index, just before the archive begins. And without load the archive was written at 2 KiB a tick, so it was still over 100 entries short. | Without the restart, none in 4. | `TestTheArchiveServesAMemberThatWasAwayWhileAllRestarted` |
| A follower whose disk has unlimited throughput and slow syncs is away for 4 s, under 300 writes a second. | With syncs of 250 ms it lost 200 entries a second for as long as the run lasted. Every acknowledgement was late, so the window stayed at its least. At 400 ms that needed no absence. Now the window of such a disk outgrows the load, and both are level within 6 s. | With syncs of 120 and 160 ms it caught up. At 200 and 250 ms without the absence it fell behind by up to 800 entries at times, and recovered. | `TestAFollowerWithSlowSyncsCatchesUp` |

The first cure for slow syncs applied only once the window's target had reached its limit. That left
the case of 400 ms behind. Raising the limit was not tried, since leaders would take each other's
queues for the disk's delay.

## What failed, and was left to the author

`TestOutages` passed cases 0 to 1,299 before these fixes. After them it fails one, case 226, with or without
the fix for slow syncs. The archive's new pace changes that run's timing.

A zone resumes behind a line of about 2.7 MB/s with a buffer of 50 ms. For 150 ms the nodes make first
sendings at about 20 MB/s in all, and then resend as fast, and 5 MB overflow. The links take that for up to
60% loss, and answer with copies and relays. Those fade after 16 s, and the test allows 10. So the state
ends by itself, but long after its trigger. A likely cause, which was not confirmed, is that the buffer is
shorter than `windowQueue`, so that the window of `replica/window.go` doubles until packets are lost.

The author then found why the relays lasted, and [cured most of it](catching-up.md#a-relay-that-kept-its-own-cause-alive). The burst itself remains.

## What held

| Try | Result | Control |
|---|---|---|
| A follower is away for 4 s behind a round trip of 200 ms with no loss or 5%, 80 ms with 10% or 20%, 2 ms with 20%, or 80 ms of jitter | Back at its usual lag within 6 s, with no snapshot or election | The same links with no absence |
| A follower's disk takes no entries for 4 s, with 64 KiB of log in memory | Level within 3 s, with no snapshot | No full disk |
| 100 cases each of damaged data, of disputes among faults and of narrow lines, with an archive of 1 GiB or 8 KiB | No failure | None was run, as nothing failed |
| 1,200 schedules with such an archive | No wrong answer and no panic. Case 443 shed one write on a link with a round trip of 420 to 540 ms, which looks like the pacer's known mistake, and was not traced further | Case 443 passes without an archive, which changes its timing |

## Doubts from reading, not staged

- A follower rejects every append without entries that lies beyond a gap. A leader of the first level sends
  one at most ticks, so on a link that reorders it may resend more than it did to a follower of its own kind.
- That leader may probe with entries after a snapshot that was not installed. A follower that has joined its
  term holds those in silence, so in an idle group it could wait for the next write.
- A leader that is undecided for a moment forgets the copies of its pending writes. A copy of over 256 bytes
  is not hedged, so its client waits for the deadline.
- `lagLimit` counts on the archive even while a nearly full disk keeps it empty. A bulk load then does not wait
  for a follower that is about to fall off the log in memory.
