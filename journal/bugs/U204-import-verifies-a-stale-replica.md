# U204. The import said `Verified` of a replica that lacked the last writes

**State:** fixed.

**Found by** a model tester, on 9e828116.

**How it showed.** The replica's link was down, and 1,000 of the primary's 1,500 keys were missing or old in Holdfast.

**Cause.** Nothing looked at the source's role.

**Fix.** Before a pass that verifies, the import asks the replica's primary for its offset, and waits until the replica has reached it. Afterwards it asks whether the primary took writes. It refuses if the link is down, or the primary cannot be asked or has another replication ID.

**Rejected.** `master_link_status` stays `up` for a minute after a silent cut. Waiting for the primary's next ping proves nothing either, since a ping can be as late as the writes behind it.

**Cost.** The import must be able to reach the primary, as the same user.

**Test.** `TestImport/verifies_a_replica_only_if_it_has_caught_up` in `test/importing`.
