package session

import (
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// dispatchAcrossGroups starts SCAN, DBSIZE or FLUSHALL. They cover the whole
// cluster from any node, as a plain client expects. A cluster client sends them
// to every node it knows, which is harmless for FLUSHALL, and allowed for SCAN,
// which may always repeat a key. A node's own share would be worse: a scan would
// miss keys whenever the slot map changed.
//
// Only DBSIZE would come out wrong, since cluster clients add up the answers. They send the same bytes as
// plain ones, so wherever the map may name several nodes it is refused, unless it says ALL.
func (s *Session) dispatchAcrossGroups(spec *kv.Spec, args [][]byte) {
	cluster := s.host.Cluster()
	if spec.Name == "scan" {
		if s.grant.Rules.HidesKeys() {
			args = kv.WithDrawnCount(args, uint64(s.host.Jitter(time.Hour)))
		}
		data, refusal := kv.PrepareScan(args, cluster.Slots.GroupOf)
		s.submitUnless(refusal, data, s.scanWithin(s.grant.Rules, data))
		return
	}
	saysAll := spec.Name == "dbsize" && len(args) == 2 && is(args[1], "all")
	if saysAll {
		args = args[:1]
	}
	data, refusal := kv.Prepare(args)
	if spec.Name == "dbsize" && refusal == nil && !saysAll && cluster.SharesZone {
		refusal = errorf("ERR every node counts the whole cluster, and a cluster client would add the counts up; send DBSIZE ALL to one node")
	}
	if spec.Write && !s.options.AllowFlushAll {
		refusal = errorf("ERR FLUSHALL is turned off; start the node with --allow-flushall to turn it on")
	}
	s.submitUnless(refusal, data, func(r *request) { s.beginTally(r, data, nil) })
}

func (s *Session) submitUnless(refusal []byte, data kv.Request, task task) {
	if refusal != nil {
		s.reply(refusal)
	} else {
		s.submit(&request{data: data, task: task})
	}
}
