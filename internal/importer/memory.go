package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/redis/go-redis/v9"
)

// A server counts the replies that wait for a client against its maxmemory. Past that it evicts keys, or refuses
// its applications' writes. So the import asks only for what the source has room for.
const (
	// leastRoom holds the import's connections, and the reply for the longest string that the target can take.
	leastRoom = 4 << 20

	// roomPerByte allows for a server's estimates of sizes being low.
	roomPerByte = 4
)

// room gives the memory that a server may still take. A replica leaves eviction to its primary.
func (i info) room() (bytes int64, limited bool) {
	limit := i.number("maxmemory")
	return limit - i.number("used_memory") + i.number("mem_not_counted_for_evict"), limit > 0 && !i.isReplica()
}

// readBudget gives the bytes that may be asked of the source at a time.
func (v survey) readBudget() (int, error) {
	budget := int64(2 * workers * shareBytes)
	for address, primary := range v.primaries {
		if room, limited := primary.room(); limited && room < leastRoom {
			return 0, fmt.Errorf("the source %s is within %d MiB of its maxmemory, so reading it could make it evict keys or refuse writes; "+
				"raise its maxmemory, or import its RDB file", address, leastRoom>>20)
		} else if limited {
			budget = min(budget, room/roomPerByte)
		}
	}
	return int(budget), nil
}

// read fills in the wanted values. Workers wait for each other if the source has little room.
func (s *source) read(ctx context.Context, share []*rewrite) error {
	size := 0
	for _, w := range share {
		size += w.want.weight()
	}
	taken := int64(min(size, s.budget))
	if err := s.inFlight.Acquire(ctx, taken); err != nil {
		return err
	}
	defer s.inFlight.Release(taken)
	return s.askEach(ctx, share, wanted, keyReader.read)
}

// losses counts the events by which a server drops keys that no client has named.
func (i info) losses() int64 {
	count := i.number("evicted_keys")
	for _, name := range []string{"flushall", "flushdb", "swapdb"} {
		var calls int64
		_, _ = fmt.Sscanf(i["cmdstat_"+name], "calls=%d", &calls) // one that was never called has no line
		count += calls
	}
	return count
}

// confirmHistory comes between reading keys and replacing their copies. It gives a setback if their servers have
// lost data since they were surveyed, since the copies may then be all that is left.
func (s *source) confirmHistory(ctx context.Context, writes []*rewrite) error {
	var asked []redis.Cmdable
	for _, w := range writes {
		if w.have.absent() {
			continue
		}
		var primary redis.Cmdable = s.UniversalClient
		if router, clustered := primary.(*redis.ClusterClient); clustered {
			var err error
			if primary, err = router.MasterForKey(ctx, w.key); err != nil {
				return s.setback(err)
			}
		}
		if slices.Contains(asked, primary) {
			continue
		}
		asked = append(asked, primary)
		if now, err := askInfo(ctx, primary); err != nil {
			return s.setback(err)
		} else if !slices.Contains(s.histories, now.history()) {
			return setback{fmt.Errorf("the server of key %q was flushed or replaced, or has evicted keys", w.key)}
		}
	}
	return nil
}

// checkEvictions fails if a server has evicted keys since this run first met it. They may not have been copied.
func (s *source) checkEvictions(v survey) error {
	for address, primary := range v.primaries {
		process, count := primary["run_id"], primary.number("evicted_keys")
		if before, met := s.evicted[process]; met && count > before {
			return fmt.Errorf("the source %s has evicted %d keys during the import. The copies that Holdfast has were kept. "+
				"Raise its maxmemory and resume, or import its RDB file", address, count-before)
		}
		s.evicted[process] = count
	}
	return nil
}
