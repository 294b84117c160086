# S406. A short group never elects its only current copy

**State:** fixed.

**Found by** the simulator, in case 434 of `TestDisksTooFullForEntries`. A model traced it. It was not staged on real processes.

**How it showed.** `group 1 has not recovered within 10s`. It was no better 200 s after the faults, in term 46. Nothing was lost: once n4 was stopped, vouched for and started, the group recovered and the clients' audit passed.

| Time | What happens |
| --- | --- |
| 5.79 s | n1's disk is too full for entries, and its log stays at 15 |
| 5.89 s | Removals leave three voters of five: n6, n4 and n1 |
| 6.64 s | n6 finds its data damaged. n4 takes over, and its snapshot to n6 stalls |
| 7.22 s | All three crash. n6 comes back with a log that begins after 21 |
| 7.39 s | n4, the only voter with current data, loses power, and so is in doubt |
| From 9.49 s | n6 is elected, commits nothing and resigns, again and again |

**Cause.** A commit needs both voters that have data. n6 can send n1 neither the entries nor a snapshot, so nothing commits, and n4 is never proven. n1's log cannot win.
n6 and n1 are a trusted majority, and would elect n4. But `canCampaign` lets a replica in doubt stand only if its list could be unanimous, and three of five is too short for that.

In a staged form the group stops in 3 of 3 seeds, with or without an archive. It recovers in all three if the list has its full size, or if the reboot, the lag or the damage is left out.

**Wrong guesses.** X26's change to `replica/full.go` was suspected, but case 434 fails before `1181d91f` too. The case passes at `4fc21d22`, but the staged form stops there as well, so new timing drew an older bug.
A first staging with `replicas` at three recovered, which pointed to the short list.

**Fix.** A replica in doubt may stand if its list is too short, another voter has no data, and it is in contact with a trusted majority (`neededForData` in `guard/election.go`). Votes are counted as before, and no format changes.

**Review.** A second model asked whether that can elect a copy which lacks an acknowledged write, and found that it cannot.
The candidate's own vote passes through `countVote` with its own trust, and is dropped. `Unanimous` is false for a short list. So only a majority of other, trusted voters can elect it, and such a majority holds every committed entry and knows every term that had a leader.
Until it is proven, that leader's own acknowledgements count for no commit, and from level 3 it counts in no read. A replica in doubt could already come to lead in this way where its list is full.

**Test.** `TestAShortGroupElectsItsOnlyCurrentCopyAfterAReboot` in `internal/sim` failed without the fix with `after the reboot, a write got "-TRYAGAIN no answer from the group's leader`. It is deterministic, and passed 30 times, and 5 under the race detector.
Case 434 passes, as did all 2,000 cases of its sweep. So does every eleventh case of `TestDamagedData`, `TestHealingUnderEveryFault` and `TestRivalOrdersAmongFaults`.
