# Q306. Six cases of the whole simulator fail requests or lose a leader

**State:** open.

**How it showed.** In the simulator's jobs of the full run, at `db80a1e0`. None lost a write or gave a wrong answer. A model replayed each at `efe1643a`, and with single commits undone. One seed was run, so a cure may be luck.

| Test and case | Symptom | At `efe1643a` | Passes without |
| --- | --- | --- | --- |
| `TestLinesSharedWithATransfer`, 15 and 29 | 38 and 117 of about 36,000 requests fail | The same | Nothing found |
| `TestLinesTooNarrowForTheLoad`, 3 | One request fails other than by `TRYAGAIN` | The same | Nothing found |
| The same, 41 | Eight do | Passes | `79c17b83`, for L1 |
| `TestGrayGraphs`, 900 | A write to a connected majority ends as `UNKNOWN` | Passes | `ef08a8be`, for N236, or `059d04cc`, for X40 |
| `TestSchedulesWithFollowerReads`, 398 | A leader with a majority resigns | Passes | `ef08a8be` |

**Cause.** In case 900 a leader outside the majority stays, though it is often silent for 400 ms. Before N236's fix it resigned at 8.4 s, so **that is probably a regression.** The other 7,499 gray graphs pass, and N236 showed on real processes, so the fix was kept.

In case 398 the delays jump from 20 to 290 ms just before an election. The winner resigns 498 ms later, before one round trip has passed. That run probably differs only by chance. The four cases of lines are not traced, and resemble L1 and L8.

**What was tried.** No fix was.

**Test.** Those cases. They are not marked, so `.ci/run full` fails. The gate does not draw them.
