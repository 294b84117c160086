# A1423. Stuck backlogs fill an outbox, and other channels' subscribers are closed

**State:** open.

**Found by** a model that read the journal, which admitted it in [ordered-messages](../ordered-messages.md).

**How it shows.** A group's scripts publish large messages on the channels of some dozens of slots, whose groups are down. Its messages for healthy slots are then dropped, and their subscribers are closed. None is lost in silence.

**Cause.** A backlog may grow while it is smaller than the room that is left (`enqueue` in `kv/outbox.go`). An empty one always is, so 64 first messages of 1 MiB take it all.

**What to try.** Count the new message in that comparison, so that a large one is dropped before the last room goes. That needs a level. Nothing was tried.

**Test.** `TestStuckBacklogsLeaveRoomForAnotherChannelsMessage` in `internal/kv` is expected to fail.
