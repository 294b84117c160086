# U9. A hash of one live field cannot be listed while it holds many expired ones

**State:** partly fixed.

**How it showed.** A hash had one lasting field, and 150,000 of 300 bytes that had expired. `HLEN` gave 1, but `HGETALL`, `HKEYS` and `HRANDFIELD` were refused as too much work, and `MEMORY USAGE` gave 67 MB. No answer was wrong.

**Cause.** Only writes to a hash freed its expired fields, about 32 each. The sweep did not visit a hash that had a live field, and `expiringHash.each` reads every stored row.

**First fix.** A hash of over 256 fields or 256 KiB keeps its earliest deadline in its header. The sweep visits it then, frees fields for about 2 ms, and comes back while any are due. The time is in the value, so `RENAME`, `COPY`, `PERSIST`,
moves and restores keep it. Smaller hashes are stored as before: their expired fields cost little to keep or to pass over. This needs level 5, and a hash that was stored before is swept only once it has been written again.

The mark of `WATCH` counted the expired fields that were still stored. A sweep would have brought that back to its old value, and so hidden an expiry. At level 5 the mark counts the live fields.

That left a refusal until the sweep had caught up, which took 919 sweeps for the 150,000 fields.

**Second fix, which was taken out.** The value of a field with a life was stored in the row that is ordered by deadline, and the row that is ordered by name only gives that deadline. Lasting fields follow the others.
So the live fields are one span of ranks, and a listing or a random draw never meets an expired one. A listing sorts the timed fields by name's hash: in order of deadline, the simulator's checker, which knows deadlines only roughly, called the replies wrong.
It was made within level 4, and so misread the hashes of the release ([V1](V1-level-four-changed-after-its-release.md)). Keeping it would have meant two layouts and a conversion between them, for ever.
It is [a patch](../spikes/live-fields-in-one-span.patch) now, and the refusal until the sweep has caught up is open again. These were its options and its cost.

| Option | Verdict |
| --- | --- |
| Read each deadline from its page, and skip the value | No new format, but an expired field still costs about 450 units, by estimate, so 150,000 are still too many. |
| Index the lasting fields by deadline too, and look each live field up | A page for each live field, so a few thousand among many expired ones are still too many. |
| Keep every value in order of deadline | The least code, but it doubles the rows of lasting fields, and so shrinks the hash that can be given its first TTL. |
| **Keep only the timed values in order of deadline** | Chosen. No field has more rows than before. |

**Cost.** A large hash whose fields expire all the time is written up to four times a second by the sweep. A lookup by name searches the tree twice. These are the meter's units, for 20,000 short fields of which half have lives:

| | Before | After |
| --- | --- | --- |
| `HGET` | 25,800 | 43,300 |
| `HSET` of a new field | 80,100 | 92,400 |
| `HEXPIRE` of one field | 111,200 | 121,200 |
| `HSCAN` of 100 fields | 47,100 | 414,300 |
| `HGETALL` | 4,254,000 | 4,274,000 |

`HSCAN` pays most, since it looks up each timed field, and on a slow disk it fetches their pages one after another. The first TTL still works on 25,000 short fields, and not on 30,000.

**Third fix.** From level 5 a field with no life has a row under a tag of its own, and timed fields are stored as before. So the rows in order of deadline and the lasting rows name every live field between them.
A listing looks the live timed fields up if they are under a sixteenth of the expired ones, and otherwise passes the expired ones without reading long values. `HRANDFIELD` draws by rank from both.
Rows of level 4 stay where they are, so there is one layout and no conversion. The first draft listed the lasting fields last, and the simulator's checker caught that a reply changed with the level. They are merged now. `HRANDFIELD` of every field had the same fault, which only the full run found. Level 4 was not changed by it, and replicas did not differ.

Copying short values into the rows of deadlines would remove the look-ups, but doubles what such fields store, for good, against a refusal of seconds. That was not built.

**Its cost.** A lookup of a lasting or absent field searches the tree twice, which is a second page only if the hash has many fields of both kinds. `HSCAN` reads a page of each kind. Level 5's recorded formats changed.

**What is left.** Each look-up may cost a page, about 8,000 units. So a listing is still refused, until the sweep catches up, if over about 6,000 live fields with lives are among over 100,000 expired ones.
A hash that keeps a lasting field from level 4 gains only the cheaper passing.

**Test.** `go test ./internal/kv -run 'OneLiveField|TestListingAHashCosts|SameOrder|AsInAModel|TestTheSweepFreesTheExpired|TestWatchSeesFields'`. Without the third fix the first two failed with `HGETALL h was refused before the sweep had freed the expired fields`.
The second is still marked, for the work of its look-ups. They use no goroutine or clock, and were not repeated. On three real nodes, `HGETALL` of one field just after 60,000 had expired was refused before the fix, and answered with it.

**What a user would see.** `HGETALL`, `HKEYS` or a large `HRANDFIELD` is refused as too much work, though the live fields would fit.

**What it takes, and how often.** Over 100,000 fields have expired and have yet to be removed in the background, and over about 6,000 live ones have TTLs. Fewer are enough before `finalize`, or in a hash that had TTLs by then. Such a hash is cleaned only once it has been written again. `HSCAN` works.
