# Lives for a hash's fields

`HEXPIRE` must hide a field from its deadline on, keep `HLEN` right without a scan, and make the key go with its last field. Hashes without lives must cost what they did.

| Option | Verdict |
| --- | --- |
| A deadline in each member of a large hash | Members have no ranks, so `HLEN` would have to pass over all that has expired. Not built. |
| A tree of deadlines beside those members | It would need no conversion. But the names of its pages can be those of fields, and `HSCAN` and salvage take every member for a field. Not built. |
| A kind of its own: one tree, of deadlines and then fields | Chosen. The count of expired fields is one rank. |

The first `HEXPIRE` converts the hash. That took 29 ms for 20,000 short fields, in memory, and 40,000 were too much work. The second option is the way to lift that limit.

The tree's header has the last deadline if every field has one, and the keyspace takes that for a second deadline of the key. So `EXISTS`, `SCAN` and the sweep needed nothing more.
Single fields are freed only by later writes to their hash, each of which frees more than it adds. A field's expiry changes no version, so the mark of `WATCH` includes the count of expired fields.

The gate's Redis is 7.0, so the tests use a model. One run by hand compared 30,000 random commands with Redis 8.8, in both protocols. Only the wording of syntax errors differed. That run had no life that ran out.

The simulator found one fault, in case 1490 of `TestDamagedData`. `HSCAN` ended a page by the whole entry's work, so after a heavy script it gave one field. It now counts only its own.

Medians of 300 calls by one client, in ms, with 1,000 and with 100,000 fields that have lives. Three nodes and the client shared two cores of a busy machine. Redis 8.8 was alone, on a Unix socket, with `appendfsync always`. It is one run.

| | Holdfast | Redis |
| --- | --- | --- |
| `HEXPIRE` | 3.0, 2.9 | 0.49, 0.48 |
| `HGET` | 1.4, 1.5 | 0.06, 0.06 |
