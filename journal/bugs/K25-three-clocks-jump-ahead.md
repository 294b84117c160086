# K25. Three wall clocks that jump ahead expire keys early

**State:** fixed.

From level 6 a relative TTL [counts elapsed time](../ttl-clock.md), and the mark is off `TestAJumpWithinAPowerCutExpiresNoKey`. For absolute deadlines, see [K600](K600-absolute-deadlines-follow-the-date.md). The rest of this file is about the levels before.

**How it showed.** The guarantees admitted it. In the simulator three of five wall clocks are an hour ahead for two seconds. A key that was set with
`EX 600` three seconds before is then gone for good. One time service that steps its clients is enough.

**Cause.** `guard/clock.go` takes the earliest bound on the time from a majority's wall clocks, however far they have moved. It carries that bound by
the monotonic clock, but never checks a new reading against it. Reads and sweeps then judge deadlines by the wrong time, and the log's clock never
goes back.

**Fix.** Each node keeps a *steady time*: its wall clock, less the jumps that its monotonic clock did not share (`325450a`, `guard/steady.go`). Heartbeats carry
the difference. From level 3 a group's bounds span both what a majority's wall clocks say and what a majority's steady times say. So a jump, ahead or back, only
widens them, and the log's clock never follows it. When the clocks are mended the bounds close.

- A new process takes its steady time from a majority that agrees to within a second. So a jump is remembered through a rolling reboot, and is forgotten only
  when a majority reboots or is stopped together.
- A process leaves its steady time beside its seal, once a second (`storage/steady.go`). After a crash the next one treats the gap as a pause. An orderly stop removes the record,
  because stopping and starting all the nodes is how an operator says that the clocks are right, and the usual way to step them by hand.
- A machine whose monotonic clock stood still sees a jump that is right. One voter whose monotonic clock ran on proves that, and the others follow it.
- A jump is believed once it has stood for a thousand times its size, so that small corrections do not add up for ever.

A first draft copied whichever bound was further from the wall clock. Steady times then crept ahead, and the new random test found keys early by up to 44 ms.
Now only earliest bounds are copied, and lives begin a second later while most clocks are behind.
In a second draft the nodes of a group below level 3 still kept a jump that the group had believed. A new process inherited it, and dated a write two minutes
back (case 3757 of `TestSchedules`). Such a jump is now forgotten (`2498dc3`), so a node is guarded only once all its groups are at level 3.

Two pairs of runs look the same to every node, so in each pair one run must go wrong.

| One run | The other | What the group does |
| --- | --- | --- |
| A majority is down for an hour, and its clocks are right | It is down for a second, and its clocks come back an hour ahead | It believes the clocks, since a power cut must need no operator. **In the second run keys still expire early.** |
| All the wall clocks jump an hour ahead | A hypervisor pauses all the machines for an hour, monotonic clocks included, and then puts their wall clocks right | It holds to its steady time. In the second run keys expire an hour late, until an operator restarts the nodes together. |

The first pair can be told apart only if the machines stay up, and have a seal in memory. At `3f89889` a crash of the processes alone was enough to expire keys early; `TestASteadyTimeOutlastsACrash` fails without the record.
A jump is not seen if it is under 30 ms, or under 3% of a pause in which it falls, or if the clocks are slewed. A voter whose clock was slewed ahead also
vouches for a jump up to its own error.

A review found one more limit. A clock that was ahead below level 3, and is mended after the raise, looks like one that has jumped back, so its node holds to the wrong time. While two voters are down that
lengthens lives by its error: in the simulator a key set with `PX 1000` had three hours left. Keys that were set once a fourth voter was back expired on time. No key expires early, and this has no test.

**Cost.** Two flags in the heartbeat on links of level 3, and a field while a node's clock has jumped. While a group holds to its steady time, keys expire late by
up to the jump, and IDs are kept that much longer. A right step of all the clocks is held against too, as when they were all slow at the start. `doctor` and `status`
report a jump of over 2 s, and name the way on. A `SIGSTOP`, a suspend that the kernel counts, and a power cut need no operator.

**Test.** `go test ./internal/core -run 'Jump|Outage|SteadyTime'`, and `go test ./internal/sim -run JumpTogether`, which passed 600 fresh cases.
`TestThreeClocksThatJumpAheadExpireNoKey` is the first reproduction; it showed the bug before the fix. Eight mutants are caught.
`TestAJumpWithinAPowerCutExpiresNoKey` shows what is left, and is expected to fail.

