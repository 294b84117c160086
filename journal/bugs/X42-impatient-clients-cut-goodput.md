# X42. Clients that hang up and retry cut an overloaded cluster's goodput

**State:** open.

**How it showed.** On one core [goodput fell to between 7 and 60%](../one-overload-design.md).

**Cause.** The nodes spend their time on new connections, and on requests whose clients have gone.

**What was tried.** Serving the newest waiter first gained nothing, and accepting slowly made goodput swing. With [the lobby](../lobby.md), it was 61 to 83% on three to six cores.

**Left to try.** Letting the kernel drop new connections was about ten points better on nodes with cores of their own, but drops operators' connections too. It would need a port of their own.
By reading, a newcomer that leaves the accept queue is also made into one of Go's connections, and at once back into a bare socket. In a profile of [a crowd of TLS clients](../tls-crowds.md), those two steps took 12% of the node's time. Without TLS both could go.

**Test.** `TestImpatientClientsLeaveMostOfTheGoodput` in `internal/lab/scenario` is marked. On two cores its goodput was 56%, and on three 73%, in a run whose lab was itself short of processors.

**What a user would see.** In a surge, the cluster serves only about two thirds of its capacity.

**What it takes, and how often.** The load is three times the capacity, processors are few, and clients give up after 500 ms and connect again.
