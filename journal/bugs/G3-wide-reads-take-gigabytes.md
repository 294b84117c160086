# G3. One read-only connection takes a leader to gigabytes, and deposes it

**State:** fixed.

**How it showed.** One connection pipelined 256 `MGET`s of 1,800 values of 3,900 bytes, through a follower. The leader peaked at over 2 GB,
and there were 4 to 16 elections.

**Cause.** Each key earned enough allowance to pay for its value, so a reply of 7 MB was not costly, and took no turn. Replies then piled up
without bound between the state machines and the loop.

**Fix.** `e392a58`. Outside the log, a read is costly once its reply passes 256 KiB. A state machine with that much in replies reports
alone, and waits for the loop's turn. What an entry does is unchanged.

**Cost.** Wide reads take turns, and more of a flood of them get `TRYAGAIN`.

**Test.** `go test ./internal/kv ./internal/node -run 'HoweverManyKeys|PileUp'`. Each was seen to fail without its half of the fix. The
first reproduction was run again: the peak was 313 MiB, with no election.

**Review, by a model.** Two readers who did not write the fix found no fault. A state machine waits only for the loop, which waits for no state machine.
In one short run each of `redis-benchmark` on four cores, with `MGET`s of 400 KB, no request failed. 50 clients got 3,000 a second where
they had got 4,200, and 200 clients got 2,500 either way.
