# U205. The import went on with its cursor after the source had restarted, and skipped keys

**State:** fixed.

**Found by** a model tester, on 9e828116.

**How it showed.** `--verify-only` said `Verified` though Holdfast lacked a key.

**Cause.** The client library replaces a closed connection without an error, and a restarted server has another order of keys.

**Fix.** e5802c59 closed it with [U22](U22-import-mirrors-an-emptied-source.md): each new connection checks the server's run ID, and the pass begins again if that has changed. It costs one `INFO` for each connection.

**Test.** `TestImport/scans_again_after_a_restart` in `test/importing`, which fails with that check taken out.
