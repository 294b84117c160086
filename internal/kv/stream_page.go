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

// retryAsPage follows a request that failed and was undone. It gets as much as fits in place of a refusal,
// or a reader that had fallen behind could never catch up. Only a try shows whether all of it fits.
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

// allowPage lets a command be run again if it is refused, from some level on, and reports whether this is that second run.
func (x *execution) allowPage(since level.Level) bool {
	// A script or transaction would go on as if it had read everything, so it gets the error.
	isAlone := !x.isTransaction() && !isScript(string(x.args[0]))
	if x.paging == wholeOnly && isAlone && x.machine.level >= since {
		x.paging = wholeFirst
	}
	return x.paging == firstPage
}

func (x *execution) isOverfull() bool {
	spent := x.Meter.Spent() - x.spentBefore
	if x.writable {
		spent += len(x.reply) * work.PriceByteWritten
	}
	return spent > maxStreamPageWork || len(x.reply) > maxStreamPageBytes
}

// listPage appends an array of as many of count rows as fit, and at least one if there is any.
func (x *execution) listPage(count int64, list func(i int64)) {
	start, listed := len(x.reply), int64(0)
	for ; listed < count; listed++ {
		before := len(x.reply)
		if list(listed); listed > 0 && x.isOverfull() {
			x.reply = x.reply[:before]
			break
		}
	}
	x.reply = slices.Insert(x.reply, start, resp.AppendArray(nil, int(listed))...)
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
	since := level.Fifth
	if hasCount {
		since = level.Sixth
	}
	return &streamPage{x: x, mayEnd: x.allowPage(since), start: len(x.reply)}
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
		if p.hasEnded = p.entries > 0 && x.isOverfull(); p.hasEnded {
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
