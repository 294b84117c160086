package operations

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/compare"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// takeJob draws at random, and goes by the clock and by distances, so it shows whether replicas do those alike.
const takeJob = `
local job = redis.call('LPOP', KEYS[1])
local driver = redis.call('GEOSEARCH', KEYS[2], 'FROMLONLAT', -9.2, 38.7, 'BYRADIUS', 500, 'km', 'COUNT', 1, 'WITHDIST')[1]
redis.call('ZREM', KEYS[2], driver[1])
local ticket = redis.call('SPOP', KEYS[3])
redis.call('XADD', KEYS[4], '*', 'job', job, 'driver', driver[1], 'ticket', ticket)
return job .. ' ' .. driver[1] .. ' ' .. ticket`

func collectionContents(t *testing.T, c *lab.Cluster) (all []string) {
	connection := plainClient(t, c)
	for _, command := range [][]any{{"LRANGE", "{c}jobs", 0, -1}, {"ZRANGE", "{c}free", 0, -1, "WITHSCORES"}, {"SMEMBERS", "{c}tickets"}, {"XRANGE", "{c}trips", "-", "+"}} {
		value, err := connection.Do(t.Context(), command...).Result()
		must(t, err)
		all = append(all, fmt.Sprint(value))
	}
	return all
}

func TestCollectionsOutlastALeaderADiskAndTheirCluster(t *testing.T) {
	t.Parallel()
	const size, workers, jobsEach = 1000, 4, 150
	c := labtest.Start(t, lab.Options{Groups: 1, Direct: true})
	leader, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	others := slices.DeleteFunc(c.Nodes(), func(n *lab.Node) bool { return n == leader })
	connection := redisClient(t, c, others[0])
	_, err = connection.Pipelined(t.Context(), func(p redis.Pipeliner) error {
		for i := range size {
			p.RPush(t.Context(), "{c}jobs", fmt.Sprint("job", i))
			p.GeoAdd(t.Context(), "{c}free", &redis.GeoLocation{Name: fmt.Sprint("driver", i), Longitude: -9.3 + float64(i%37)/100, Latitude: 38.6 + float64(i)/5000})
			p.SAdd(t.Context(), "{c}tickets", fmt.Sprint(strings.Repeat("t", 1+i%300), i))
		}
		return nil
	})
	must(t, err)

	var group sync.WaitGroup
	taken := make(chan string, workers*jobsEach)
	for range workers {
		group.Go(func() {
			for range jobsEach {
				id := uuid.Must(uuid.NewV7()).String()
				for t.Context().Err() == nil {
					reply, err := connection.Do(t.Context(), "ONCE", id, "EVAL", takeJob, 4, "{c}jobs", "{c}free", "{c}tickets", "{c}trips").Text()
					if err == nil || strings.HasPrefix(err.Error(), "ERR") {
						taken <- reply
						break
					}
				}
			}
		})
	}
	seen := map[string]bool{}
	for i := range workers * jobsEach {
		if i == jobsEach {
			must(t, leader.Wipe())
		}
		for word := range strings.FieldsSeq(<-taken) {
			seen[word] = true
		}
	}
	group.Wait()
	if trips := connection.XLen(t.Context(), "{c}trips").Val(); len(seen) != 3*workers*jobsEach || trips != workers*jobsEach {
		t.Fatalf("%d jobs gave %d trips, and %d different jobs, drivers and tickets", workers*jobsEach, trips, len(seen))
	}

	must(t, leader.Start())
	must(t, c.WaitReady(t.Context()))
	must(t, c.WaitCaughtUp(t.Context()))
	if report := compareGroup(t, c); report.Verdict != compare.Agree {
		t.Fatalf("the replicas differ:\n%s", &report)
	}
	want, dir := collectionContents(t, c), filepath.Join(t.TempDir(), "backup")
	operate(t, c, "backup", "--out", dir)
	restored := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true})
	for _, n := range restored.Nodes() {
		must(t, restore(t, restored, n, dir))
	}
	for _, n := range restored.Nodes() {
		must(t, n.Start())
	}
	must(t, restored.WaitReady(t.Context()))
	if !slices.Equal(collectionContents(t, restored), want) {
		t.Error("the restored collections differ")
	}
}
