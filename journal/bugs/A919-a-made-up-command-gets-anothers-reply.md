# A919. A made-up command passes for the repeat of another user's request

**State:** fixed. Stored records are safe from level 7 on.

**Found by** reading the fix of [A913](A913-a-script-is-replayed-by-another-user.md). A model that audited the known bugs then showed it on real processes, found two more ways to it, and wrote the patch.

**How it showed.** One user sends `ONCE id GETDEL {t}hidden`. Another, whose rules hide that key, sends a `SET` of its own key in that slot under the same ID, and gets the hidden value.
If the made-up command comes first, the true write gets its `OK` and is never applied. Either takes the ID and every byte of the true command.

**Cause.** A repeat was recognised by an xxHash of its command, and the last eight bytes of a value can give that any result. Three places did so: the group's record of an ID, the leader's table of writes under way, and a node's memory of large writes.

**Fix.** All three use a fingerprint, which is eight bytes of SHA-256 over the command and the ID. The ID is in it so that no search for a match can begin before the ID is known.
The two in memory need no level. From level 7 a record has a mark after its fingerprint, and one with no mark is judged as before, until it expires. The rounds of a blocking command keep xxHash, since a match there only makes a try ask again.

| Option | Objection |
| --- | --- |
| SHA-256 with no mark | A record must say which hash it holds. Accepting either would let a made-up xxHash match the new digest too. |
| Carry the user's name in every request, as scripts do | It lengthens the entries and records of every user with rules. |
| Give each user with rules IDs of its own, by hashing its name into them | A retry would run twice if the user got its first `acl` meanwhile, or met a node with an older users file. |

**Cost.** One byte in each record, and the hash on each replica and once more on the leader. Writes with no client's ID pay nothing.
These are three runs of `BenchmarkApplyOnce` in turn with `b000eee8`, on a busy EPYC with SHA instructions. A processor without them will pay several times as much.

| Value | Before | After |
| --- | --- | --- |
| 16 bytes | 0.63 to 0.83 µs | 0.91 to 1.04 µs |
| 1 KiB | 0.75 to 0.94 µs | 1.7 to 1.9 µs |
| 1 MiB | 0.35 to 1.1 ms | 1.0 to 2.5 ms |

**Tests.** `TestACommandWithAnothersDigestGetsNoneOfItsReply` in `internal/kv` has lost its mark. `TestAnotherWriteWithTheSameIDAndHashIsNoRepeat` and `TestAWriteIsNotAcknowledgedWithTheReplyOfAnother` in `internal/core` cover the three ways and the lost write, and two mutants remove the fix.
