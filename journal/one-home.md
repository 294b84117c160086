# The home of a watched transaction

In 0.5.0 a `WATCH` made its slot the home, and the same commands without it had the slot of their first key. A resend has no `WATCH`, so it looked for its ID, and for the note of a lost watch, in another slot ([A1001](bugs/A1001-a-watched-transaction-runs-twice.md)).
We wanted a fix that keeps every form working, and found none that is safe. The options were compared by reading, and only the last was built.

| Option | Outcome |
| --- | --- |
| The first key is always the home, and watched keys are lent | A program that follows 0.5.0's manual settles an ID in the watched slot. It would be told 0, "did not run", of a transaction that had run. IDs that 0.5.0 stored would be missed in a rolling upgrade, and a large collection in the watched slot would no longer fit. A lender would have to check marks, which needs a level. |
| Also claim the ID in the first key's slot, with a harmless write | It costs a round, and a resend learns only that the ID was used. It cannot find the first reply, since nothing tells it the watched slot. It does nothing for a lost `WATCH`. |
| A resend asks each of its slots for the ID | Every `ONCE` across slots pays a round, and the watched slot need not be among them. |
| Refuse whenever the two homes differ, as the tester and a review proposed | It breaks `WATCH stock; MULTI; RPUSH orders; DECR stock` for clients that never resend it. |
| Refuse only under `ONCE`, and for a write of ioredis | This ships. No home changes, so no stored ID is lost, and it needs no level. |

redis-py is spared. Its plain client reports a lost watch, and its cluster client, as we read in version 7.4, refuses a transaction whose watch and commands are in different slots.
