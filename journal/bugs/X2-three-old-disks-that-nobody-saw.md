# X2. Three old disks that nobody saw further along elect a leader

**State:** no fix is possible.

**How it showed.** The guarantees admit it, and [C2](C2-known-old-disks-elect.md) left it. In the simulator two voters are down, and the other three take a write. Those three return with disks from before it. Four nodes elect nobody, but all five elect a leader without the write.

**Cause.** Every node then holds just what it would if the power had failed before the write. A power cut of all five must need no operator, so the group goes on.

**Why no fix is possible.** In one run n4 and n5 lose power, and then the other three do. In the other, the three take a write in between, and their disks are put back to before it. No seal survives either, and all five disks are the same, so every later message is too.
Promise 1 says that the first run recovers with no operator, so the second does. To wait for an operator after every power cut would not help, since that operator is shown the same in both, which is [C8](C8-vouch-for-an-old-disk.md).

**What was narrowed.** A witness that restarted could forget the last minute of what it had seen. It now stores its record every five seconds, if that has changed, which is one small file each time.
One that loses power sooner holds what it would if it had lost power five seconds earlier, which is the first run above. That lag is a trade against syncs, and not a limit. Only a sync for every heartbeat would end that lag, and a witness that is down would still see nothing.

**Test.** `TestThreeOldDisksThatNobodySawFurtherAlongElectNobody` in `internal/sim` is expected to fail.

**What a user would see.** An acknowledged write is lost.

**What it takes, and how often.** Three of a group's five machines come back from a reboot with old disks, and no node in reach remembers having seen their logs further along. That is more than the minority which Holdfast promises to survive.
