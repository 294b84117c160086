# S206. Short commands that store much run through a disk's reserve, with no way back

**State:** fixed.

**Found by** a model tester.

**How it showed.** In two ways.

- A follower with a small disk returned to a log of `COPY`s and a `FLUSHALL`. It filled its disk to the last byte, never caught up, and could not be started again.
- Pipelines of `COPY` filled all five disks so far that `DEL` and `FLUSHALL` got `OOM` for good.

**Cause.** An entry counts against the free space by its own size, and nothing held back what it stored.

- The follower took the whole log at once, since it was short.
- Such pipelines are costly, so they wait for a permit and go into the log a second time. The leader had asked about space only the first time, when hundreds of them had yet to store anything.

**Fix.**

- The leader asks again whenever it proposes a write again.
- A group whose changes are far larger than their entries waits before it writes them, if only a quarter of the reserve is left. The node so keeps the room to start, to compact, and to let a smaller snapshot displace that data.
- A leader offers a snapshot to a follower that has long been too full for entries, even if that lacks none.

**Rejected.** Counting each entry by what it may store would be a true bound, but that is 16 MB for any entry, or 170 KB for any request. A follower with 10 GB free would have to apply most of a backlog before it could acknowledge the rest, which costs promise 5.
Having the follower drop its data at once would make the way back quicker, but all five might do so together.

**Cost.** While a group waits, its reads on that node wait too, as they did once the disk was full. A deletion that lies behind the waiting entries frees nothing until the snapshot comes.
Cheap writes that are already in the log still count by their own size. If those alone store half the reserve of a majority, which takes some thousands at once on a disk of 8 GB or more, the group needs space from outside, as [the guarantees](../../docs/guarantees.md#disks) say of any such majority.

**Test.** `TestWritesThatWaitForAPermitAreRefusedOnceTheDisksAreFull` and `TestAFollowerThatStaysFullIsOfferedASnapshotThoughItLacksNoEntry` in `internal/core`, and `TestAGroupThatOverrunsItsDiskKeepsTheRoomToTakeASnapshot` in `internal/storage`, each fail without their part.
In the tester's scripts the follower was level after 17 s, and `FLUSHALL` worked at once.
