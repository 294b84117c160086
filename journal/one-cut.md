# A backup is one cut

## The problem

A backup copied each group when its turn came. An application that assigns a driver across cities writes to one group,
waits for the reply, and writes to another. A restore tore 1,380 of 4,835 such assignments: it had the second write without
the first. No application can repair that, since no crash could have left it. Commands that span groups would be torn too.

The promise that we wanted: if a backup holds a write, it holds every write that was acknowledged before that one was sent.

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| Cut each log at one date, which entries carry already | A date is a lower bound, with an uncertainty of about a round trip and 34 ms. A later write to another group may have an earlier date. |
| Stamps that steps carry between groups, as the study of commands that span groups proposed | That keeps the cluster's own steps in order. But an application's two writes carry nothing from one group to the other, so they are ordered by dates alone, and tear as above. |
| Dates, with replies held until the uncertainty has passed, as in Spanner, but only near the cut | Writes wait at least that uncertainty. It trusts a majority's clocks in every group, and nothing would show a tear if they were wrong. |
| Log a pause in every group, and then its end | It is right, but writes wait for two commits in the slowest group, and a new leader must inherit the pause. |
| **Pause in the leader's memory, and log only the mark** | Writes wait for one exchange with the slowest leader, and for no disk. It trusts no clock. |

The argument is at the top of `internal/core/cut.go`. What made it small:

- The pause is at the door, in `serve`. A write that is already inside, waiting for a date or a prefetch, was sent before the
  moment of the cut, and may fall on either side of the mark.
- The mark is itself the proof that the pause lasted, since only the leader of that very pause logs it. A failover needs no rule.
- A request pays one test of a boolean while there is no pause. No entry has grown.

## Holding the data

Every replica takes a view at the mark, so a leader may die hours before its group is copied. A view is an iterator of
Pebble, and each stream gets a clone of it. The end of a cut is an entry too, or a replica that replays the mark after a
restart would hold it for 12 hours.

We first meant to drop views with their replica, as comparisons do. An older test removes a group in the middle of a backup,
and a drain can move all of a group's replicas. So a view outlives its replica, and the backup notes who held each group.
Views are kept until the whole backup is done, so that `--resume` can copy a damaged file again.

A slot that is released and not yet adopted has no owner in a cut. The source still has its keys, and a restore could take
those. We try again instead. That check is needed anyway, for a group that was added after the survey.

`--no-cut` is the old way, which has to stay for clusters below level 6. Without it, a cluster with nearly full disks could
no longer be backed up at all.

## What comes next

The cut is a moment of real time, so it keeps any chain of steps between groups in order. **Commands that span groups need
no stamps for a backup,** provided that their steps are writes that pass through `serve`. Going back to any second does need
either stamps or a cut each second. The header of an entry is unchanged, and stamps can be added to it beside the marks.

## Tests

- `TestBackupsAreOneCutAmongFaults` cuts twice a second among all the simulator's faults, wrong and stopped clocks included,
  and in half its cases among moves. Clients pass coins round the groups, and each cut must hold an unbroken chain, a right
  total, and all that was acknowledged before it. In 600 cases, 5,035 of 9,679 tries gave a cut, and none was torn. The
  simulator has an operator of its own, so package `backup`'s rounds are tested against fake nodes and real processes.
- `TestABackupIsOneCutThroughAFailoverAndAMove` restores two backups of real processes. The one without a cut must be torn.
- A second model, as tester, restored 62 backups that were taken among kills, wipes, gray links and 33 moves. None was torn.
  Its check failed for 8 of 39 backups of the build before.
- Twelve mutants are caught. Two more need real processes, and were run by hand: a view without the last batch, and a copy
  of the present data in the place of the cut's.

Wrong guesses: `salvage` at first kept the manifest's claim to be one cut. And a pause does not end exactly at its limit on
an idle leader, which takes no turn until its next tick, up to 30 ms later.

## Measured

Fifteen nodes and 120 groups ran on one 32-core machine, with 100,000 requests a second and 1 ms between zones. A backup
began in the ninth second. The two builds ran in turn, three times each. These are milliseconds, for each run.

| | Before | With the cut |
| --- | --- | --- |
| Until all leaders had paused | | 7.2, 4.0, 4.1 |
| Write p99 in the second in which the backup began | 25.1, 23.5, 21.5 | 22.0, 26.2, 20.6 |
| The worst second's from then on, of six | 40.4, 25.1, 27.9 | 25.1, 30.4, 22.5 |
| The worst second's before it, of five | 63.6, 39.5, 28.5 | 41.2, 31.1, 43.0 |

Each cut took one try, and is lost in the noise. The data was only 40 MB, so this says nothing of what views cost on large disks.

## Open

- It has not run at 2 TB or on 600 nodes. The rounds take one request for each node that leads, all at once.
- A backup machine behind a lossy link will meet TCP's resends, and so pause writes for hundreds of milliseconds, some times over.
- Views do not outlast a restart, so a rolling restart ends a backup. So does [a crawl](bugs/X34-backup-crawls-for-another-queue.md) of over 12 hours.
- Neither `doctor` nor a metric shows a cut that was abandoned, and no command but `--resume` releases it.
