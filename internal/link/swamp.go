package link

import "time"

// A search for a relay at least triples a link's packets. If all links share one deep queue, the searches can
// keep it so long that answers outlive the ledger's records. Every peer then seems silent, so the searches never end.
// A cut brings no answers at all, which tells the two apart. See journal/bugs/H32-searches-keep-a-shared-queue-full.md.

// swamp recognises that all of a node's links have seconds of delay.
type swamp struct {
	since, lastAt time.Duration // the first and last of a run of answers that outlived their records
	until         time.Duration
}

const (
	// swampProof is how long such a run must last. A process that was paused causes a short one.
	swampProof = 500 * time.Millisecond
	// swampDrain is the time allowed for the rest of the queue to drain, after the run.
	swampDrain = 5 * recordLife
)

// noteOutlived takes an answer that came after its packet's record had been dropped.
func (s *swamp) noteOutlived(now time.Duration) {
	if now-s.lastAt >= swampProof {
		s.since = now
	}
	if s.lastAt = now; now-s.since >= swampProof {
		s.until = now + swampDrain
	}
}

// noteAnswer takes any other answer. A prompt one shows that there is no queue which all links share.
func (s *swamp) noteAnswer(now time.Duration, prompt bool) {
	if s.since = now; prompt {
		s.until = now
	}
}

// swamped reports that the peer still answers, through a queue that a search could only lengthen.
func (p *peer) swamped(now time.Duration) bool {
	return p.answersGathered(now) || now < p.mesh.swamp.until && (now-p.outlivedAt < swampProof || now-p.routes.direct.arrivedAt <= p.patience())
}
