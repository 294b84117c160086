package kv

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/level"
)

func init() {
	registerPaged(level.Fourth, []Spec{
		writes("xgroup", -2, nil).growing(groupGrowth).withSubcommands(map[string]Spec{
			"create":         {Arity: -5, run: createGroup},
			"setid":          {Arity: -5, run: moveGroup},
			"destroy":        {Arity: 4, run: destroyGroup},
			"createconsumer": {Arity: 5, run: createConsumer},
			"delconsumer":    {Arity: 5, run: deleteConsumer},
		}),
		reads("xinfo", -2, nil).withSubcommands(map[string]Spec{
			"stream":    {Arity: -3, run: describing(describeStream)},
			"groups":    {Arity: 3, run: describing(describeGroups)},
			"consumers": {Arity: 4, run: describing(describeConsumers)},
		}),
		Spec{Name: "xreadgroup", Arity: -7, Keys: keysOfStreamRead, Movable: true, Write: true, run: groupRead, wait: waitForGroup}.only(Adds),
		writes("xack", -4, opening(openStream, acknowledgeAll)).only(Rewrites),
		reads("xpending", -3, listPending),
		writes("xclaim", -6, claimNamed),
		writes("xautoclaim", -6, claimIdle),
		writes("xsetid", -3, setLastID).only(Rewrites),
	})
	registerPaged(level.Sixth, []Spec{reads("xconsumers", 5, pageConsumers)})
}

// withSubcommands is for a command whose key follows the name of a subcommand. Of each, it uses only Arity and run.
func (s Spec) withSubcommands(subcommands map[string]Spec) Spec {
	known := strings.Join(slices.Sorted(maps.Keys(subcommands)), "', '")
	find := func(args [][]byte) (handler, error) {
		var buffer [longestWord]byte
		name := string(lowerCase(&buffer, args[1]))
		sub, found := subcommands[name]
		if !found {
			return nil, replyError(fmt.Sprintf("ERR unknown subcommand '%.128s': of '%s', Holdfast supports only '%s'", args[1], s.Name, known))
		} else if !sub.accepts(len(args)) {
			return nil, errArity([]byte(s.Name + "|" + name))
		}
		return sub.run, nil
	}
	s = s.keyAt(2)
	s.Keys = func(args [][]byte) ([][]byte, int, error) {
		_, err := find(args)
		return args[2:min(3, len(args))], 1, err
	}
	s.run = func(x *execution, args [][]byte) error {
		run, err := find(args)
		if err != nil {
			return err
		}
		return run(x, args)
	}
	return s
}

func errSubcommandSyntax(args [][]byte) error {
	return replyError(fmt.Sprintf("ERR unknown subcommand or wrong number of arguments for '%s'. Try %s HELP.", args[1], strings.ToUpper(string(args[0]))))
}

func groupGrowth(args [][]byte) Growth {
	if len(args) > 1 && (is(args[1], "destroy") || is(args[1], "delconsumer")) {
		return Rewrites
	}
	return Adds
}

const errNoStream replyError = "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically."

// parseGroupOptions takes the arguments of XGROUP CREATE or XGROUP SETID.
func parseGroupOptions(args [][]byte) (entriesRead int64, makesStream bool, err error) {
	entriesRead = unknownCount
	for options := args[5:]; len(options) > 0 && err == nil; options = options[1:] {
		switch {
		case is(options[0], "mkstream") && is(args[1], "create"):
			makesStream = true
		case is(options[0], "entriesread") && len(options) > 1:
			options = options[1:]
			if entriesRead, err = parseAnyInteger(options[0]); entriesRead < unknownCount {
				err = replyError("ERR value for ENTRIESREAD must be positive or -1")
			}
		default:
			err = errSubcommandSyntax(args)
		}
	}
	return entriesRead, makesStream, err
}

func (s *stream) parseIDOrLast(text []byte) (streamID, error) {
	if string(text) == "$" {
		return s.last, nil
	}
	return parseStreamID(text, 0)
}

// openExistingStream takes the error for an absent key.
func openExistingStream(x *execution, key []byte, absent error) (*stream, error) {
	s, err := openStream(x, key)
	if err == nil && !s.exists() {
		err = absent
	}
	return s, err
}

