# S2. One failed read silently deletes keys

**State:** fixed.

**How it showed.** A test failed one read of a table with `ETIMEDOUT` while a snapshot was installed. The replica then lacked keys, at the right index and with the right hash,
also after a restart. One run left none of 60 keys.

**Cause.** To install or discard a snapshot, Pebble cuts tables in two. If a read fails then, it drops the part that should have stayed, and reports success.
The store caught only `EIO` and `EBADMSG`.

**Fix.** Any other failed read of a table breaks the disk, so the cut is never recorded and the node stops with a message (`81d5222`).

That exposed an older fault. Pebble renumbers its tables before it writes its manifest, and expects `Fatalf` to end the process if the write fails. Ours returned, so Pebble's next
flush used the new numbers with the old list, and could panic. Now the failure stops the store, but Pebble is not told of it (`1a59c77`). From then on Pebble removes no file,
and the store believes none of its results. Parking the caller in `Fatalf` was tried first, and dropped: it holds Pebble's locks, so an ordinary stop on a full disk could not close the store.

**Cost.** A passing read error in a compaction now stops the node.

**Test.** `go test ./internal/storage -run TestAFailedReadNeverCostsKeysSilently` is also the first reproduction. It fails without `81d5222`.
`go test -race ./internal/storage -run TestAFailedWriteOfTheManifest` panics without `1a59c77`. Both were seen to fail, and both pass.

**Review, by models.** One reviewer read `81d5222` and found nothing. The race detector's build of Pebble then showed the panic, and a second reviewer traced it and wrote `1a59c77`.
A third failed each call on the manifest, its marker and their directory in turn, during a flush, an install and a removal. Each time `Close` returned within about 200 ms, the next start lost nothing,
and the other group's data was whole. The same failures during a start showed [S16](S16-manifest-failure-at-a-start.md).
