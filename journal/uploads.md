# Uploads to object storage

Testers, which were models, found four faults in the 65 lines that sent a file to a bucket:
[unequal parts](bugs/O1208-parts-of-unequal-sizes.md), [a reader that stood still for each part](bugs/O1209-a-slow-line-to-the-store.md),
[ten seconds to join the parts](bugs/O1210-a-store-is-slow-to-join.md), and [one name for every attempt](bugs/O1211-a-late-put-spoils-a-backup.md).
The lines were rewritten once for all four, as a review of the design advised.

## A slow line

A node sends a snapshot faster than the line takes it, so something must wait. Both ends break a stream off if it stands still.

| Option | Verdict |
| --- | --- |
| Read on while a part is sent, and bound the parts in flight over all streams, as the tester proposed | A stream still stands for as long as all streams' parts take. That is 170 s for 32 streams on 3 MiB/s, whatever the bound. Not built. |
| Spool each file to the local disk | It needs room for 32 groups, on a machine that needed none. Not built. |
| Fewer streams once one has broken off | The first try of every group is wasted, and it adds a controller. Not built. |
| **Fill the next part as fast as the last one leaves** | The node sees one slow, even reader. Chosen. |

The pace is taken from the request's body as the HTTP client reads it, below the library, which reads the body once more for its signature.
Socket buffers take megabytes at once, and then nothing for many seconds. So a request's limit grows by 10 s for each of its first 8 MiB.

| | 0.5.0 | Now |
| --- | --- | --- |
| 8 groups of 20 MiB on 3 MiB/s, which needs 53 s | No group saved in 170 s, with 482 MiB sent | 60 s, with 160 MiB sent |
| 32 groups of 24 MiB from five nodes, on that line, which needs 256 s | Not run | 271 s, with 768 MiB sent |
| 2 groups of 150 MiB to SeaweedFS on the same three cores, in turns | 4.1, 4.2 and 3.8 s | 14.4, 3.9 and 3.8 s |
| The command's peak memory in those runs | 140 to 154 MB | 223 to 275 MB |

The 14.4 s was the first upload to a new server. The first upload was as slow in another run, and we did not time 0.5.0 in that place.

## Late requests

A request that a killed command had sent can arrive at any later time. `If-None-Match` on each file would stop a late `PUT`. But the resumed run
would have to delete what it finds there, and a late `DELETE` is as bad. So no name is used twice.

0.5.0 must read these backups until `finalize`. Its second format of manifest already gives each file a number, for groups that were copied
twice, so the random number goes there. That format used to mean that slots had moved, which makes a restore regroup. A new field says
that they have not. 0.5.0 ignores it and regroups: 3.3 s and 778 MB for the backup above, against 1.8 s and 81 MB. Each release verified and restored the other's backup.

Directories keep the plain names, since the writes of a dead process do not arrive late there. A history's copies were already named by a segment that no other run writes.