func createGroup(x *execution, args [][]byte) error {
	entriesRead, makesStream, err := parseGroupOptions(args)
	if err != nil {
		return err
	}
	s, err := openExistingStream(x, args[2], errNoStream)
	if err != nil && (err != errNoStream || !makesStream) {
		return err
	} else if len(args) > 8 {
		return errSubcommandSyntax(args)
	}
	last, err := s.parseIDOrLast(args[4])
	if err != nil {
		return err
	} else if s.group(args[3]) != nil {
		return replyError("BUSYGROUP Consumer Group name already exists")
	}
	g := consumerGroup{s, args[3], s.newNumber(), last, entriesRead}
	g.put()
	s.save()
	return x.status("OK")
}

// openManagedGroup opens the group that a subcommand of XGROUP names.
func openManagedGroup(x *execution, args [][]byte) (*consumerGroup, error) {
	s, err := openExistingStream(x, args[2], errNoStream)
	if err != nil {
		return nil, err
	} else if g := s.group(args[3]); g != nil {
		return g, nil
	}
	return nil, errNoGroup(args[2], args[3])
}

func moveGroup(x *execution, args [][]byte) error {
	entriesRead, _, err := parseGroupOptions(args)
	if err != nil {
		return err
	}
	g, err := openManagedGroup(x, args)
	if err != nil {
		return err
	} else if len(args) > 7 {
		return errSubcommandSyntax(args)
	}
	switch g.entriesRead = entriesRead; string(args[4]) {
	case "-":
		g.lastDelivered = streamID{}
	case "+":
		g.lastDelivered = lastPossibleID
	default:
		if g.lastDelivered, err = g.stream.parseIDOrLast(args[4]); err != nil {
			return err
		}
	}
	g.put()
	g.stream.save()
	return x.status("OK")
}

func destroyGroup(x *execution, args [][]byte) error {
	s, err := openExistingStream(x, args[2], errNoStream)
	if err != nil {
		return err
	}
	g := s.group(args[3])
	if g != nil {
		s.deleteRow(withName(rowsKey(0), g.name))
		s.deleteRows(s.rowsUnder(rowsKey(g.number)))
		s.save()
	}
	return x.boolean(g != nil)
}

func createConsumer(x *execution, args [][]byte) error {
	g, err := openManagedGroup(x, args)
	if err != nil {
		return err
	}
	number, _ := g.consumer(args[4])
	if number == 0 {
		g.see(args[4], x.Now)
		g.stream.save()
	}
	return x.boolean(number == 0)
}

func deleteConsumer(x *execution, args [][]byte) error {
	g, err := openManagedGroup(x, args)
	if err != nil {
		return err
	}
	number, _ := g.consumer(args[4])
	if number == 0 {
		return x.integer(0)
	}
	s, count := g.stream, g.dismiss(x, number)
	s.deleteRow(g.key(tagName, number))
	s.deleteRow(withName(g.key(tagConsumer), args[4]))
	s.save()
	return x.integer(count)
}

// streamPosition is the arguments of XSETID.
type streamPosition struct {
	last, lastDeleted streamID
	added             int64 // or unknownCount
}

const errIDSmaller replyError = "ERR The ID specified in XSETID is smaller than "

func parseStreamPosition(args [][]byte) (p streamPosition, err error) {
	p.added = unknownCount
	p.last, err = parseStreamID(args[2], 0)
	for options := args[3:]; len(options) > 0 && err == nil; options = options[2:] {
		switch {
		case len(options) > 1 && is(options[0], "entriesadded"):
			if p.added, err = parseAnyInteger(options[1]); p.added < 0 {
				err = replyError("ERR entries_added must be positive")
			}
		case len(options) > 1 && is(options[0], "maxdeletedid"):
			if p.lastDeleted, err = parseStreamID(options[1], 0); err == nil && p.lastDeleted.isAfter(p.last) {
				err = errIDSmaller + "the provided max_deleted_entry_id"
			}
		default:
			return p, errSyntax
		}
	}
	return p, err
}

func setLastID(x *execution, args [][]byte) error {
	p, err := parseStreamPosition(args)
	if err != nil {
		return err
	}
	s, err := openExistingStream(x, args[1], errNoKey)
	switch {
	case err != nil:
		return err
	case s.after(p.last).Len() > 0:
		return errIDSmaller + "the target stream top item"
	case p.added == unknownCount:
	case p.added < s.Len():
		return replyError("ERR The entries_added specified in XSETID is smaller than the target stream length")
	default:
		s.added = uint64(p.added)
	}
	if s.last = p.last; p.lastDeleted != (streamID{}) {
		s.lastDeleted = p.lastDeleted
	}
	s.save()
	return x.status("OK")
}
