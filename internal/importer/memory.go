package importer

import (
	"context"
	"errors"
	"fmt"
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
	if err := s.askServersOf(ctx, share, s.checkRoom); err != nil {
		return err
	}
	return s.askEach(ctx, share, wanted, keyReader.read)
}

// checkRoom gives a setback if a server has filled up, or been given a limit, since the budget was set.
func (s *source) checkRoom(now info) error {
	room, limited := now.room()
	needed := s.budget * roomPerByte / 2
	if now.mayEvict() {
		needed = max(needed, s.budget+s.largestReply)
	}
	if limited && (!s.hasMemoryLimit || room < int64(needed)) || now.mayEvict() && s.largestReply == 0 {
		return setback{errors.New("the source has less free memory than it had")}
	}
	return nil
}

// checkEvictions fails if a server has evicted keys since this run first met it. They may not have been copied.
func (s *source) checkEvictions(ctx context.Context, v survey) error {
	for address, primary := range v.primaries {
		if origin, err := s.origin(ctx, address, primary); err == nil { // nothing is verified without it
			primary = origin
		}
		process, count := primary["run_id"], primary.number("evicted_keys")
		if before, met := s.evicted[process]; met && count > before {
			return fmt.Errorf("the source %s has evicted %d keys during the import. The copies that Holdfast has were kept. "+
				"Raise its maxmemory and resume; the import will then say whether any of them is the only one", address, count-before)
		}
		s.evicted[process] = count
	}
	return nil
}
