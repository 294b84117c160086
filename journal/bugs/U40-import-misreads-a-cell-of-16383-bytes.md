# U40. The import changed a stream's values, and said `Verified`

**State:** fixed by e5802c59. A model tester showed it on 9e828116 too, with a file of Valkey 9.1.

**How it showed.** A file of Redis 8.8 or Valkey 9.1, with default settings, held `XADD x 1-1 f VALUE g h`, where the value was exactly 16,378 bytes long.
The import stored `104` in place of `h`, and exited with 0. With other neighbours it refused the whole file as damaged. Imports from a running server were right.

**Cause.** Each cell of a listpack ends with its own size. Redis 7.4 spells a size of 16,383 in three bytes, and those two servers in two. The same goes for 2,097,151.
The parser that decoded listpacks always skipped three, so it read the next cell from its second byte. The verifying pass reads the file in the same way, and so agreed.
An earlier review had tried this very length, but only as an entry's last value, where the misread cell is one that nothing uses.

**Fix.** The import decodes listpacks, ziplists and intsets itself (`rdbpack.go`). It reads each stated size, and refuses the file unless that is the cell's.
That also removed the limit of 65,534 cells, which was the parser's.

**Test.** `TestBothSpellingsOfACellsSize` in `internal/importer`.
