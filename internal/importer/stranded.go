package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A migration that was given up leaves keys on a server that does not serve their slot, where no client can read them.
// The counts show that only if few other keys expire meanwhile, so such keys are also looked for directly.

func (v survey) serves(address, key string) bool {
	at, _ := slices.BinarySearchFunc(v.slots, cluster.Slot([]byte(key)), func(r redis.ClusterSlot, slot int) int { return r.End - slot })
	return v.slots[at].Nodes[0].Addr == address
}

// checkForeignKeys takes keys that a server has listed, and counts those of other servers' slots. During a migration
// they can be read all the same. It reports those that cannot.
func (s *source) checkForeignKeys(ctx context.Context, v survey, address string, keys []string) error {
	foreign := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return v.serves(address, key) })
	if len(foreign) == 0 {
		return nil
	}
	s.foreignKeys[address] += int64(len(foreign))
	stranded, err := s.lacks(ctx, foreign)
	for _, key := range stranded {
		s.report.keyProblem(key, "it is on "+address+", which does not serve its slot; finish its migration")
	}
	return err
}

// hiddenKeys says if a server has more keys of others' slots than the last scan listed. Redis 8.8 leaves them out of a scan.
func (s *source) hiddenKeys(ctx context.Context, v survey) (disagreement string, _ error) {
	for address, about := range v.primaries {
		if !s.clustered || about["valkey_version"] != "" {
			continue
		}
		client := redis.NewClient(s.pinned(v).options(address))
		pipeline := client.Pipeline() // which the server runs at one go, with no expiry in between
		all, slots := pipeline.DBSize(ctx), pipeline.Do(ctx, "CLUSTER", "SLOT-STATS", "SLOTSRANGE", 0, slotCount-1)
		_, err := pipeline.Exec(ctx)
		_ = client.Close() // it has only read
		if hasCode(err, "ERR unknown subcommand") {
			continue // the command is older than the hiding
		} else if err != nil {
			return "", s.setback(err)
		}
		hidden := all.Val() - s.foreignKeys[address]
		for _, row := range array(slots.Val()) {
			hidden -= number(properties(at(array(row), 1))["key-count"])
		}
		if hidden > 0 {
			return fmt.Sprintf("%s had %d keys of slots that it does not serve, as after a migration that was given up", address, hidden), nil
		}
	}
	return "", nil
}
