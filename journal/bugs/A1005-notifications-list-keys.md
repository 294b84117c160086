# A1005. Notifications let a user without `scan` list keys

**State:** fixed.

**Found by** a tester, which was a model, on real processes.

**How it showed.** A user who could only read subscribed to `__keyevent@0__:set`, heard 20 of 20 names that nobody could guess, and read those keys.

**Cause.** The right to learn names was worked out in two places, and neither knew of those channels.

**Fix.** `Grant.RightToList` is now the one answer, and a subscription needs it for a pattern or a channel of events. A subscriber that loses it is closed.

**Rejected.** Exempting `expired` and `del` would spare most programs. But a lock or a cache entry comes back under the same name.

**Cost.** Such a user now needs `scan`, or an `acl`.

**Test.** `TestRightsBindPublishersAndSubscribers` and `TestAUserWhoMayNoLongerScanHearsOfNoMoreKeys` in `internal/gateway/session` failed before the fix.
