package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
)

// seeker lists the entries that a command will look for in its first key's tree, or will add to it.
// It takes arguments that suit Arity, and passes over those that are wrong.
type seeker func(x *execution, t *tree.Tree, args [][]byte) (entries [][]byte)

func (s Spec) seeking(kind keyspace.Kind, seek seeker) Spec {
	s.seeks, s.seeksIn = seek, kind
	return s
}

// readRangesAheadIfSlow is for a command that may walk through many pages, however few its arguments are.
func (x *execution) readRangesAheadIfSlow() {
	store, ok := x.machine.hashed.Store.(Prefetcher)
	if !ok || x.Ahead != nil {
		return
	}
	x.Ahead = &rangesAhead{readAhead{store: store, bytesLeft: work.Max}, store.SlowReads() + 1}
}

// rangesAhead implements keyspace.Ahead.
type rangesAhead struct {
	readAhead
	slowFrom int
}

func (a *rangesAhead) IsWanted() bool     { return a.bytesLeft > 0 && a.store.SlowReads() >= a.slowFrom }
func (a *rangesAhead) Fetch(reads []Read) { a.fetch(reads) }

// fetchPages is the last round for a wide request. It works on a view and a meter of its own, so the request is not charged.
func (a *readAhead) fetchPages() {
	x := a.x.machine.begin(a.x.Now, &Meter{Permitted: true})
	defer x.end()
	type search struct {
		kind    keyspace.Kind
		tree    *tree.Tree
		entries [][]byte
	}
	var searches []*search
	byKey := map[string]*search{}
	_ = tree.Guard(func() error { // the request itself will meet whatever halts this
		for _, args := range a.commands {
			spec, s := x.command(args[0]), byKey[string(args[1])]
			if s == nil && spec.seeks != nil {
				s = new(search)
				if r := x.Load(args[1]); r.Kind == spec.seeksIn && r.HasMembers() {
					s.kind, s.tree = r.Kind, tree.Open(x.View, r, tree.ByBytes)
					searches = append(searches, s)
				}
				byKey[string(args[1])] = s
			}
			if spec.seeks != nil && s.kind == spec.seeksIn {
				s.entries = append(s.entries, spec.seeks(x, s.tree, args)...)
			}
		}
		for _, s := range searches {
			for reads := range s.tree.Approach(s.entries) {
				a.fetch(reads)
			}
		}
		return nil
	})
}

func seekMembers(_ *execution, t *tree.Tree, args [][]byte) (entries [][]byte) {
	for _, member := range args[2:] {
		entries = append(entries, memberSet{t}.entryOf(member))
	}
	return entries
}

// seekScored is for a command that ends with members, each after so many words that give it a new score.
func seekScored(words int, scoreOf func(x *execution, words [][]byte) (float64, error)) seeker {
	return func(x *execution, t *tree.Tree, args [][]byte) (entries [][]byte) {
		z, args := sortedSetIn(x, t), args[2:]
		for part := range slices.Chunk(args[len(args)%(words+1):], words+1) { // any options come first
			if old, found := z.scoreOf(part[words]); found {
				entries = append(entries, scored{part[words], old}.entry())
			}
			if words == 0 {
				continue
			}
			if score, err := scoreOf(x, part); err == nil {
				entries = append(entries, scored{part[words], score}.entry())
			}
		}
		return entries
	}
}

var (
	seekOldScores = seekScored(0, nil)
	seekNewScores = seekScored(1, func(x *execution, words [][]byte) (float64, error) { return x.parseScore(words[0], errNotFloat) })
	seekNewPlaces = seekScored(2, func(x *execution, words [][]byte) (float64, error) {
		p, err := x.parsePoint(words)
		if err != nil {
			return 0, err
		}
		return float64(p.Hash()), nil
	})
)
