# N216. A move fills its target's disks, if the followers' are smaller than the leader's

**State:** fixed.

**How it showed.** [M31](M31-a-move-fills-its-targets-disks.md) lists it among its costs. It was not staged, and the simulator does not model the bytes on a disk.

**Cause.** A leader refuses parcels well before its own disk is full. Followers say only whether theirs are full already.

**Fix.** On links of level 5, a heartbeat also says that its sender is short of room, and the leader then refuses parcels.

**Test.** `TestAMoveIntoAGroupThatIsShortOfRoomIsAbortedAtOnce` in `internal/sim` failed without the fix. It was not staged on real disks.
