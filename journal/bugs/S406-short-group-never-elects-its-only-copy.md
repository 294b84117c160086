# S406. A short group never elects its only current copy

**State:** open.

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

**Left to try.** [A patch](../spikes/short-group-elects-a-copy-in-doubt.patch) lets a replica in doubt stand if its list is too short, another voter has no data, and it is in contact with a trusted majority. Votes are counted as before.
With it the staged form recovers. All 2,000 cases of this sweep pass, as do 200 of `TestDamagedData`, the tests of `guard` and `replica`, and the scripts of `core`. It changes who may be elected, and has had no second reader and no other sweep, so it is not merged.

**Test.** `TestAShortGroupElectsItsOnlyCurrentCopyAfterAReboot` in `internal/sim` is expected to fail, and demands that `vouch` ends the wait with the data whole. Case 434 is not marked, so it fails `.ci/run full`. The gate does not draw it.
