# A1352. A socket.io server exits at its 667th room

**State:** fixed.

**Found by** a tester, which was a model, on real nodes of 0.5.0 with no fault.

**How it showed.** With the sharded adapter and a room for each browser, the server exited with `ERR a connection's channels and patterns may come to 56 KiB`.

**Cause.** The adapter has one connection with a channel for each room, and catches no error. The bound keeps a look small, but a look names only one slot's topics, and the bound was on all of them.

**Fix.** The 56 KiB now hold for each slot. A connection's topics may come to 8 MiB, and number 65,535, which one command can name. They are charged to the memory for commands as before, and a lasting shortage closes their holder. No level is needed.

**Faults in the first fix.** A second tester, also a model, named 20,000 channels in one command, as go-redis does after a close. Their looks filled the node's inbox, so other clients were refused. On links of 150 ms each way the command always ran out of time.
Looks no longer count towards the inbox's bound, which costs each call about 5 ns (64 calls took 253 to 285 ns before, and 417 to 673 after). The command now asks for 1,024 slots at a time, each round with its own deadline, so such a one may take over 3 s.
One mark for each group would be quicker, but a mark holds its slot's epoch, and the node's table may be stale.
`TestLooksTakeNoRoomFromOtherCalls`, `TestOneCommandSubscribesToManySlotsOverSlowLinks` and `TestAConnectionHasNoMoreTopicsThanOneCommandCanName` failed first.

**Cost.** Each slot that has a subscriber takes a read each second. With 20,000 idle rooms on one connection, their node used a quarter of a core, and the other four 6 to 14% each.
A pipeline's subscriptions take a round trip each, so a server with many rooms comes back slowly after a close: those 20,000 took 83 s, on three cores that also ran the nodes and a suite of tests.

**Test.** `TestAConnectionHoldsARoomForEachOfManyBrowsers` in `internal/gateway/session` failed first at the same room. The tester's script passes.
