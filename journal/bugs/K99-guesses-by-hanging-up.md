# K99. A guesser who hangs up gets 10,000 guesses a second

**State:** open.

**How it showed.** A guesser that opened a connection for each guess, and did not wait for the answer, made about 10,000 guesses a second on
one node at `7b28c38`. That finds a weak password. One from `holdfast passgen` is out of reach.

**Cause.** A right password is answered at once, so silence tells the guesser that a guess was wrong. The delay of 250 ms holds back only
that connection.

**Fix.** One was tried and undone. With `4257be5`, once an address had tried 64 different wrong passwords, a right one from it waited 250 ms too, so that silence told nothing.
That broke the promise that wrong passwords never delay a right one, and with it the promise that a write commits in 3 s. It also gained little: a guesser who held 2,500 connections open got as many guesses as before.
`4631409` undid it.

**No fix is possible** for the rate, while wrong passwords never delay or lock out a right one. A guess that happens to be right is, byte for byte, an honest client's login from the same address, so the node must answer it as quickly
as if there had been no guesser. The guesser waits that long and hangs up. So it gets as many guesses as the node would take honest logins.

- A hash that is costly for a wrong password, and remembered for a right one, changes nothing: the quick answer to the right one is the signal. If the right one must be hashed too, it waits behind the guesses.
- Refusing weak passwords leaves the rate as it is. It cannot know which passwords are on a guesser's list, and a node would refuse at its upgrade a file that works today.

**Cost.** None.

**Test.** `go test ./internal/gateway -run AGuesser`. `TestAGuesserThatHangsUp` shows the bug, and is expected to fail. `TestAGuesserCostsNoTime` failed with `4257be5`, and guards against another such fix.

**Review, by a model.** A reader who did not write `4257be5` staged a client at the guesser's address that sent a write right behind its password. The write needed nearly all of its time, as in a failover on slow links, and ended as `UNKNOWN`.

A second reader tried to break the argument with bounds on the checks of passwords, and could not. A bound for the node makes a right password wait behind the guesses. A bound for each address does so for whoever shares one with the guesser, as all do behind a load balancer.
To exempt an address that has logged in before gives a guesser there the full rate. And a node that restarts has no such record, so a stranger behind the same balancer could then keep every client out, which is worse than the bug. Nothing was built.

**What a user would see.** A weak password is found; one from `holdfast passgen` is not.

**What it takes, and how often.** An attacker opens a new connection for each guess, and gets about 10,000 guesses a second on each node.
