# A919. A user with an `acl` can fetch the reply of another user's request, if it knows the ID and the command

**State:** open.

**Found by** reading the fix of [A913](A913-a-script-is-replayed-by-another-user.md), and then staged in `internal/kv`. It was not tried on real processes.

**How it shows.** One user sends `ONCE id GETDEL {t}hidden`. Another, whose rules hide that key, sends a `SET` of its own key in that slot under the same ID, and gets the hidden value.
It must know the ID and every byte of the first command, and act within `id_retention`. Nothing is written.

**Cause.** A repeat is recognised by an xxHash of its command, and the last eight bytes of a value can give that any result.

**Options.** None was built, since each changes a stored record or weakens at-most-once, and the bug was confirmed after the last change of formats.

| Option | Objection |
| --- | --- |
| SHA-256 in place of xxHash | A record must say which it holds. Accepting either would let a made-up xxHash match the new digest too. This is the likely fix, at the next level. |
| Carry the user's name in every request, as scripts do | It lengthens the entries and records of every user with rules. |
| Give each user with rules IDs of its own, by hashing its name into them | A retry would run twice if the user got its first `acl` meanwhile, or met a node with an older users file. |

**Until then,** keep request IDs from other services, as [the manual](../../docs/configuration.md#keys-commands-and-channels) says.

**Test.** `TestACommandWithAnothersDigestGetsNoneOfItsReply` in `internal/kv` is expected to fail.
