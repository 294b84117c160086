# R7. A pause counts as packet loss, and costs a leader

**State:** fixed.

**How it showed.** In case 262832 of `TestOutages` a zone returned from a pause, and within a second a leader resigned for poor paths.

**Cause.** Four seconds of pause counted as four seconds of a link that loses packets. When catching up then filled the line, the peers that had returned were judged intermittent at once.

**Fix.** That count begins again while a peer has been silent for two seconds (`89c9671`).

**Cost.** A link that loses so much that it falls silent for two seconds is judged up to three seconds later.

**Test.** `go test ./internal/guard -run TestAPauseDoesNotCountAsLoss` (`76bc0ee`). It was seen to fail with the fix reverted. Case 262832 passed when the author ran it with the fix. Later changes of
timing have drawn that case anew, so it is no longer evidence.

**Review, by a model.** A second reader read the change, and wrote the test that it lacked.
