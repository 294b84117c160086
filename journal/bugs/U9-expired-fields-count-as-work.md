# U9. A hash of one live field cannot be listed while it holds many expired ones

**State:** open.

**How it showed.** A hash had one lasting field, and 150,000 of 300 bytes that had expired. `HLEN` gave 1, but `HGETALL`, `HKEYS` and `HRANDFIELD` were refused as too much work, and `MEMORY USAGE` gave 67 MB. No answer was wrong.

**Cause.** Only writes to a hash free its expired fields, about 32 each. The sweep does not visit a hash that has a live field, and `expiringHash.each` reads every stored row.

**Fix.** None yet; the manual states the limit. `HSCAN` bounds the work of each page, and so gets through. A cure would have the sweep visit a hash at its earliest field's deadline, which changes the index of deadlines and what an entry does.

**Test.** None.
