package libraries

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hibiken/asynq"
	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// No job may end as failed, and the ways out must work.
func TestBullMQWorksOffBacklogsThatItWouldTakeAtOnce(t *testing.T) {
	knownbug.Expect(t, "S403", refusedChores(t, "removeOldJobs", "recoverStalledJobs"))
}

func TestBullMQDrainsALongQueue(t *testing.T) {
	knownbug.Expect(t, "A1354", refusedChores(t, "drain"))
}

// refusedChores runs some of those in backlogs.cjs.
func refusedChores(t *testing.T, chores ...string) (symptom error) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true})
	ctx, stop := context.WithTimeout(t.Context(), 4*patience)
	defer stop()
	backlogs := program(ctx, c, "node", append([]string{"backlogs.cjs"}, chores...)...)
	backlogs.Stderr = t.Output()
	refusals, err := backlogs.Output()
	must(t, err)
	if len(refusals) > 0 {
		symptom = fmt.Errorf("%q", refusals)
	}
	return symptom
}

// refusals is a logger for asynq, which keeps the first warning of too much work.
type refusals chan string

func (r refusals) Warn(args ...any) {
	if text := fmt.Sprint(args...); strings.Contains(text, "too much work") && len(r) == 0 {
		r <- text
	}
}

func (refusals) Debug(...any) {}
func (refusals) Info(...any)  {}
func (refusals) Error(...any) {}
func (refusals) Fatal(...any) {}

// firstRecovery runs a worker until it has a task, or has been refused the list of those that a dead one held.
func firstRecovery(t *testing.T, client redis.UniversalClient) (refusal error) {
	refused, recovered := make(refusals, 8), make(chan struct{}, 100)
	server := asynq.NewServerFromRedisClient(client, asynq.Config{
		Queues: map[string]int{t.Name(): 1}, Logger: refused, DelayedTaskCheckInterval: 50 * time.Millisecond,
		RetryDelayFunc: func(int, error, *asynq.Task) time.Duration { return 0 },
	})
	must(t, server.Start(asynq.HandlerFunc(func(context.Context, *asynq.Task) error { recovered <- struct{}{}; return nil })))
	defer server.Shutdown()
	select {
	case text := <-refused:
		return errors.New(text)
	case <-recovered:
	case <-time.After(patience):
		t.Fatal("no task was recovered, and nothing was refused")
	}
	return nil
}

func TestAsynqRecoversLargeTasksOfADeadWorker(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true})
	client := redis.NewClient(&redis.Options{Addr: c.Nodes()[0].Client, Password: c.Password})
	t.Cleanup(func() { _ = client.Close() })
	key := func(list string) string { return fmt.Sprintf("asynq:{%s}:%s", t.Name(), list) }
	var ids []string
	for n := range 100 {
		task, err := asynq.NewClientFromRedisClient(client).Enqueue(asynq.NewTask(fmt.Sprint(n), make([]byte, 100_000), asynq.Queue(t.Name())))
		must(t, err)
		must(t, client.RPopLPush(t.Context(), key("pending"), key("active")).Err())
		must(t, client.ZAdd(t.Context(), key("lease"), redis.Z{Score: float64(n), Member: task.ID}).Err())
		ids = append(ids, task.ID)
	}
	symptom := firstRecovery(t, client)
	if symptom != nil { // the way out is to put most of the leases off
		for _, id := range ids[40:] {
			must(t, client.ZAddXX(t.Context(), key("lease"), redis.Z{Score: float64(time.Now().Add(5 * time.Minute).Unix()), Member: id}).Err())
		}
		must(t, firstRecovery(t, client))
	}
	knownbug.Expect(t, "S403", symptom)
}
