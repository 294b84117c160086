# I603. The import calls a sound file of Valkey damaged

**State:** fixed.

**Found by** a model that tried 0.4.0 as a user.

**How it showed.** Nothing was imported from a primary that had saved while it received slots.

**Cause.** Record 243 was unknown. Valkey uses it for a migration, and Redis for what modules attach to a key. Any unknown record was read as a key, and failed as damage.

**Fix.** The migration's unfinished keys are left out, and another file must hold its slots. A key with a module's data is listed. An unknown record is named as one. Redis's record was written from its source code's description, and not tried on a server's file.

**Cost.** None.

**Test.** `TestImport/records_of_newer_files` in `test/importing`.
