# A31. Every turn of a node that had once been idle woke a second thread

**State:** fixed.

**How it showed.** In a profile of a quiet group, Go's own poller took 9% of the time, although no goroutine was waiting in it. It cost only processor time. No release had it.

**Cause.** `Bell.Doze` has an outer epoll instance, which Go watches, hear of the bell with `EPOLLONESHOT`. Linux ends such a watch when its event is collected, and Go only asks whether there is one.
So after the first doze, which every node has as it starts, each ring woke the loop and one of Go's threads.

**Fix.** The doze ends the watch itself.

**Test.** `go test ./internal/link -run AfterADoze`, which fails without the fix.

**Review.** None yet.
