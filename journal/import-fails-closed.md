# The import verifies only what it understands

## The problem

A model that tried newer sources had `import` say `Verified` three times when it should not have:
for [the wrong database](bugs/I600-import-verifies-the-wrong-database.md), for [set members that had lost their TTLs](bugs/I601-import-verifies-what-it-does-not-know.md),
and after [mirroring a flush of one slot](bugs/I602-import-mirrors-flushslot.md). Each has a fix of a line or two. But they have one cause: copying and verifying
share their reader, so what it overlooks is overlooked twice, and whatever was not listed as harmful passed.

## Counting

The source's own count is the one witness that does not pass through that reader. The tester proposed to refuse a pass that finds "far fewer" keys. We wanted
no tolerance, and expiry is what stands in the way.

| Option | Verdict |
| --- | --- |
| Compare with the keys that `SCAN` lists | Rejected. In I600 the scan was right, and the reads were wrong. Keys count once they have been read. |
| Require equality with one count | Rejected. A store of sessions would never verify. |
| Count only keys without a TTL | Exact, but blind where every key has one. Kept as a second check, since other keys' expiry could hide a small shortfall from the first. |
| Require a number between the counts before and after the pass | Chosen. With no writes the count can only fall. |

A server counts an expired key until it removes it. A primary removes those that the pass meets, but a replica only hides them, and its primary may keep a tenth of its expired keys for long.
So on a disagreement the import scans that primary, waits a second, and counts once more. With 62,400 keys, of which 200 expired each second, Redis 7.0, Redis 8.8 and Valkey 9.1
each verified at the first pass, as primaries and as replicas. A first version counted only values that were not empty, and a tester's hashes whose last field had expired failed it. A scan may list a key twice, which can only cost another pass, unless it hides a missing key in that same pass.

The room that this leaves for expiry was too much in one case. A tester gave up a migration in a cache whose keys kept expiring, and the stranded keys, which had TTLs, were lost with `Verified`.
Counting by deadlines would only narrow that room, since a server removes expired keys when it likes. So that cause is looked for directly: a scanned key of another server's slot must be readable.
Redis 8.8 hides such keys from a scan, so there `DBSIZE` is held against the sum of `CLUSTER SLOT-STATS`. Any other cause that overlooks only keys with TTLs, and fewer than expire meanwhile, would still pass.

## Unknown commands

| Option | Verdict |
| --- | --- |
| Add `CLUSTER FLUSHSLOT` to the four commands that break a history | Rejected. Redis has since added `TRIMSLOTS` and `SFLUSH`, and `DEBUG` could always flush. |
| List every known command, and break on any other | Rejected. A steady `JSON.GET` would stop every following import. |
| Trust the server's flags alone | Rejected. They cannot tell `SEXPIRE` from `EXPIRE`. |
| List the known writes, and ask the server about the rest | Chosen. An unknown read is harmless. An unknown write prevents `Verified`, and is also a break if it names no key. |

The first version fetched the whole reply to `COMMAND`. With Valkey 9.1 and 5 MiB of room, the import then stopped for lack of memory, and a fuller source might have evicted keys. It now asks about one name at a time.

The counts of commands begin anew at a restart, so they are not enough. A newer release, another product and an unknown module prevent `Verified` too.
The import still copies from such a source, since a refusal would leave its user with nothing, and the user may know that no new feature is in use.

## What stays unseen

A file does not say which other files belong with it, so a cluster's file that is left out goes unnoticed. So do two files from either side of a whole migration.
