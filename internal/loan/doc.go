// Package loan runs commands whose keys are in several slots.
//
// The slot of a command's first key is its home, and each other slot is a lender. A deal is one try at the
// command. Each of its steps is a logged write that goes by slot, and [kv.Deal] makes them:
//
//  1. Lend has a lender store a loan, and answer with copies of its keys. Nothing may read or change those until the loan ends.
//  2. Run has the home run the command on its own keys and the copies. It stores the copies that changed, as
//     the deal's outcome. This one entry is the commit, and holds the client's request ID too.
//  3. Return has a lender take the changed copies and end the loan. A deal with no outcome is void, and changes nothing.
//  4. Forget deletes an outcome, once each lender that it changes has answered Return.
//  5. Cancel asks the home for the outcome. If there is none, the home will refuse the deal's Run.
//
// A [Borrower] sends the first four from the client's node. A [Keeper] at each group's leader holds the requests
// that need lent keys. It sends the last three for a loan or an outcome that is overdue, so nothing depends on the Borrower's survival.
//
// Only the home's log orders Run and Cancel, so a deal has one fate. A loan ends only on the home's word, or on that of a Borrower which
// knows that no Run can be logged. Run therefore sees present values, and whoever comes later sees its writes: each command takes effect
// at its Run, which is strict serializability. Clocks only decide when to ask the home, and which of two deals gives way.
//
// A read first tries to do without all this: see [kv.Peek].
//
// A deal's age is the date of its command's first try. A request that waits for a younger deal has that cancelled, and no Lend
// passes an older request for its keys. So lasting waits lead only to older requests: there is no deadlock, and the oldest finishes.
// While a home has no majority, the keys that are lent to it stay so. See journal/loans.md and test/model/loans.
//
// It has no I/O, clock or goroutine. It imports kv, entry, resp and cluster.
package loan
