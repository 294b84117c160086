package kv

import (
	"strconv"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// These scripts give the commands that BullMQ's do. It takes 1,000 jobs at a time, and cannot be told to take fewer.
const (
	addJob = `local id, priority, data = unpack(ARGV)
redis.call('HSET', '{q}' .. id, 'name', 'job', 'data', data, 'opts', '{"delay":1000,"attempts":0}', 'timestamp', 1800000000000, 'delay', 1000, 'priority', priority)
redis.call('XADD', '{q}events', '*', 'event', 'delayed', 'jobId', id, 'delay', 1800000001000)
return redis.call('ZADD', KEYS[1], id, id)`

	promoteJobs = `local ids = redis.call('ZRANGEBYSCORE', KEYS[1], 0, 'inf', 'LIMIT', 0, 1000)
redis.call('ZREM', KEYS[1], unpack(ids))
for _, id in ipairs(ids) do
  local priority = tonumber(redis.call('HGET', '{q}' .. id, 'priority'))
  if priority == 0 then redis.call('LPUSH', '{q}wait', id)
  else redis.call('ZADD', '{q}prioritized', priority * 4294967296 + redis.call('INCR', '{q}pc') % 4294967296, id) end
  redis.call('XADD', '{q}events', '*', 'event', 'waiting', 'jobId', id, 'prev', 'delayed')
  redis.call('HSET', '{q}' .. id, 'delay', 0)
end
return #ids`

	removeJobs = `local ids = redis.call('ZREVRANGEBYSCORE', KEYS[1], 'inf', 0, 'LIMIT', 0, 1000)
for _, id in ipairs(ids) do
  local job = '{q}' .. id
  redis.call('HMGET', job, 'parentKey', 'deid')
  redis.call('DEL', job, job .. ':logs', job .. ':dependencies', job .. ':processed', job .. ':failed', job .. ':unsuccessful')
end
return redis.call('ZREM', KEYS[1], unpack(ids))`
)

func (g *group) addJobs(count, priorities, bytes int) {
	for id := range count {
		g.do("EVAL", addJob, "1", "{q}jobs", strconv.Itoa(id), strconv.Itoa(min(1+id%7, priorities)), strings.Repeat("x", bytes))
	}
}

// The script that finishes a job may remove a batch and promote another. Hashes of nearly 4 KiB cost the most.
func TestAScriptTakesTwoThousandJobsAtOnce(t *testing.T) {
	const finishJob = "return (function() " + removeJobs + " end)() + (function() " + promoteJobs + " end)()"
	for _, c := range []struct{ priorities, bytes int }{{0, 1000}, {7, 10}, {7, 3900}, {7, 8000}} {
		g := newGroup(t)
		g.addJobs(2000, c.priorities, c.bytes)
		if got := g.do("EVAL", finishJob, "1", "{q}jobs"); !strings.HasSuffix(got, "2000") {
			t.Errorf("%+v: got %s", c, got)
		}
		t.Logf("%+v: %d%% of the limit", c, 100*g.machine.alone.Spent()/(work.Max+work.MaxExtension))
	}
}

func TestWhatTheExtensionForScriptsLeavesOut(t *testing.T) {
	for _, c := range []struct {
		at     level.Level
		source string
		limit  int
	}{
		{level.Fourth, "while true do redis.call('GET', KEYS[1]) end", work.Max},
		{level.Fifth, "while true do redis.call('GET', KEYS[1]) end", work.Max + work.MaxExtension},
		{level.Fifth, "while true do end", work.Max},
		{level.Fifth, "redis.call('SET', KEYS[1], ('x'):rep(2^20)) for i = 1, 16 do redis.call('COPY', KEYS[1], KEYS[1] .. i) end", 2 * work.Max},
	} {
		g := newGroupAt(t, c.at)
		got := g.do("EVAL", c.source, "1", "{q}")
		if spent := g.machine.alone.Spent(); !strings.Contains(got, "too much work") || spent > c.limit+4<<20 || len(g.records()) > 0 {
			t.Errorf("%+v: got %s for %d", c, got, spent)
		}
	}
}
