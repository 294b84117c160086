# T870. The check of an upgrade asks 0.4.0 for a later reply

**State:** fixed. The test was wrong, and the product is unchanged.

**How it showed.** `spans-upgrade` failed `error-words` once. A `WATCH` got an error at a node that still ran 0.4.0, and its `EXEC` got nil. `upgrade-many-relay` has the same load and faults.

**Cause.** The check demands `EXECABORT` there, which came after 0.4.0. That release's manual promises nil.

**Fix.** Nil is allowed only from a process of 0.4.0. At first it was allowed from any node until the upgrade had ended.

**Test.** Five planted records in `TestEachCheckCanFail`.
