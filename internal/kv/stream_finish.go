package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/level"
)

func init() {
	registerPaged(level.Sixth, []Spec{writes("xackdel", -6, opening(openStream, acknowledgeAndDelete)).only(Rewrites)})
}

// XACKDEL answers with one of these for each ID.
const entryNotPending, entryDeleted, entryStillWanted = -1, 1, 2

// parseEntriesToFinish takes "IDS count id ...", before or after at most one word that says what becomes of other groups' references.
func parseEntriesToFinish(args [][]byte) (ids [][]byte, others []byte, _ error) {
	for len(args) > 0 {
		switch {
		case others == nil && (is(args[0], "keepref") || is(args[0], "delref") || is(args[0], "acked")):
			others, args = args[0], args[1:]
		case is(args[0], "ids") && len(args) > 1:
			count, err := parseAtLeast(1, args[1], replyError("ERR Number of IDs must be a positive integer"))
			if err != nil {
				return nil, nil, err
			} else if count > int64(len(args[2:])) {
				return nil, nil, replyError("ERR The `numids` parameter must match the number of arguments")
			}
			ids, args = args[2:][:count], args[2+count:]
		default:
			return nil, nil, errSyntax
		}
	}
	return ids, others, nil
}

func acknowledgeAndDelete(x *execution, s *stream, args [][]byte) error {
	ids, others, err := parseEntriesToFinish(args[1:])
	if err != nil {
		return err
	}
	own, groups := s.group(args[0]), []*consumerGroup(nil)
	if own != nil && others != nil && !is(others, "keepref") {
		for _, name := range s.namesUnder(rowsKey(0)) {
			groups = append(groups, s.group(name))
		}
	}
	before := s.Len()
	x.arrayOf(int64(len(ids)))
	for _, text := range ids {
		id, err := parseStreamID(text, 0)
		if own != nil && err != nil {
			return err
		} else if own == nil || own.delivery(id).owner == 0 {
			x.integer(entryNotPending)
			continue
		}
		own.acknowledge(own.delivery(id))
		if is(others, "acked") && slices.ContainsFunc(groups, func(g *consumerGroup) bool { return id.isAfter(g.lastDelivered) || g.delivery(id).owner != 0 }) {
			x.integer(entryStillWanted)
			continue
		}
		for _, g := range groups {
			if d := g.delivery(id); d.owner != 0 {
				g.acknowledge(d)
			}
		}
		s.deleteEntry(id)
		x.integer(entryDeleted)
	}
	s.saveRows()
	x.tellAs(either(s.Len() < before, "xdel", "-"))
	return nil
}
