package importer

import (
	"context"
	"fmt"
	"net"
	"time"
)

// longestChain bounds the replicas of replicas that are followed to their primary.
const longestChain = 8

func (i info) isReplica() bool { return i["role"] == "slave" }

// origin gives the INFO of the primary that takes a server's writes, which is the server's own unless it is a
// replica. A replica cannot tell what it lacks: its link counts as up for a minute after it is cut.
func (s *source) origin(ctx context.Context, address string, about info) (_ info, err error) {
	const advice = "so it may lack the last writes; mend that and resume, or resume from the primary with --new-source"
	for chain := 0; about.isReplica(); chain++ {
		primary := net.JoinHostPort(about["master_host"], about["master_port"])
		if about["master_link_status"] != "up" || chain == longestChain {
			return nil, fmt.Errorf("not verified: the source %s is a replica whose link to its primary is down, %s", address, advice)
		}
		history := about["master_replid"]
		if about, err = s.infoAt(ctx, primary); err != nil {
			return nil, fmt.Errorf("not verified: the source %s is a replica whose primary %s cannot be asked (%w), %s", address, primary, err, advice)
		} else if about["master_replid"] != history {
			return nil, fmt.Errorf("not verified: the source %s is a replica, and %s is not its primary as seen from here, %s", address, primary, advice)
		}
	}
	return about, nil
}

// origins gives the origin of each server of a survey, once that server has all that its origin had.
func (s *source) origins(ctx context.Context, v survey) (map[string]info, error) {
	origins := map[string]info{}
	for address, about := range v.primaries {
		origin, err := s.origin(ctx, address, about)
		if err != nil {
			return nil, err
		}
		origins[address] = origin
		if err := s.awaitOrigin(ctx, address, about, origin); err != nil {
			return nil, err
		}
	}
	return origins, nil
}

// awaitOrigin waits until a server has all that its origin had when it gave that INFO.
func (s *source) awaitOrigin(ctx context.Context, address string, about, origin info) (err error) {
	const offset = "master_repl_offset"
	for began := time.Now(); about.number(offset) < origin.number(offset); {
		if err := s.waitOut(ctx, fmt.Errorf("the replica %s is behind its primary", address), began, 50*time.Millisecond); err != nil {
			return err
		}
		if about, err = s.infoAt(ctx, address); err != nil {
			return s.setback(err)
		}
	}
	return nil
}
