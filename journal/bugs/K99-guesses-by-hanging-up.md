# K99. A guesser who hangs up gets 10,000 guesses a second

**State:** partly fixed.

**How it showed.** A guesser that opened a connection for each guess, and did not wait for the answer, made about 10,000 guesses a second on
one node at `7b28c38`. That finds a weak password. One from `holdfast passgen` is out of reach.

**Cause.** A right password is answered at once, so silence tells the guesser that a guess was wrong. The delay of 250 ms holds back only
that connection.

**Fix.** With `4257be5`, once an address has tried 64 different wrong passwords, a right one from it waits 250 ms too, on both ports, until a minute passes with no
new guess. So silence tells nothing, and hanging up gains nothing. Such a right password is also counted as wrong, since anyone may read that count. A client that repeats an old password is not taken for a guesser.

Each open connection still gets four guesses a second, so a guesser who holds 2,500 gets as many as before. Nothing tells its connections from an honest client's at the same address. If that client must get in
within some time, each of the guesser's connections gets a guess in that time. A stricter limit would therefore let a guesser keep out all who share its address, and was not made.

**Cost.** The guarantees said that wrong passwords never delay a right one. That is no longer so at a guesser's address, where each login and each HTTP request with a password takes 250 ms. No limit on a guesser who hangs up can
avoid that. A node remembers up to 4,096 addresses.

**Test.** `go test ./internal/gateway ./internal/auth -run 'Guess|OldPassword'`. `TestAGuesserThatHangsUp` is the first reproduction, and failed before the fix. `TestAGuesserWithManyConnections` shows what is left, and is
expected to fail. The rate was not measured again.

**Review.** Nobody has yet tried to break the fix.
