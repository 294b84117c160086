package kv

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/script"
)

// A script is all or nothing, and may hold its group only so long. So one that takes a whole backlog at once is refused
// for good once that is large, whatever the limit is, and nothing but a change to the script can help. An application
// cannot change its library's. So the node that a client talks to puts a bound on the few that are known to lack one.
//
// Each is a chore that its library repeats, and takes the rest next time. It is known by its own words and not by its
// hash, which changes with each release of the library. The log carries the changed source, so this needs no level.

// batching replaces one line of a script that has some other words too. It adds no line, since errors name them.
type batching struct{ sign, line, bounded string }

var batchings = []batching{
	{ // BullMQ, as it completes a job, removes all the old ones that it is not to keep.
		sign:    `rcall("ZREMRANGEBYRANK", targetSet, 0, -(maxCount + 1))`,
		line:    `local function removeJobsByMaxCount(maxCount, targetSet, prefix)`,
		bounded: `local function removeJobsByMaxCount(maxCount, targetSet, prefix) maxCount = math.max(maxCount, rcall("ZCARD", targetSet) - 500)`,
	},
	{ // BullMQ searches the list of active jobs for each marked one that has lost its lock. It then marks all that are still active.
		sign: `local jobKey = queueKeyPrefix .. jobId`,
		line: `local stalling = rcall('SMEMBERS', stalledKey)`,
		bounded: `local stalling, batch = {}, math.min(1000, 2e6 / (1 + rcall('LLEN', activeKey))) ` +
			`for _, id in ipairs(rcall('SRANDMEMBER', stalledKey, 16000)) do ` +
			`if rcall('EXISTS', queueKeyPrefix .. id .. ':lock') == 0 then stalling[#stalling + 1] = id end ` +
			`if #stalling >= batch then break end end`,
	},
	{ // asynq lists the tasks whose leases have expired.
		sign:    "local ids = redis.call(\"ZRANGEBYSCORE\", KEYS[1], \"-inf\", ARGV[1])\nfor _, id in ipairs(ids) do\n\tlocal key = ARGV[2] .. id\n\tlocal v = redis.call(\"HGET\", key, \"msg\")\n\tif v then\n\t\ttable.insert(res, v)\n\tend\nend\nreturn res\n",
		line:    "for _, id in ipairs(ids) do\n",
		bounded: "local size = 0 for _, id in ipairs(ids) do size = size + #(res[#res] or '') if size > 4e6 or #res == 2000 then break end\n",
	},
}

// inBatches returns the source itself unless it is one of those.
func inBatches(source []byte) []byte {
	for _, b := range batchings {
		before, after, found := bytes.Cut(source, []byte(b.line))
		if found && bytes.Contains(source, []byte(b.sign)) && !bytes.Contains(after, []byte(b.line)) && len(source)+len(b.bounded) <= script.MaxSource {
			return slices.Concat(before, []byte(b.bounded), after)
		}
	}
	return source
}
