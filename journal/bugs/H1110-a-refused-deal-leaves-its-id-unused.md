# H1110. A command across slots that was refused as too much work later runs under the same ID

**State:** fixed from level 7.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** A transaction under `ONCE` listed 120,000 elements of its home, and raised a counter elsewhere. It was refused as too much work, though it fits in one slot. After the list was trimmed, a repeat ran.

**Cause.** The client's ID is recorded inside the Run, and a Run that fails undoes that record. A Lend that fails never reaches the home. The Run also paid for the command's reply a second time.

**Fix.** After such an `ERR`, the Borrower sends the home one more step, which records the error under the client's ID. The client gets that step's reply, which is another copy's if that came first.
If the step cannot be logged, the client gets `TRYAGAIN`. A Run's limit is also extended by the price of passing its reply on.

| Option | Objection |
| --- | --- |
| Have a Run that fails record the error itself | It misses a Lend that fails, as for a `DEL` of over 48 MiB. |

**Cost.** One more round for these refusals. A reply and an outcome that together pass 8 MiB are still refused.

**Tests.** `TestLoansThatAreRefusedForGoodUseUpTheirIDs` in `internal/sim`, and `TestADealMayReplyWithAsMuchAsOneSlot` in `internal/kv`.
