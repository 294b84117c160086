# O7. A salvaged hash gives wrong replies, and a pipeline that reads it ends the node

**State:** fixed.

**How it showed.** `salvage` skipped one damaged field of a large hash. After `restore`, `HGETALL` announced more elements than it sent, so the client took the replies to its next commands for fields.
In a pipeline the node panicked as it split the replies.

**Cause.** The hash's record kept its old count of fields. `HGETALL`, `HKEYS` and `HVALS` trusted that count, and `resp` trusted every reply to be well-formed.

**Fix.** In three places.

- `salvage` reads the copy twice, and corrects each hash's counts and the count of keys. It drops a hash that has no field left, and members that have lost their key.
- The three commands count what they send, so a hash that an earlier `salvage` spoilt is read rightly too. In an entry of the log that waits for level 4, because the reply is recorded and both releases must record the same.
- `resp.Convert` and `resp.Elements` turn a reply that ends too soon into `UNKNOWN`. That is what a client gets before `finalize` for such a read in a transaction, or in one entry with writes.
  `Elements` checks the whole rest of a batch at its first aggregate, since a short one would otherwise swallow its neighbours and shift their replies.

**Cost.** On a hash that an earlier release spoilt, `HLEN` still counts the lost fields, and the key stays after its last field is deleted. `DEL` and writing it again mends it.
`DBSIZE` still counts a key that such a `salvage` skipped.

**Test.** `TestASalvagedHashIsAsIfItHadNeverHadTheLostField` in `admin/backup`; `TestARecountLeavesTheCountsRight` and `TestRepliesCountTheFieldsThatASpoiltHashHas` in `kv`;
`TestAReplyThatEndsTooSoonBecomesAnError`, `TestAShortElementTakesNoOtherRequestsReply` and `FuzzConvert` in `resp`.

**Review.** A model that had not written the fix **did not break it**. It took each stored member in turn from a sorted set, a set, a list and a stream of 800 elements, recounted, and ran 52 commands on what was left.
Each gave the reply of the whole collection, or the error that a part is missing. None panicked or was malformed, and `DEL` always worked. So `ZCARD` and `XLEN` still count what was lost, and `COPY` copies the damage.
A hash with a life that lost its record, or all its fields, left nothing that expired a later key of its name. The reviewer only read the changes to `resp` and `storage`.

**Why trees are not recounted.** That was looked at again, as a possible wrong answer. `ZCARD`, `XLEN`, `LLEN` and `SCARD` give what the acknowledged writes add up to, which is the right answer, and a command that needs the lost part says so.
A recount would turn both into a collection that is silently shorter, with other ranks and indexes. A `COPY` behaves just as its source does. `TestASalvagedCollectionAnswersRightlyOrSaysWhatItLacks` in `admin/backup` holds that for each kind, and for copies.
The counts that an earlier release's `salvage` left in hashes and in `DBSIZE` were not mended.
