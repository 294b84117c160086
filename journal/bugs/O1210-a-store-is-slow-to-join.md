# O1210. No large group can be saved in a store that is slow to join the parts

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** A store that was silent for 12 s in `CompleteMultipartUpload` failed all eight tries.

**Cause.** Every request had the same limit of 10 s.

**Fix.** That request may be silent for two minutes, and a second more for each part. If it fails all the same, the upload looks for an object with its own random mark, since a try whose answer was lost may have succeeded.

**Rejected.** Comparing the object's size would take an older file of that size for this one.

**Cost.** A store that hangs there is given up after 16 minutes or more.

**Test.** `TestAStoreMayBeSlowToJoinTheParts` and `TestAnUploadThatTheStoreHasForgottenIsSavedOnlyIfItsObjectIsThere` in `internal/admin/files`.
