# U3. `upgrade`, `finalize`, `key` and `status` take a silent spare for retired

**State:** fixed.

**How it showed.** By reading, and then in the test below. With a spare down, `upgrade` said that every node ran the new program, and `finalize` went on. The spare could return with the old one.
`key` confirmed a change that the spare had missed, and `status` showed it as retired.

**Cause.** `Survey.Retired` asked only whether a silent node was in no group. The nodes themselves go by the mark in the cluster file.

**Fix.** It needs that mark too. `doctor` alone still passes over any silent node that is in no group (`Survey.Vacant`), since it would otherwise fail between `replace` and the runbook's next step.

**Cost.** An operator who never marked a replaced node must do so before the next upgrade, or name it in `--without`.

**Test.** `go test ./internal/admin/... -run 'TestASilentSpare|TestOnlyTheClusterFile'`.
