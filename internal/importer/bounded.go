package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/redis/go-redis/v9"
)

// A server only samples the size of a collection, and any value may grow before it is read. So where a reply could
// make the source evict keys, a script makes each read there, and withholds a reply that is larger than was allowed for.
// A server evicts nothing while a script runs. One that refuses scripts is asked for exact sizes instead.
// See journal/bugs/N225-uneven-values-make-the-source-evict.md.

// boundedRead takes a number of bytes, and then a command.
const boundedRead = `local inexact = false
local function size(part)
	if type(part) == 'string' then return #part + 8 end
	if type(part) == 'number' and part >= 2^53 then inexact = true end
	local sum = 8
	if type(part) == 'table' then for _, inner in ipairs(part) do sum = sum + size(inner) end end
	return sum
end
local reply = redis.pcall(unpack(ARGV, 2))
local bytes = size(reply)
if bytes > tonumber(ARGV[1]) then return redis.error_reply(string.format('` + withheld + `', bytes)) end
if inexact then return redis.error_reply('` + inexact + `') end
return reply`

const withheld = "ERR a reply of %d bytes could make it evict keys; raise its maxmemory, or import its RDB file"

// inexact stands for a reply that is small enough, and has a number that Lua would round.
const inexact = "ERR inexact"

// mayEvictForReplies reports whether a server evicts keys, and has too little room to give all its data at once.
func (i info) mayEvictForReplies() bool {
	room, limited := i.room()
	return limited && i["maxmemory_policy"] != "noeviction" && room < roomPerByte*i.number("used_memory")
}

// boundReplies sets the source's largestReply, if a server of the survey needs one.
func (s *source) boundReplies(ctx context.Context, v survey) {
	s.largestReply = 0
	for _, primary := range v.primaries {
		if room, _ := primary.room(); primary.mayEvictForReplies() && (s.largestReply == 0 || int(room/2) < s.largestReply) {
			s.largestReply = int(room / 2)
		}
	}
	s.refusesScripts = s.largestReply > 0 && hasCode(s.Do(ctx, "EVAL_RO", "return 1", 0).Err(), "NOPERM", "ERR")
}

// admitWithoutScripts gives the exact bytes of a value that may be read. It marks one that may not.
func (s *source) admitWithoutScripts(v *value) (bytes int) {
	if v.kind == "string" || v.estimate <= heldBytes {
		return v.weight()
	} else if v.estimate <= s.largestReply {
		return v.estimate
	}
	v.unread = s.blame(errors.New("reading so large a value could make it evict keys; allow EVAL_RO, raise its maxmemory, or import its RDB file"))
	return 0
}

// exchangeBounded first allows each reply the size by which its value was admitted. It asks again for those
// that are larger, in pipelines of up to largestReply, of which the source is sent one at a time.
func (r *reading) exchangeBounded(ctx context.Context, commands []command, asked []question) ([]*redis.Cmd, error) {
	questionsAbout := map[*value]int{}
	for _, q := range asked {
		questionsAbout[q.value]++
	}
	outcomes, err := r.exchange(ctx, len(commands), func(i int) []command {
		v := asked[i].value
		return bounded(commands[i], 2*min(128+v.estimate, heldBytes)/max(2, questionsAbout[v]))
	})
	var larger []int
	for i, outcome := range outcomes {
		if size := withheldSize(outcome); size > 0 && size <= r.largestReply {
			larger = append(larger, i)
		}
	}
	for len(larger) > 0 && err == nil {
		count, sum := 0, 0
		for ; count < len(larger) && sum+withheldSize(outcomes[larger[count]]) <= r.largestReply; count++ {
			sum += withheldSize(outcomes[larger[count]])
		}
		var again []*redis.Cmd
		r.largeReplies.Lock()
		again, err = r.exchange(ctx, count, func(n int) []command {
			return bounded(commands[larger[n]], withheldSize(outcomes[larger[n]])+(r.largestReply-sum)/count) // it may have grown
		})
		r.largeReplies.Unlock()
		for n, outcome := range again {
			if outcomes[larger[n]] = outcome; count > 1 && withheldSize(outcome) > 0 && withheldSize(outcome) <= r.largestReply {
				larger = append(larger, larger[n])
			}
		}
		larger = larger[count:]
	}
	for i, outcome := range outcomes {
		if err == nil && hasCode(outcome.Err(), inexact) {
			var plain []*redis.Cmd
			plain, err = r.exchange(ctx, 1, func(int) []command { return commands[i : i+1] })
			copy(outcomes[i:], plain)
		}
	}
	return outcomes, err
}

// bounded wraps a read in boundedRead, unless its reply is sure to be small.
func bounded(read command, bytes int) []command {
	key := read[1]
	switch read[0] {
	case "TYPE", "MEMORY", "EXISTS", "PEXPIRETIME", "HPEXPIRETIME":
		return []command{read}
	case "XINFO":
		key = read[2]
	}
	return []command{slices.Concat(command{"EVAL_RO", boundedRead, 1, key, bytes}, read)}
}

// withheldSize is zero unless boundedRead has withheld the reply.
func withheldSize(outcome *redis.Cmd) (bytes int) {
	if err := outcome.Err(); err != nil {
		_, _ = fmt.Sscanf(err.Error(), withheld, &bytes) // any other error leaves it zero
	}
	return bytes
}
