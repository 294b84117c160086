# H10. Byte-order marks are misread

**State:** fixed.

**How it showed.** The mark became part of the password, and hid the first authority in `--tls-ca`. Key, users and cluster files were refused without naming it.

**Cause.** Each reader took a file's bytes as they were.

**Fix.** All of them use `textfile.Read`, which drops the mark and reads UTF-16 that has one. Blank lines around a password are dropped too.

**Cost.** A client that was given the mark or a blank line as part of its password must be given the password alone.

**Test.** `textfiles_test.go` in `server`.

**Review.** Nobody else has tried to break it yet.
