package kv

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// Spec describes a data command, in the terms of Redis's COMMAND.
type Spec struct {
	// Name is in lower case.
	Name string
	// Arity counts the arguments with the name; -n means n or more.
	Arity int
	// Keys finds the keys in arguments that suit Arity: they are every step-th of list,
	// which may be a part of args. It is nil for a command that takes none.
	Keys func(args [][]byte) (list [][]byte, step int, err error)
	// FirstKey, LastKey and Step are only what COMMAND tells clients of the keys. A
	// LastKey of -1 is the last argument.
	FirstKey, LastKey, Step int
	// Movable tells clients that other arguments decide where some keys are.
	Movable bool
	// Write says that the command may change data.
	Write bool
	// Since is the level that brought the command, if it was not in the first.
	Since level.Level

	// run appends the reply to x, or returns the error to reply with. It must
	// find every error before it makes its first change.
	run handler

	// What follows lets a node judge a request without running it. None of it changes what a log does.

	// growth says how much disk space the command may need, given arguments that may not suit Arity.
	growth func(args [][]byte) Growth
	// givesTTL, if set, says whether the command may give a key a deadline that counts from now.
	givesTTL func(args [][]byte) bool
	// members, if set, lists what the command reads of its first key's members, given the range
	// of them all. It takes arguments that suit Arity.
	members func(all Read, args [][]byte) iter.Seq[Read]
	// seeks, if set, lists what it looks for in that key's tree, if the key is of the kind seeksIn.
	seeks   seeker
	seeksIn keyspace.Kind
	// wait is set for a command that may block. It takes arguments that suit Arity.
	wait func(args [][]byte) (waiting, error)
}

type handler func(x *execution, args [][]byte) error

// WholeGroup reports whether the command has no key and is about all of a
// group: SCAN, DBSIZE or FLUSHALL. For SCAN, see PrepareScan. For the others,
// Prepare's request goes to every group, and the caller combines the replies:
// an integer each for DBSIZE, and OK each for FLUSHALL.
func (s *Spec) WholeGroup() bool { return s.Keys == nil }

// MayBlock reports whether the command can keep its client waiting: see PrepareBlocking.
func (s *Spec) MayBlock() bool { return s.wait != nil }

func (s *Spec) accepts(count int) bool {
	return count <= MaxArguments && (count == s.Arity || s.Arity < 0 && count >= -s.Arity)
}

func reads(name string, arity int, run handler) Spec {
	return Spec{Name: name, Arity: arity, run: run}.keyAt(1)
}

func writes(name string, arity int, run handler) Spec {
	s := reads(name, arity, run)
	s.Write = true
	return s.only(Adds)
}

// only declares that a write never adds data, so that a full disk may take it.
func (s Spec) only(growth Growth) Spec {
	return s.growing(func([][]byte) Growth { return growth })
}

// growing is only for a write whose growth depends on its arguments.
func (s Spec) growing(growth func(args [][]byte) Growth) Spec {
	s.growth = growth
	return s
}

func (s Spec) givingTTL(when func(args [][]byte) bool) Spec {
	s.givesTTL = when
	return s
}

func (s Spec) reading(members func(all Read, args [][]byte) iter.Seq[Read]) Spec {
	s.members = members
	return s
}

func (s Spec) keyAt(i int) Spec {
	s.FirstKey, s.LastKey, s.Step = i, i, 1
	s.Keys = func(args [][]byte) ([][]byte, int, error) { return args[i : i+1], 1, nil }
	return s
}

func (s Spec) keyEvery(step int) Spec {
	s.LastKey, s.Step = -1, step
	s.Keys = func(args [][]byte) ([][]byte, int, error) { return args[1:], step, nil }
	return s
}

var specsByName = map[string]*Spec{}

// register adds a family of commands, which a level brought. Each family calls it from an init
// function, because a table that a handler can reach may not be a variable's first value.
func register(since level.Level, family []Spec) {
	for _, spec := range family {
		if specsByName[spec.Name] != nil {
			panic("kv: two commands are named " + spec.Name)
		}
		spec.Since = max(spec.Since, since)
		specsByName[spec.Name] = &spec
	}
}

// Specs lists the data commands by name, with ONCE. MULTI, EXEC, DISCARD, WATCH and
// UNWATCH belong to a connection and are not listed: see Transaction.
func Specs() (specs []Spec) {
	for _, spec := range specsByName {
		specs = append(specs, *spec)
	}
	slices.SortFunc(specs, func(a, b Spec) int { return cmp.Compare(a.Name, b.Name) })
	return specs
}

// Lookup finds a data command by its name, in any case. It returns nil if there
// is none. The Spec must not be changed.
func Lookup(name []byte) *Spec {
	var buffer [longestWord]byte
	return specsByName[string(lowerCase(&buffer, name))]
}

// longestWord has room for any command's or option's name.
const longestWord = 24

// lowerCase folds ASCII only, as Redis does. A longer word names nothing, and
// comes back empty.
func lowerCase(buffer *[longestWord]byte, word []byte) []byte {
	if len(word) > longestWord {
		return nil
	}
	for i, c := range word {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		buffer[i] = c
	}
	return buffer[:len(word)]
}

// Fold returns a command's, a subcommand's or an option's name as Rules read it. Whatever runs a command must read it so too.
func Fold(word []byte) string {
	var buffer [longestWord]byte
	return string(lowerCase(&buffer, word))
}

// is reports whether arg is the given lower-case word, in any case.
func is(arg []byte, word string) bool {
	var buffer [longestWord]byte
	return len(arg) == len(word) && string(lowerCase(&buffer, arg)) == word
}
