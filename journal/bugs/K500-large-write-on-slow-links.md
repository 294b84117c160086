# K500. A large write ends in doubt on steady, slow links

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it too.

**How it showed.** On clean links of 200 ms with no limit on their rate, the first `SET` of 1 MB through a follower got `UNKNOWN`. Later ones committed.

**Cause.** A link's window begins at 128 KiB whatever the round trip, and grows by half in each. So 1 MB took four round trips to the leader, and four more to its followers.

**Fix.** Unless a path has shown a queue in the last 6 s, a message that is larger than the first window may have 2 MiB in flight for each second of the round trip (`lends` in `link/window.go`). That changes nothing below 62 ms of round trip, or for smaller messages and snapshots.
No case in the simulator's usual sample of its older tests gets such a loan.

These are the seconds that one write of 1,000 KiB took in the simulator, with buffers of 500 ms. Each is one case.

| Lines | 100 ms, before and after | 200 ms | 299 ms |
| --- | --- | --- | --- |
| No limit | 1.8, 1.2 | failed, 1.5 | failed, 1.0 |
| 20 Mbit/s | 2.6, 1.5 | failed, 1.8 | failed, 2.1 |
| 5 Mbit/s | both failed | both failed | both failed |

To double the window in each round was not built, since 1 MB would still take four. A loan to every large message did no better, and would have changed how members catch up.

**Cost.** A line that is narrower than presumed gets one burst of up to 1.2 MiB from each link. At 5 Mbit/s and 100 ms, a first write of 512 KiB took 2.6 s, and now fails.
On lines of 2 and 5 Mbit/s, 30 of 2,400 small writes beside such a burst failed, against 39 before. No leader changed, against two.

At first a path that had ever shown a queue got no loan, so the first large write after any overload failed as before. On a line that really is narrow, each occasional large write now makes that burst.

**The limit.** The loan is of a rate. Several such writes at once, or one that the line cannot carry in time, still fail. The fifth promise says so.

**Test.** Without the fix, `TestTheFirstLargeWriteOnSlowLinksCommits` in `internal/sim` failed at three of its four delays, with `a write at n2 at 13.1000 s got "-UNKNOWN ..."`. `TestTheFirstLargeWriteOnANarrowLineCostsNoLeader` watches the cost, and passes without the fix too.
`TestALargeWriteOnSlowLinksThatOnceQueuedCommits` failed while the loan never came back. All repeat exactly.
On real processes, once each, the tester's script then passed for one write at 200 and 250 ms, and for three at once at 150 ms. Of three at once at 200 ms one failed, where all had.