**Review, by models.** A second reader found two ways in which a group held to a wrong steady time for too long. `65b42c2` mends both, and each test failed without it.

- Machines that booted with their clocks five hours slow, and were then set right, held to a time that their own log had passed. A steady time is now raised to the
  group's earliest bound (`TestASteadyTimeIsNeverBehindTheLog`).
- Every later step began the wait anew, so a time service that steps now and then could keep a jump from ever being believed (`TestLaterStepsDoNotKeepAJumpFromBeingBelieved`).

Several tests let the clocks jump before the followers had learnt the level, and so passed or failed by chance (`c5a48a6`). With the fix taken out, six tests now fail.
A roll from `f3c4fdb` and back passed. The cost above stands, for a single node too: after a right step ahead, even a key that is set later lives longer by the whole step.

A third reader tried to break `65b42c2`, and found one small effect. The wait now counts from the first step, so a last step that leaves less than a thousandth of that time is believed at once.
In the simulator, clocks that had been an hour behind for 300 s were stepped to 250 ms ahead, and were believed. Keys can be early by that much.
A model that had not written the record beside the seal read it, and found no fault: a wrong record only widens the bounds, and none outlasts a boot or an `init`. It staged no case of its own.
The time that a process is down counts as a pause, so a jump of under 3% of it is still believed: 108 s, after an hour down.

**It can spread in a restore.** A model tester took a backup while one group believed a jump, and restored it with another number of groups. The other group's 100 keys with lives were gone, since a merged group takes the latest clock,
and no lag marks that one as wrong yet. No fix was tried. To take the earliest clock would bring expired keys back, unless every source were first swept as in [X18](X18-an-expired-key-returns-in-a-restore.md).
`TestABackupDuringABelievedJumpExpiresNoOtherGroupsKeys` in `internal/kv` is expected to fail.

**An orderly stop is fixed.** It no longer removes the steady time, so a restart or a rolling upgrade during a jump expires nothing. The operator's word is now a command, `holdfast accept-clocks`, which needs no stop.
The cost is that a right step of stopped nodes' clocks is held against until then. A node whose seal is not in memory keeps no record, so its restart still counts as a reboot. So does the first start after `9e828116`, whose record is by another clock.
`TestTheSteadyTimeOutlastsAFailureAndAStop` in `internal/node` shows the fix, and `TestKeysExpireByClocksThatJumpedOnceAnOperatorAcceptsThem` in `test/operations` the command.

**The spread through a restore is fixed,** for backups of levels 4 and 5. A merged group takes the *earliest* of its sources' clocks, and each source is first swept by its own. That replaces the rule for sources with a lag.
The sweep now holds one collection's members in memory at a time. Backups of levels 1 to 3 are merged as before. `TestABackupDuringABelievedJumpExpiresNoOtherGroupsKeys` has lost its mark.

## The other forms

**A lost seal is fixed.** A container that was made anew, or whose seal was on a volume, believed a jump as if it had rebooted. The steady time is now also in the file `STEADY`, under the kernel's name for the boot and the offsets of the time namespace.
That costs one small synced file a minute, and another whenever the wall clock moves by 10 ms. A seal that is lost within a second of `accept-clocks` may bring the jump back, which makes keys late. The name of a boot on macOS has never been read.
Without it, `TestTheSteadyTimeOutlastsTheLossOfTheSeal` failed with `EXISTS offer gave ":0\r\n", want ":1\r\n"`. Five real processes that lost their seals during a jump of an hour lost a key before the fix, and kept it after, once each.

A model tester then went back to `9e828116`, accepted a step there, and upgraded again. The stale file revived the step, and keys were late. The file now counts only if the seal has not lasted.
`TestClocksThatTheLastReleaseAcceptedStaySo` failed before that, with `EXISTS offer gave ":1\r\n", want ":0\r\n"`. A node that also loses its seal at that upgrade still needs `accept-clocks`.
The tests of the steady time in `internal/node` and `internal/storage` passed 30 times under the race detector, and all but that last one 30 times without.

**The first start after a crash of `9e828116` is fixed,** by converting its record. `TestTheLatestSteadyTimeOfThisBootIsRecalled` failed without that, with `it recalls {At:20ns ...}, want the record of 40ns`. The released program itself was not run for it.
After its orderly stop there is no fix: it has deleted its record, so the machine holds what it would after a reboot. A rolling upgrade is safe.

