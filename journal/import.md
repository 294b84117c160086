# Importing from Redis and Valkey

This is the first version. [A review](import-reviewed.md) then changed its handling of files, large values and restarts, and has newer timings.

## The problem

A new user could not bring data: `redis-cli --cluster import`, `REPLICAOF` and RDB files all failed, and a hand-written copier needed the writers stopped.

## Replay commands, or copy states

Only the last of these was built. The others were judged on paper.

| Design | For | Against |
| --- | --- | --- |
| Act as a replica, with `PSYNC` | A change costs its own size, and the switch needs no pass. | Resuming needs an offset committed with each write, in each slot. The stream holds commands that Holdfast lacks (`SETBIT`, `PFADD`, `RESTORE`) or refuses (keys of two slots). Managed services often forbid it. Each new RDB format breaks it. |
| Keyspace notifications | Simple. | They need `CONFIG SET` on the source. |
| **`CLIENT TRACKING BCAST` names the changed keys, which are read on both sides and made equal** | One repeatable step copies, follows, resumes and verifies. It needs only a reading user, and knows no format. | A changed key is read whole. Changes to consumer groups are not announced, so streams are read again at the switch. |

Announcements only keep the last pass short. Success rests on a whole pass that found nothing to write.

Each write has a request ID, and a key has one transaction in flight, so a retry after `UNKNOWN` cannot push twice.

## Whose key is it

A list of the target's keys at the start would not protect what is written later, say when someone runs the import again after the switch. So a ledger holds
a digest of what the import wrote to each key. A key is marked, with a sync, before its write, and gets its digest after. The check and the write are not atomic: a client
that writes the same key in the moment between them can lose. `WATCH` would close that, at the cost of pipelining.

## The parser

`github.com/hdt3213/rdb` 1.3.2 knows field deadlines of both Redis and Valkey. Reading its code showed that it:

- does not check the checksum, and takes some truncated files for whole;
- refuses the slot records of Redis's recent clusters, and any version above 12;
- overflows deadlines after the year 2262;
- puts a stream entry's fields in a map, which loses their order and repeats.

So the importer steps through the records itself, has the parser decode each value, and has it decode a stream's listpacks once more as plain lists.
Redis 8.8's streams, of type 27, stay unreadable. With `rdbchecksum no`, damage inside a value cannot be seen.

## What failed

At first a collection was always patched. In a run with skewed random writes, short lives, eight kills of the import and four of nodes, two keys were reported as not the import's own.
The likely cause, found by reasoning and not traced: the target's copy expired between its read and its patch, while the source's had been given longer.
A copy whose deadline changes is now built again. Five more such runs, of about 115,000 commands each, on Redis 7.0, Redis 8.8 and Valkey 9.1, ended equal.

## Timings

Three nodes, Redis and the import shared two cores of a busy machine. Four keys in five were strings of 100 bytes, and the rest small hashes. Each figure is one run.

| Keys | Live | From a file |
| --- | --- | --- |
| 1,000 | 0.17 s | 0.11 s |
| 300,000 | 20 s, of which 8 s verify | 19 s, of which 6 s verify |
| 300,000, at first | 21 s, of which 10 s verify; 24 s | 26 s, of which 10 s verify; 25 s |

At first the import used 16 to 21 s of a processor, and a profile put 55% in lookups of the ledger. A cache of 256 MB for it left 15 s, and was dropped. Looking up only
the keys that are about to be overwritten left 10 to 11 s. That is still far from the roofline. It used under 90 MB.

A hash and a sorted set of 200,000 members each, with 60 strings of 1 MB, took 13.5 s at idle priority on shared cores.

## Tried by hand

`HOLDFAST_REDIS=PROGRAM go test ./test/importing` passes on Valkey 9.1. On Redis 8.8 all passes but the files with streams. Only those two exercise fields' deadlines.
TLS on both sides worked, and an unknown authority was refused. A cluster was followed, under writes, through a move of 500 slots and a failover, and ended equal.
Not tried: a replica as the source, and a live module.
