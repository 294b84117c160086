# U206. One stream that Holdfast could not describe stopped the whole import

**State:** fixed.

**Found by** a model tester, on 9e828116.

**How it showed.** With 40,000 consumers in a group, or two entries of nearly 4 MiB, every run ended before the other keys were copied.

**Cause.** Any refused read was fatal.

**Fix.** A key that either side refuses to give is left alone and listed. The rest is copied and verified, and the import exits with 1. Such a stream is still not verified.

**Test.** `TestImport/lists_a_stream_that_it_cannot_compare` in `test/importing`.
