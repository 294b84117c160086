package libraries

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/hibiken/asynq"
	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// finishedJobs has the name of each job that a worker has done.
type finishedJobs struct{ sync.Map }

func (f *finishedJobs) await(t *testing.T, names ...string) {
	t.Helper()
	// If the reply that hands out a job is lost, asynq takes up to two minutes to hand it out again.
	for deadline := time.Now().Add(2 * patience); len(names) > 0; {
		if _, done := f.Load(names[0]); done {
			names = names[1:]
		} else if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatalf("job %q was never done", names[0])
		}
	}
}

// startAsynq runs a worker that fails its first try at a job named flaky.
func startAsynq(t *testing.T, client redis.UniversalClient, done *finishedJobs) (enqueue func(name string, options ...asynq.Option) error) {
	const soon = 50 * time.Millisecond
	server := asynq.NewServerFromRedisClient(client, asynq.Config{
		Queues: map[string]int{t.Name(): 1}, TaskCheckInterval: soon, DelayedTaskCheckInterval: soon, LogLevel: asynq.FatalLevel,
		RetryDelayFunc: func(int, error, *asynq.Task) time.Duration { return 0 },
	})
	must(t, server.Start(asynq.HandlerFunc(func(ctx context.Context, task *asynq.Task) error {
		if retries, _ := asynq.GetRetryCount(ctx); task.Type() == "flaky" && retries == 0 {
			return errors.New("it failed")
		}
		done.Store(task.Type(), true)
		return nil
	})))
	t.Cleanup(server.Shutdown)
	return func(name string, options ...asynq.Option) error {
		_, err := asynq.NewClientFromRedisClient(client).Enqueue(asynq.NewTask(name, nil, asynq.Queue(t.Name())), options...)
		return err
	}
}

func testAsynq(t *testing.T, client redis.UniversalClient) {
	var done finishedJobs
	enqueue, inspector := startAsynq(t, client, &done), asynq.NewInspectorFromRedisClient(client)
	must(t, errors.Join(enqueue("plain"), enqueue("flaky"), enqueue("delayed", asynq.ProcessIn(100*time.Millisecond))))
	done.await(t, "plain", "flaky", "delayed")
	for _, want := range []error{nil, asynq.ErrDuplicateTask} {
		if err := enqueue("unique", asynq.Unique(time.Hour), asynq.ProcessIn(time.Hour)); !errors.Is(err, want) {
			t.Fatalf("a unique job got %v; want %v", err, want)
		}
	}
	if info, err := inspector.GetQueueInfo(t.Name()); err != nil || info.Scheduled != 1 || info.FailedTotal != 1 {
		t.Fatalf("the queue is %+v: %v", info, err)
	}
	_, err := inspector.RunAllScheduledTasks(t.Name())
	must(t, err)
	done.await(t, "unique")
}

// startGroup runs a consumer that also claims what a lost reply has left pending.
func startGroup(t *testing.T, client redis.UniversalClient, done *finishedJobs) (enqueue func(name string) error) {
	ctx := t.Context()
	must(t, client.XGroupCreateMkStream(ctx, "jobs", "workers", "$").Err())
	var consumer sync.WaitGroup
	t.Cleanup(consumer.Wait)
	consumer.Go(func() {
		for ctx.Err() == nil {
			jobs, _ := client.XAutoClaim(ctx, &redis.XAutoClaimArgs{Stream: "jobs", Group: "workers", Consumer: "ann", MinIdle: time.Second, Start: "0"}).Val()
			for _, stream := range client.XReadGroup(ctx, &redis.XReadGroupArgs{Group: "workers", Consumer: "ann", Streams: []string{"jobs", ">"}, Block: time.Second}).Val() {
				jobs = append(jobs, stream.Messages...)
			}
			for _, job := range jobs {
				done.Store(job.Values["name"], true)
				client.XAck(ctx, "jobs", "workers", job.ID)
			}
		}
	})
	return func(name string) error {
		return client.XAdd(ctx, &redis.XAddArgs{Stream: "jobs", Values: []string{"name", name}}).Err()
	}
}

func TestNoAcknowledgedJobIsLostWhileLeadersAreKilled(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true})
	var done finishedJobs
	client := redis.NewClient(&redis.Options{Password: c.Password, Dialer: dialAnyOf(c)})
	t.Cleanup(func() { client.Close() })
	toAsynq, toGroup := startAsynq(t, client, &done), startGroup(t, client, &done)
	enqueueWhileLeadersAreKilled(t, c, &done, func(i int, name string) error {
		if i%2 == 0 {
			return toAsynq(name)
		}
		return toGroup(name)
	})
}

// enqueueWhileLeadersAreKilled adds jobs through three failovers, and waits until each that was acknowledged is done.
func enqueueWhileLeadersAreKilled(t *testing.T, c *lab.Cluster, done *finishedJobs, enqueue func(i int, name string) error) {
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	acknowledged := make(chan string, 1<<20)
	go func() {
		defer close(acknowledged)
		for i := 0; ctx.Err() == nil; i++ {
			if name := fmt.Sprint(i); enqueue(i, name) == nil {
				acknowledged <- name
			}
		}
	}()
	awaitSome := func() {
		for enough := len(acknowledged) + 100; len(acknowledged) < enough; time.Sleep(10 * time.Millisecond) {
			must(t, ctx.Err())
		}
	}
	for range 3 {
		awaitSome()
		must(t, c.WaitReady(ctx))
		leader, _, err := c.Leader(ctx, 0)
		must(t, err)
		must(t, leader.Kill())
		awaitSome()
		must(t, leader.Start())
	}
	stop()
	t.Logf("about %d jobs were acknowledged", len(acknowledged))
	for name := range acknowledged {
		done.await(t, name)
	}
}

// dialAnyOf stands in for a load balancer.
func dialAnyOf(c *lab.Cluster) func(context.Context, string, string) (net.Conn, error) {
	return func(_ context.Context, network, _ string) (conn net.Conn, err error) {
		for _, n := range c.Nodes() {
			if conn, err = net.Dial(network, n.Client); err == nil {
				break
			}
		}
		return conn, err
	}
}
