# K99. A guesser who hangs up gets 10,000 guesses a second

**State:** open.

**How it showed.** A guesser that opened a connection for each guess, and did not wait for the answer, made about 10,000 guesses a second on
one node at `7b28c38`. That finds a weak password. One from `holdfast passgen` is out of reach.

**Cause.** A right password is answered at once, so silence tells the guesser that a guess was wrong. The delay of 250 ms holds back only
that connection.

**Fix.** None was tried. Any limit on guesses must delay the check of a right password too, and the guarantees say that wrong passwords
never delay a right one. Left to try: a limit on checks for each address that has lately given wrong passwords. It would delay honest
clients at a guesser's address, or at that of a client with an old password, so it must pace them and never lock them out.

**Cost.** None.

**Test.** `go test ./internal/gateway -run GuesserThatHangsUp`, which is expected to fail. The rate was not measured again.

**Review.** There is no fix to review.
