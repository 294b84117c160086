package importer

import (
	"context"
	"fmt"
	"net"
	"time"
)

// A pass that overlooks keys finds no difference in them. So it verifies nothing unless it has read as many
// keys as the source counts.

// A census is a number of keys.
type census struct {
	all     int64
	lasting int64 // those without a TTL, whose number stays the same while others expire; -1 if it is not known
}

// countKey takes the deadline of a key that the server has. Its value may yet prove empty: a hash whose last
// field has expired is still a key to the server.
func (s *server) countKey(deadline int64) {
	if s.found.Add(1); deadline == 0 {
		s.lasting.Add(1)
	}
}

// takeCount gives the keys that were read since it was last called.
func (s *server) takeCount() census { return census{all: s.found.Swap(0), lasting: s.lasting.Swap(0)} }

// census counts the keys of the database that is being copied.
func (s *source) census(ctx context.Context, v survey) (c census, _ error) {
	if s.holdfast { // a node's INFO covers only the groups that it leads
		all, err := s.Do(ctx, "DBSIZE", "ALL").Int64()
		return census{all: all, lasting: -1}, s.setback(err)
	}
	for _, primary := range v.primaries {
		own := primary.databases()[s.endpoint.database]
		c.all, c.lasting = c.all+own.all, c.lasting+own.lasting
	}
	return c, nil
}

// miscount says how the keys that a pass has found disagree with the source's counts, if they do. With no writes
// those can only fall, so what was found must lie between the counts from before the pass and after it.
func (s *source) miscount(ctx context.Context, before, found census) (disagreement string, _ error) {
	for waited := false; ; waited = true {
		v, err := s.survey(ctx)
		if err != nil {
			return "", err
		}
		after, err := s.census(ctx, v)
		switch {
		case err != nil:
			return "", err
		case found.all < after.all || found.all > before.all:
			disagreement = fmt.Sprintf("%d keys were found where the source counts %d", found.all, after.all)
		case after.lasting >= 0 && (found.lasting < after.lasting || found.lasting > before.lasting):
			disagreement = fmt.Sprintf("%d keys without a TTL were found where the source counts %d", found.lasting, after.lasting)
		case after.all != before.all:
			return s.hiddenKeys(ctx, v)
		default:
			return "", nil
		}
		if waited {
			return disagreement, nil
		}
		if err := s.awaitExpiry(ctx, v); err != nil {
			return "", err
		}
	}
}

// awaitExpiry lets the source remove the keys that have expired, which it counts until then. A primary removes those
// that a scan meets, but a replica only hides them, so its primary is scanned too. Holdfast needs a second.
func (s *source) awaitExpiry(ctx context.Context, v survey) error {
	for _, about := range v.primaries {
		for chain := 0; about.isReplica() && chain < longestChain; chain++ {
			primary := net.JoinHostPort(about["master_host"], about["master_port"])
			var err error
			if about, err = s.infoAt(ctx, primary); err != nil {
				return s.setback(err)
			} else if about.isReplica() {
				continue
			}
			if err := s.scanPrimary(ctx, s.endpoint.options(primary), func([]string) error { return nil }); err != nil {
				return err
			}
		}
	}
	return sleep(ctx, time.Second)
}