**Backups of levels 1 to 3 are fixed.** They are swept and merged as later ones are, which removes a rule. Without that, `TestABackupOfAnEarlyLevelSpreadsNoJump` and `TestABackupOfTheOldFormatSpreadsNoJump` failed with `["EXISTS" "{t}offer"]: got 0, want 1`.

**An attempt at absolute deadlines failed.** After a believed jump the log's clock stays ahead, so a new key with `PXAT` goes early too. [A patch](../spikes/lag-in-absolute-deadlines.patch) adds the lag of IDs to such a deadline. The key then stayed,
but `PEXPIRETIME` was an hour out. And if the clocks merely jumped back for a second, which does no harm today, a lock of one second was held for an hour. The patch has both tests.
The two runs are those of [X17](X17-ids-are-misjudged-under-a-lag.md), so no rule serves both. A slower log's clock would only shorten the spell, and [A266](A266-a-groups-time-stands-still.md) says how that shortens other lives.

**A bare majority that reboots is fixed.** A model tester showed that the first pair of runs needs *all* the voters to reboot: two that stay up have counted the outage, and were outvoted all the same.
If a majority has no steady time, each of those that is over a second ahead now counts with the time of the survivors, if as many agree as a majority leaves over (`survivorsTime`). A majority that has just booted also waits up to a second to hear them.
`TestAJumpWithinARebootOfABareMajorityExpiresNoKey` failed without either half, with `n1 answered ["EXISTS" "offer"] with ":0\r\n"`. With the first half alone, the tester's script kept its keys in five runs of five.
The cost is that two survivors whose clocks are slow alike, as after they stood still together, make keys late until `accept-clocks` ([K400](K400-rebooted-voters-follow-two-slow-clocks.md)).

**What is left** is a reboot that leaves fewer survivors in reach.

- With none heard in the first second there is no fix, by the first pair of runs. A longer wait only moves that limit, since the others may be gone for good.
- To follow *one* survivor of five was tried, by setting `needed` to 1 ([the patch](../spikes/one-survivor-tells-the-time.patch)). One machine whose clock is slow, as any without a time service may be, then makes all of a group's keys late by its error
  after an ordinary reboot of the others, and for a thousand times as long. `TestOneSlowSurvivorOfARebootMakesNoKeyLate` fails with it. That one wrong clock looks just like one right clock beside four wrong ones, and is far more likely.

## The older tests, with their fixes taken out

| Taken out | What failed |
| --- | --- |
| Steady times in the bounds | `TestThreeClocksThatJumpAheadExpireNoKey`, with `n1 answered ["EXISTS" "offer"] with ":0\r\n"`, and at least seven more |
| The recall of the record | `TestASteadyTimeOutlastsACrash`, with the same line |
| The record at an orderly stop | `TestTheSteadyTimeOutlastsAFailureAndAStop`, with `EXISTS offer gave ":0\r\n", want ":1\r\n"` |
| The effect of `accept-clocks` | The same test, with `gave ":1\r\n", want ":0\r\n"`. The test in `test/operations` was not run so. |
| The earliest clock in a restore | `TestABackupDuringABelievedJumpExpiresNoOtherGroupsKeys`, with `["EXISTS" "{t}offer"]: got 0, want 1` |
| The sweep in a restore | The same test, with `["HLEN" "{b}small"]: got 2, want 1` |

## A second reading of what has no fix

A model that had written none of these arguments tried to break them.

**The first pair of runs fell again.** It looked only at the group's own voters. When two zones of three lose power, a third of the groups have one voter left, but the other nodes of that zone have counted the outage as well.
If too few voters agree, any peers that do now count, and at least two are needed (`guard/survivors.go`). A majority that has just booted waits up to a second to hear them.
Without either half, `TestAJumpWithinARebootOfTwoZonesExpiresNoKey` failed with `n1 answered ["EXISTS" "{10}"] with ":0\r\n", want ":1\r\n"`. It is simulated.
Nine real processes lost all 200 keys before the fix, and none after it, when the third zone was heard 0.7 s late. That ran once on each. When it was heard at once, three stagings lost nothing before the fix either, probably since the voters took the time from their other groups.
The cost is that [what is left of K400](K400-rebooted-voters-follow-two-slow-clocks.md) can come from any two peers, if no other that stayed up is ahead of them. So can the time of a group that booted first, with most of its clocks slow.

**What stands** is a reboot after which the voters hear no two such peers that agree. A node's peers are those with which it shares a group. Nodes further off could tell the time too, in a cluster with few groups for its size;
that would take a new message, and was not tried. The second pair of runs stands as written, and so does the argument on absolute deadlines.
