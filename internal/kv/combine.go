package kv

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
)

// Unions, intersections and differences, of sorted sets and of sets, whose members all score 1.

// source is a sorted set or a set, with a weight for its scores.
type source struct {
	scoredMembers
	weight float64
}

type scoredMembers interface {
	Len() int64
	each() iter.Seq[scored]
	scoreOf(member []byte) (score float64, found bool)
}

func (s source) weigh(score float64) float64 { return float64(s.weight * score) }

type operation uint8

const (
	union operation = iota
	intersection
	difference
)

// combination is an operation on some sources.
type combination struct {
	operation operation
	sources   []source
	aggregate func(soFar, score float64) float64
	// limit, unless it is zero, is how many members of an intersection are enough.
	limit int64
	form  listing
}

// As in Redis, infinities that cancel give zero, and so does an infinity of no weight.
func zeroIfNaN(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}

func sumOf(soFar, score float64) float64 { return zeroIfNaN(soFar + score) }

func leastOf(soFar, score float64) float64 {
	if score < soFar {
		return score
	}
	return soFar
}

func greatestOf(soFar, score float64) float64 { return -leastOf(-soFar, -score) }

// openSources takes only sets, unless sorted is set.
func (x *execution) openSources(op operation, keys [][]byte, sorted bool) (combination, error) {
	c := combination{operation: op, aggregate: sumOf}
	for _, key := range keys {
		s := source{weight: 1}
		switch r := x.Load(key); {
		case r.Kind == keyspace.KindSortedSet && sorted:
			s.scoredMembers = sortedSetIn(x, tree.Open(x.View, r, tree.ByBytes))
		case r.HoldsOtherThan(keyspace.KindSet):
			return c, errWrongType
		default:
			s.scoredMembers = memberSet{tree.Open(x.View, r, tree.ByBytes)}
		}
		c.sources = append(c.sources, s)
	}
	return c, nil
}

// combine returns the members in an order that is alike on every replica.
func (x *execution) combine(c combination) (members []scored) {
	if c.operation != difference {
		// Sums are made in Redis's order, from the smallest source on, so that they are rounded alike.
		x.charge(len(c.sources) * work.PriceEntryGathered)
		slices.SortStableFunc(c.sources, func(a, b source) int { return cmp.Compare(a.Len(), b.Len()) })
	}
	if c.operation == union {
		return x.unite(c)
	}
	first, others := c.sources[0], c.sources[1:]
	for s := range first.each() {
		if c.operation == intersection {
			s.score = zeroIfNaN(first.weigh(s.score))
		}
		ruledOut := slices.ContainsFunc(others, func(other source) bool {
			score, found := other.scoreOf(s.member)
			if found {
				s.score = c.aggregate(s.score, other.weigh(score))
			}
			return found == (c.operation == difference)
		})
		if ruledOut {
			continue
		}
		x.charge(work.PriceEntryGathered)
		if members = append(members, s); int64(len(members)) == c.limit {
			break
		}
	}
	return members
}

func (x *execution) unite(c combination) (members []scored) {
	places := map[string]int{}
	for _, from := range c.sources {
		for s := range from.each() {
			x.charge(work.PriceEntryGathered + len(s.member)*work.PriceByteHashed)
			s.score = zeroIfNaN(from.weigh(s.score))
			if place, seen := places[string(s.member)]; seen {
				members[place].score = c.aggregate(members[place].score, s.score)
			} else {
				places[string(s.member)], members = len(members), append(members, s)
			}
		}
	}
	return members
}

// outcome says what a command does with a combination, which decides the options that it takes.
type outcome uint8

const (
	listed outcome = iota
	stored
	counted
)

// parseCombination takes the number of keys, the keys and the options.
func (x *execution) parseCombination(name []byte, op operation, how outcome, args [][]byte) (c combination, err error) {
	count, err := parseAnyInteger(args[0])
	switch {
	case err != nil:
		return c, err
	case count < 1:
		return c, replyError("ERR at least 1 input key is needed for '" + string(name) + "' command")
	case count >= int64(len(args)):
		return c, errSyntax
	}
	c, err = x.openSources(op, args[1:][:count], true)
	weighs := op != difference && how != counted
	for args = args[1+count:]; len(args) > 0 && err == nil; args = args[1:] {
		switch word := args[0]; {
		case is(word, "weights") && weighs && len(args) > len(c.sources):
			for i := 0; i < len(c.sources) && err == nil; i++ {
				args = args[1:]
				c.sources[i].weight, err = x.parseScore(args[0], replyError("ERR weight value is not a float"))
			}
		case is(word, "aggregate") && weighs && len(args) > 1:
			args = args[1:]
			c.aggregate, err = parseAggregate(args[0])
		case is(word, "withscores") && how == listed:
			c.form = withScores
		case is(word, "limit") && how == counted && len(args) > 1:
			args = args[1:]
			c.limit, err = parseAtLeast(0, args[0], errLimit)
		default:
			err = errSyntax
		}
	}
	return c, err
}

func parseAggregate(word []byte) (func(soFar, score float64) float64, error) {
	switch {
	case is(word, "sum"):
		return sumOf, nil
	case is(word, "min"):
		return leastOf, nil
	case is(word, "max"):
		return greatestOf, nil
	}
	return nil, errSyntax
}

func sortedCombine(op operation) handler {
	return func(x *execution, args [][]byte) error {
		c, err := x.parseCombination(args[0], op, listed, args[1:])
		if err != nil {
			return err
		}
		members := x.combine(c)
		slices.SortFunc(members, compareScored)
		return x.listScored(int64(len(members)), slices.Values(members), c.form)
	}
}

func sortedCombineStore(op operation) handler {
	return func(x *execution, args [][]byte) error {
		c, err := x.parseCombination(args[0], op, stored, args[2:])
		if err != nil {
			return err
		}
		return x.storeSorted(args[1], x.combine(c))
	}
}

func sortedCountCommon(x *execution, args [][]byte) error {
	c, err := x.parseCombination(args[0], intersection, counted, args[1:])
	if err != nil {
		return err
	}
	return x.integer(int64(len(x.combine(c))))
}
