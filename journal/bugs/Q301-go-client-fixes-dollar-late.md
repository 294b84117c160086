# Q301. The Go client fixes `$` late, and misses entries

**State:** fixed. These were gaps in the fix of [A204](A204-go-client-cuts-waits-off.md).

**How it showed.** A model tester cut off or paused the leader, with the client in its zone. All 20 callers of `XREAD BLOCK ... $` got a null, though an entry was added 150 ms into the call.
With no fault at all, 40 of 60 callers on two processors missed an entry that was added after a second.

**Cause.** If the first attempt failed, the client went on from an ID that it had read beside it, however long that read had been held. A204's file called this rare, but the slot map sends a zone's clients to the leader.
And blocking commands shared the pool of connections, so a caller that waited for one sent its `$` seconds late. Ordinary requests waited behind them too.

**Fix.** A `$` that a node refuses at once goes to the next node, which can hold it. The ID that was read stands for `$` only if it came promptly, or while a node was known to be watching. Otherwise the call fails, unless the streams are empty.
Blocking commands have connections of their own.

At first, "promptly" allowed for three usual reads. A second tester showed that one earlier stall inflates that estimate to seconds, and 20 of 20 callers missed their entry again. The margin is now a fixed 150 ms, so a client that is further than that from its nodes gets the error whenever its first attempt fails.

**Rejected.** To keep one pool, and check the first answer against the ID, would not do: the read of the ID waits for the same pool. To count the time for dialling as lateness would fail a distant client's first call.

**Cost.** A reader whose node is frozen or cut off as the call begins gets an error, even if nothing was added. A process may have more connections than `PoolSize`.

**Test.** `TestALastIDThatWasReadLateDoesNotStandForDollar`, `TestADollarThatIsRefusedAtOnceGoesToAnotherNode` and `TestBlockingCommandsDoNotWaitForThePool` in `client` failed before the fix. The tester's scripts pass.
