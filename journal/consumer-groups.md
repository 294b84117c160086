# Consumer groups, and the libraries for jobs

## Where a group is kept

A group needs its pending entries in order of ID, and each consumer's too, with counts. A command must cost only what it touches.

| Option | Verdict |
| --- | --- |
| In the stream's header | Every command would rewrite every pending entry. Not built. |
| A tree for each group and consumer | A key has one root and one list of discards. Trimming clears a key's members when few entries stay, which would take the other trees along. Not built. |
| Rows in the stream's own tree, after the last possible ID | Chosen. Counts are differences of ranks. `COPY`, `RENAME`, expiry and backups needed no change, and `XGROUP DESTROY` is one discard. |

It costs 17 bytes of prefix for each row, and a pending entry has two. `XADD` to a stream that has groups no longer adds at the tree's end, so its pages should split half full; that was not measured.
Since a group is part of the key, `WATCH` sees its changes, which Redis hides.

One round of `XADD`, `XREADGROUP` and `XACK` took 126, 157, 183, 130 and 161 µs with 2,000, 10,000, 20,000, 40,000 and 200,000 entries pending in its group. That is the state machine alone, on the tests' store in memory, in one run on a busy machine.
It shows only that the cost is flat.

Medians of 300 calls by one client, in ms, with 1,000 and with 100,000 entries pending. Three nodes and the client shared two cores of a busy machine. Redis 8.8 was alone, on a Unix socket, with `appendfsync always`. It is one run.

| | Holdfast | Redis |
| --- | --- | --- |
| `XREADGROUP` | 2.5, 2.4 | 0.52, 0.51 |
| `XACK` | 2.5, 2.4 | 0.48, 0.48 |

## What trying it changed

- `DELCONSUMER` first deleted one entry at a time, and could not delete a consumer that had 50,000. It now halves the consumer's list until a part is a run of neighbours in the group's, and removes that whole. With two consumers in strict turns, 5,000 fit and 10,000 do not.
- 5,000 deliveries fit in a command and 10,000 do not. A group far behind could then never be read without a `COUNT`, so there is a default of 1,000.
- Redis 7.0 creates a consumer only when it is served. So a read that finds nothing changes nothing, and can wait just as a pop does.
- A wrong guess: that `XSETID` refuses an ID below the highest deleted. The comparison showed that 7.0 does not.

## Libraries

asynq, BullMQ and both of socket.io's adapters passed at the first try, and those tests needed neither consumer groups nor `PUBLISH` in a script.

## KEYS, RANDOMKEY and FLUSHDB

The session makes them of `SCAN` and `FLUSHALL`, so they need no level. Following one cursor would take a round trip for each group, so 32 ranges of slots are scanned side by side.
