# X42. Clients that hang up and retry cut an overloaded cluster's goodput

**State:** open.

**How it showed.** On one core [goodput fell to between 7 and 60%](../one-overload-design.md).

**Cause.** The nodes spend their time on new connections, and on requests whose clients have gone.

**What was tried.** Serving the newest waiter first gained nothing, and accepting slowly made goodput swing. With [the lobby](../lobby.md), it was 61 to 83% on three to six cores.

**Left to try.** Letting the kernel drop new connections was about ten points better on nodes with cores of their own, but drops operators' connections too. It would need a port of their own.

**Test.** `TestImpatientClientsLeaveMostOfTheGoodput` in `internal/lab/scenario` is marked. On two cores its goodput was 56%.
