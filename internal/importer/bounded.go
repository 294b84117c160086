package importer

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/redis/go-redis/v9"
)

// A server only samples the size of a collection, and any value may grow before it is read. So if the source
// may evict keys, a script makes each read there, and withholds a reply that is larger than was allowed for.
// A server evicts nothing while a script runs. No plain command bounds a reply in bytes, so one that refuses scripts is not read.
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

// mayEvict reports whether a server evicts keys when it is full. No amount of room rules that out
// for a reply, since a compressed list gives up to ninety times its size, and a stream far more.
func (i info) mayEvict() bool {
	_, limited := i.room()
	return limited && i["maxmemory_policy"] != "noeviction"
}

// boundReplies sets the source's largestReply, if a server of the survey needs one.
func (s *source) boundReplies(ctx context.Context, v survey) error {
	s.largestReply = 0
	for _, primary := range v.primaries {
		if room, _ := primary.room(); primary.mayEvict() && (s.largestReply == 0 || int(room/2) < s.largestReply) {
			s.largestReply = int(room / 2)
		}
	}
	if s.largestReply == 0 {
		return nil
	}
	if err := s.Do(ctx, "EVAL_RO", "return 1", 0).Err(); hasCode(err, "NOPERM", "ERR") {
		return s.blame(fmt.Errorf("it may evict keys to make room for a reply, and refuses the script that prevents that (%w); "+
			"allow EVAL_RO, set its maxmemory-policy to noeviction, or import its RDB file", err))
	}
	return nil
}

// scanPage asks for fewer keys if their names would take too much of the room.
func (s *source) scanPage(ctx context.Context, primary *redis.Client, cursor uint64) (keys []string, next uint64, err error) {
	if s.largestReply == 0 {
		return primary.Scan(ctx, cursor, "", pageSize).Result()
	}
	for count := pageSize; ; count = max(1, count/6) {
		page := primary.Do(ctx, "EVAL_RO", boundedRead, 0, s.budget/2, "SCAN", cursor, "COUNT", count)
		if withheldSize(page) > 0 && count > 1 {
			continue
		} else if page.Err() != nil {
			return nil, 0, page.Err()
		}
		next, err = strconv.ParseUint(text(at(array(page.Val()), 0)), 10, 64)
		return texts(at(array(page.Val()), 1)), next, err
	}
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
	case "TYPE", "MEMORY", "EXISTS", "PEXPIRETIME", "HPEXPIRETIME", "SPEXPIRETIME":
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
