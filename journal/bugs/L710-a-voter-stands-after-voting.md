# L710. On slow links, a new leader of a bare majority resigns after a second

**State:** open.

**Found by** the promise check, in one of three runs of `failover-many-direct` on a machine whose processes waited 30 to 44 ms at a time. Six runs of the other failover schedules passed.

**How it showed.** Links took 250 ms, one node of five was dead, and the leader was cut off. n2 was elected in two groups and the catalog within a millisecond. In two of the three n4 never backed it, so it resigned after 0.9 s, and n3 was elected 0.8 s later. No answer was wrong, but the leader changed inside a connected majority.

**Cause.** It is not traced. Each of the two groups skipped a term, which suggests that n4 stood for election itself after voting for n2, before it had heard of the victory. `Election.awaitingWinner` should prevent that. We do not know whether 0.4.0 does the same.

**Test.** `TestPromises/failover-many-direct`, which is not marked, since it showed only once. `TestABareMajorityOnSlowLinksElectsOnce` stages it in the simulator, with stalls of up to 80 ms. It showed in none of 300 cases, nor in 1,800 with one group and shorter stalls, so that test cannot be marked either.
