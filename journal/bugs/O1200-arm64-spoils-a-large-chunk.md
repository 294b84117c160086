# O1200. On arm64, one large value makes every snapshot of its group unreadable

**State:** fixed.

**Found by** a tester, which was a model, with the arm64 build under an emulator.

**How it showed.** One stream entry of 2.1 MiB made every `backup` fail with "the snapshot is damaged or incomplete". A node with an empty disk could not be rebuilt either.

**Cause.** A chunk takes its last value whole, and MinLZ was given chunks of up to 8 MiB. Its portable encoder checks a match's distance, and then takes the match a byte or two later. At 2 MiB and 64 KiB the offset overflows. Only amd64 has assembly in its place.

**Fix.** A chunk of over 2 MiB is sent as it is, so no match can be that far back. Every release from level 6 on reads such a stream.

**Rejected.** MinLZ 1.3.3 has mended the two checks. But Pebble pins the same module for its tables, so a newer one would change the code under all stored data, to mend a case that the bound rules out.

**Cost.** A value of between 2 and 8 MiB is no longer compressed on its way. Ordinary chunks have 256 KiB.

**Test.** `TestAChunkThatRepeatsAtTheCodecsFarthestReachComesBack` in `internal/storage`. Without the fix it fails everywhere, and with `-tags noasm` it also shows the wrong bytes.
