# I601. The import drops the TTLs of set members, and says `Verified`

**State:** fixed.

**Found by** a model that tried 0.4.0 as a user.

**How it showed.** A member with `SEXPIRE` in Redis 8.12 became permanent.

**Cause.** The import accepted every release from 7.0 on, and compared only what it knew to ask for.

**Fix.** A newer release or format, another product, an unknown module and an unknown write command each keep the import from verifying. It also asks such a source for `SPEXPIRETIME`, and lists those sets. Redis 8.12 has no package, so that was tried only against stand-ins.

**Cost.** A new release of Redis or Valkey cannot be verified until it has been tried and listed.

**Test.** `TestImport/lists_a_set_whose_members_expire` and `verifies_no_source_that_it_does_not_understand` in `test/importing`.
