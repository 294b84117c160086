# A30. A blocking pop takes an element for a client whose hang-up cannot arrive

**State:** fixed.

**How it showed.** A client sent `BLPOP` with 200 KB behind it, and closed. The next push was popped for it, and lost. No release had it.

**Cause.** A node does not read behind a blocked command, so the socket fills. The end of a connection comes after its last byte, and so stays in the client's kernel.

**Fix.** Before a pop that has waited, the node peeks at the socket. If 32 KiB or more is unread, it cannot know that the client is there. The command gets an error
and takes nothing, and the connection closes, since the commands behind it might pop too.

**Other ways.** Reading on into memory, as Redis does, needs a bound too and the same refusal past it, and a buffer beneath TLS. A byte sent as a probe would draw a reset, but RESP has no byte that means nothing.

**Cost.** A live client that pipelines that much behind a pop that waits is refused. One whose element is there at once is not.

**Test.** `go test ./test/clients -run PiledUp`. Without the fix, both clients that sent 1 MiB pop.

**Review.** None yet.
