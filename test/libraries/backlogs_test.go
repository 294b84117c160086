package libraries

import (
	"fmt"
	"testing"

	"github.com/hibiken/asynq"
	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// These fail if a release of a library rewords a script that internal/kv bounds.

func TestBullMQWorksOffBacklogsThatItWouldTakeAtOnce(t *testing.T) {
	labtest.FullOnly(t)
	runProgram(t, labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true}), []string{"node", "-e", "require('bullmq')"}, "backlogs.cjs")
}

func TestAsynqRecoversLargeTasksOfADeadWorker(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true})
	client := redis.NewClient(&redis.Options{Addr: c.Nodes()[0].Client, Password: c.Password})
	t.Cleanup(func() { _ = client.Close() })
	key := func(list string) string { return fmt.Sprintf("asynq:{%s}:%s", t.Name(), list) }
	for n := range 100 {
		task, err := asynq.NewClientFromRedisClient(client).Enqueue(asynq.NewTask(fmt.Sprint(n), make([]byte, 100_000), asynq.Queue(t.Name())))
		must(t, err)
		must(t, client.RPopLPush(t.Context(), key("pending"), key("active")).Err())
		must(t, client.ZAdd(t.Context(), key("lease"), redis.Z{Score: float64(n), Member: task.ID}).Err())
	}
	var done finishedJobs
	startAsynq(t, client, &done)
	done.await(t, "0", "39") // it recovers more each minute
}
