# H1106. A key's expiry is told many seconds late while the key is often lent

**State:** fixed from level 7.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** One client kept reading a key in a script whose home was another slot. Of 24 expiries, 22 were told over a second late, and six not within 15 s.

**Cause.** The sweep puts a lent key off by 500 ms, since [its deal may yet keep it](N810-a-lent-key-is-told-to-have-expired.md). By then it was usually lent again.

**Fix.** A Lend erases a key that it finds expired, and tells of it. While expiries are notified, a Return does the same for all its keys.

| Option | Objection |
| --- | --- |
| Have the sweep come back sooner | It would still miss a key that is nearly always lent, and would spin while a home is down. |

**Cost.** While expiries are notified, a Return reads each of its keys once more.

**Test.** `TestALentKeysExpiryIsToldAtOnce` in `internal/kv`.
