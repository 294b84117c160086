package kv

import (
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/level"
)

// A machine never keeps anyone waiting. To it a blocking command is one try, which is all that the command
// is in a transaction or a script. The waiting is done by its client's node: see Blocking.

func init() {
	registerPaged(level.Fourth, []Spec{
		blockingPop("blpop", -3, listsWord, parseKeysAndTimeout, takeElement(atHead)).keysBeforeLast().only(Rewrites),
		blockingPop("brpop", -3, listsWord, parseKeysAndTimeout, takeElement(atTail)).keysBeforeLast().only(Rewrites),
		blockingPop("blmpop", -5, listsWord, parseTimeoutAndPop("left", "right"), withoutTimeout(listPopFirst)).timedKeysCounted().only(Rewrites),
		blockingPop("blmove", 6, listsWord, parseMoveAndTimeout, func(x *execution, args [][]byte) error {
			return listMove(x, args[:5])
		}).keysBetween(1, 2),
		blockingPop("brpoplpush", 4, listsWord, parseMoveAndTimeout, func(x *execution, args [][]byte) error {
			return x.moveElement(args[1], args[2], atTail, atHead)
		}).keysBetween(1, 2),
		blockingPop("bzpopmin", -3, sortedSetsWord, parseKeysAndTimeout, takeMember(ascending)).keysBeforeLast().only(Rewrites),
		blockingPop("bzpopmax", -3, sortedSetsWord, parseKeysAndTimeout, takeMember(descending)).keysBeforeLast().only(Rewrites),
		blockingPop("bzmpop", -5, sortedSetsWord, parseTimeoutAndPop("min", "max"), withoutTimeout(sortedPopFirst)).timedKeysCounted().only(Rewrites),
	})
}

// waiting is what a blocking command's arguments say of its wait.
type waiting struct {
	blocks  bool          // only XREAD and XREADGROUP may not
	timeout time.Duration // zero for none
	kind    string        // what it waits for: see look
	args    [][]byte      // the look's
}

// popParser checks a blocking pop's arguments, but for its timeout. It returns that, and the keys that it may take from.
type popParser func(args [][]byte) (sources [][]byte, timeout []byte, err error)

// blockingPop makes a command of a pop that replies with a null if it finds nothing. Such a try does not use up a request ID.
func blockingPop(name string, arity int, kind string, parse popParser, pop handler) Spec {
	s := writes(name, arity, func(x *execution, args [][]byte) error {
		start := len(x.reply)
		_, timeout, err := parse(args)
		if err == nil {
			seconds, ok, _ := x.readDouble(timeout)
			_, err = timeoutOfSeconds(seconds, ok)
		}
		if err == nil {
			err = pop(x, args)
		}
		if err == nil && IsNull(x.reply[start:]) {
			return unrecorded(x.reply[start:])
		}
		return err
	})
	s.wait = func(args [][]byte) (waiting, error) {
		sources, text, err := parse(args)
		if err != nil {
			return waiting{}, err
		}
		seconds, ok, _, _ := strtod(text)
		timeout, err := timeoutOfSeconds(seconds, ok)
		return waiting{true, timeout, kind, sources}, err
	}
	return s
}

func (s Spec) keysBeforeLast() Spec {
	s.LastKey = -2
	s.Keys = func(args [][]byte) ([][]byte, int, error) { return args[1 : len(args)-1], 1, nil }
	return s
}

// timedKeysCounted is for a command whose timeout is followed by a count of keys.
func (s Spec) timedKeysCounted() Spec {
	s = s.keysCountedAt(1)
	counted := s.Keys
	s.Keys = func(args [][]byte) ([][]byte, int, error) { return counted(args[1:]) }
	return s
}

func withoutTimeout(pop handler) handler {
	return func(x *execution, args [][]byte) error { return pop(x, args[1:]) }
}

func parseKeysAndTimeout(args [][]byte) ([][]byte, []byte, error) {
	return args[1 : len(args)-1], args[len(args)-1], nil
}

func parseMoveAndTimeout(args [][]byte) ([][]byte, []byte, error) {
	if slices.ContainsFunc(args[3:len(args)-1], func(end []byte) bool { return !is(end, "left") && !is(end, "right") }) {
		return nil, nil, errSyntax
	}
	return args[1:2], args[len(args)-1], nil
}

func parseTimeoutAndPop(start, end string) popParser {
	return func(args [][]byte) ([][]byte, []byte, error) {
		o, err := parsePop(args[1:], start, end)
		return o.keys, args[1], err
	}
}

const (
	errTimeoutRange replyError = "ERR timeout is out of range"
	// longestWait stands for any longer timeout, which would overflow a Duration.
	longestWait = 100 * 365 * 24 * time.Hour
)

func timeoutOfSeconds(seconds float64, isNumber bool) (time.Duration, error) {
	milli := math.Ceil(seconds * 1000)
	switch {
	case !isNumber:
		return 0, replyError("ERR timeout is not a float or out of range")
	case milli >= math.MaxInt64:
		return 0, errTimeoutRange
	}
	return timeoutOf(int64(max(milli, -1)))
}

func parseMilliseconds(text []byte) (time.Duration, error) {
	milli, ok := parseInteger(text)
	if !ok {
		return 0, replyError("ERR timeout is not an integer or out of range")
	}
	return timeoutOf(milli)
}

func timeoutOf(milli int64) (time.Duration, error) {
	if milli < 0 {
		return 0, replyError("ERR timeout is negative")
	}
	return time.Duration(min(milli, longestWait.Milliseconds())) * time.Millisecond, nil
}

func takeElement(end bool) handler {
	return func(x *execution, args [][]byte) error {
		return popFirstOf(x, args[1:len(args)-1], 2, openList, func(l list) error {
			x.bulk(l.take(end))
			l.save()
			return nil
		})
	}
}

func takeMember(backward bool) handler {
	return func(x *execution, args [][]byte) error {
		return popFirstOf(x, args[1:len(args)-1], 3, openSortedSet, func(z *sortedSet) error {
			start := len(x.reply)
			err := z.pop(1, backward, flatScores)
			if err == nil { // the member and its score follow the key, in the same array
				x.reply = slices.Delete(x.reply, start, start+len("*2\r\n"))
			}
			return err
		})
	}
}
