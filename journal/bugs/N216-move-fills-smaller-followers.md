# N216. A move fills its target's disks, if the followers' are smaller than the leader's

**State:** open.

**How it showed.** [M31](M31-a-move-fills-its-targets-disks.md) lists it among its costs. It was not staged, and the simulator does not model the bytes on a disk.

**Cause.** A leader refuses parcels well before its own disk is full. Followers say only whether theirs are full already.

**What was tried.** Nothing was tried for this form.

**Left to try.** Let followers also say when they are short of room, or let `move-slots` look at every member's free space.

**Test.** None.
