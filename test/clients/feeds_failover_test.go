package clients

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// Clients that wait at the other nodes, one of them outside the group, keep their connections and their places.
func TestWaitingClientsOutliveTheLeader(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 4, Replicas: 3, Groups: 1, Direct: true})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	leader, _, err := c.Leader(ctx, 0)
	must(t, err)
	var readers, poppers, subscribers []rawClient
	var writer *redis.Client
	for _, n := range c.Nodes() {
		if n == leader {
			continue
		}
		reader, popper, subscriber := dialRaw(t, c, n), dialRaw(t, c, n), dialRaw(t, c, n)
		reader.send("XREAD BLOCK 0 STREAMS events 0")
		popper.send("BLPOP jobs 0")
		subscriber.send("SUBSCRIBE news")
		subscriber.expect("subscribe news 1")
		readers, poppers, subscribers = append(readers, reader), append(poppers, popper), append(subscribers, subscriber)
		if writer == nil {
			writer = redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password})
			defer writer.Close()
		}
	}
	time.Sleep(settle)
	must(t, leader.Kill())
	for writer.Set(ctx, "led", 1, 0).Err() != nil {
		must(t, ctx.Err())
	}
	must(t, writer.Do(ctx, "XADD", "events", "1-1", "f", "v").Err())
	must(t, writer.RPush(ctx, "jobs", "job", "job", "job", "left").Err())
	must(t, writer.Publish(ctx, "news", "text").Err())
	for i := range readers {
		readers[i].expect("events 1-1 f v")
		poppers[i].expect("jobs job")
		subscribers[i].expect("message news text")
	}
	if left := writer.LRange(ctx, "jobs", 0, -1).Val(); fmt.Sprint(left) != "[left]" {
		t.Errorf("the queue has %v", left)
	}
}
