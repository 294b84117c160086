package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// These leave room for the largest entry to be tried, and for the reply's headers.
const maxStreamPageWork, maxStreamPageBytes = work.Max * 2 / 3, MaxReply - 1<<10

// paging says whether a request may be answered with only the first of the entries that it asks for.
type paging uint8

const (
	wholeOnly paging = iota
	wholeFirst
	firstPage
)

// retryAsPage follows a request that failed and was undone. A reader that named no count gets as much as fits in
// place of a refusal, or one that had fallen behind could never catch up. Only a try shows whether all of it fits.
func (x *execution) retryAsPage() {
	if x.paging != wholeFirst || x.postponed != 0 || x.failure != errReplySize && x.failure != errTooMuchWork {
		return
	}
	if !x.Meter.StartOver(x.spentBefore) {
		x.postponed = Costly
		return
	}
	x.paging, x.reply, x.failure = firstPage, x.reply[:0], nil
	x.run()
}

// streamPage builds the reply of XREAD or XREADGROUP, which has a section for each stream.
type streamPage struct {
	x        *execution
	mayEnd   bool
	hasEnded bool
	start    int // in the reply
	sections int
	entries  int64
}

func (x *execution) beginStreamPage(hasCount bool) *streamPage {
	// A script or transaction would go on as if it had read everything, so it gets the error.
	isAlone := !x.isTransaction() && !isScript(string(x.args[0]))
	if x.paging == wholeOnly && isAlone && !hasCount && x.machine.level >= level.Fifth {
		x.paging = wholeFirst
	}
	return &streamPage{x: x, mayEnd: x.paging == firstPage, start: len(x.reply)}
}

func (p *streamPage) isOverfull() bool {
	spent := p.x.Meter.Spent() - p.x.spentBefore
	if p.x.writable {
		spent += len(p.x.reply) * work.PriceByteWritten
	}
	return spent > maxStreamPageWork || len(p.x.reply) > maxStreamPageBytes
}

// add appends a section. List appends the entry of a rank, and take is called for each that stays in the page.
// A section that has room for none is left out, since an empty one would say that there are no more.
func (p *streamPage) add(key []byte, ranks tree.Span, list func(rank int64) error, take func(rank int64)) error {
	x, section, count := p.x, len(p.x.reply), 0
	x.reply = resp.AppendSection(x.reply)
	x.bulk(key)
	array := len(x.reply)
	for rank := ranks.From; rank < ranks.To; rank++ {
		before := len(x.reply)
		err := list(rank)
		if p.hasEnded = p.entries > 0 && p.isOverfull(); p.hasEnded {
			x.reply = x.reply[:before]
			break
		} else if err != nil {
			return err
		}
		take(rank)
		count, p.entries = count+1, p.entries+1
	}
	if p.hasEnded && count == 0 {
		x.reply = x.reply[:section]
		return nil
	}
	x.reply, p.sections = slices.Insert(x.reply, array, resp.AppendArray(nil, count)...), p.sections+1
	return nil
}

// addWhole appends a section whose entries the caller lists, however many they are.
func (p *streamPage) addWhole(key []byte) {
	p.x.reply, p.sections = resp.AppendSection(p.x.reply), p.sections+1
	p.x.bulk(key)
}

func (p *streamPage) finish() error {
	p.x.reply = slices.Insert(p.x.reply, p.start, resp.AppendSections(nil, p.sections)...)
	return nil
}
