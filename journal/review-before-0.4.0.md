# A model's review of the last changes before 0.4.0

The reviewer wrote none of them, and had under an hour.

| Change | How it was checked | Result |
| --- | --- | --- |
| Leaders offer themselves as seeds | Two clusters of real processes under one key | [K160](bugs/K160-earlier-cluster-offers-a-seed.md): a wrong read and a misdirected write. Taken back. |
| The import | Its passes, feed and guard were read. It was run on odd names and values, bad files, swapped addresses and a restarted primary. The RDB decoder and the editing of large values were not read. | [K161](bugs/K161-import-mirrors-an-old-file.md) |
| Calls to former founders; strays at the catalog's birth | Read only | Nothing found. |
| No handover for a shared delay | Read only | Nothing found. It only withholds or delays a handover. |
| The heap's ballast | Read only | It is scaled by the container's limit, and so costs at most a sixteenth of it. It is off under `GOGC` or `GOMEMLIMIT`. |
| Reads reported in parts | Read, and run with deep pipelines of reads and writes through every node | Nothing found. |
| The sweep of expired fields; reads that give up their processor | Read only | Nothing found. |

Both faults were in guards whose tests had only the plainest form of the danger: a stray while a node of the file answers, and a source with no replica.

One false alarm: a first draft of U10's test seemed to show that `--seed` does not help either. The draft never started the node again. Once it did, both runs rebuilt and kept their key.
That half was run by hand, and is not in the committed test.
