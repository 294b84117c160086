package resp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

var testLimits = Limits{Arguments: 4, Bytes: 40}

// parseAll feeds a stream to a Parser in pieces, and describes each outcome.
func parseAll(t *testing.T, stream []byte, piece int) (outcomes []string) {
	parser := Parser{Limits: testLimits}
	for input := range slices.Chunk(stream, piece) {
		for len(input) > 0 {
			args, rest, err := parser.Next(input)
			if input = rest; err != nil {
				outcomes = append(outcomes, err.Error())
			} else if args != nil {
				outcomes = append(outcomes, fmt.Sprintf("%q", args))
			}
			if _, fatal := errors.AsType[ProtocolError](err); fatal {
				return outcomes
			}
			if held := parser.Held(); held > 512 {
				t.Fatalf("the parser holds %d bytes under limits of %+v", held, testLimits)
			}
		}
	}
	return outcomes
}

var parserCases = []struct{ name, stream, want string }{
	{"two commands", "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n*1\r\n$4\r\nPING\r\n", `["GET" "k"]; ["PING"]`},
	{"empty and binary arguments", "*2\r\n$0\r\n\r\n$3\r\n\r\n\x00\r\n", `["" "\r\n\x00"]`},
	{"empty commands are ignored", "*0\r\n*-1\r\n\r\n  \nPING\n", `["PING"]`},
	{"inline quotes", `SET a"b c" '\'\n' "\x41\n\""` + "\r\n", `["SET" "ab c" "'\\n" "A\n\""]`},
	{"too many arguments", "*5\r\n" + strings.Repeat("$1\r\na\r\n", 5) + "a b c d e\nPING\n", `the command is too large; the command is too large; ["PING"]`},
	{"too many bytes", "*1\r\n$999\r\n" + strings.Repeat("x", 999) + "\r\nPING\n", `the command is too large; ["PING"]`},
	{"a declared length costs nothing", "*2000000000\r\n$500000000\r\nabc", ""},
	{"overflowing length", "*1\r\n$9223372036854775807\r\n", "Protocol error: invalid bulk length"},
	{"negative length", "*1\r\n$-1\r\n", "Protocol error: invalid bulk length"},
	{"bad count", "*x\r\n", "Protocol error: invalid multibulk length"},
	{"nested array", "*1\r\n*1\r\n", `Protocol error: expected '$', got "*"`},
	{"wrong length", "*1\r\n$1\r\nab\r\n", "Protocol error: an argument is longer than its declared length"},
	{"endless line", strings.Repeat("a", 41), "Protocol error: line too long"},
	{"open quote", "GET \"k\n", "Protocol error: unbalanced quotes in request"},
}

func TestParserAtEveryPieceSize(t *testing.T) {
	for _, c := range parserCases {
		for piece := 1; piece <= len(c.stream); piece++ {
			if got := strings.Join(parseAll(t, []byte(c.stream), piece), "; "); got != c.want {
				t.Fatalf("%s, in pieces of %d:\n got %s\nwant %s", c.name, piece, got, c.want)
			}
		}
	}
}

func TestACommandThatGetsNoMemoryKeepsTheStreamInStep(t *testing.T) {
	long := strings.Repeat("k", unreservedBytes)
	for command, name := range map[string]string{
		string(AppendCommand(nil, "WATCH", long)):                                     "WATCH",
		string(AppendCommand(nil, append([]string{"DEL"}, make([]string, 90)...)...)): "DEL",
		"WATCH " + long + "\r\n":                                                      "",
	} {
		for piece := 1; piece <= len(command); piece++ {
			parser := Parser{Limits: Limits{Arguments: 100, Bytes: 1 << 20}, Reserve: func(int) error { return ErrNoMemory }}
			var err error
			for input := range slices.Chunk([]byte(command), piece) {
				if _, _, err = parser.Next(input); parser.Held() > unreservedBytes {
					t.Fatalf("%.20q in pieces of %d: the parser holds %d bytes", command, piece, parser.Held())
				}
			}
			refused := string(parser.Name())
			if args, _, _ := parser.Next([]byte("PING\r\n")); err != ErrNoMemory || refused != name || fmt.Sprintf("%s", args) != "[PING]" {
				t.Fatalf("%.20q in pieces of %d: got %v for %q, then %q", command, piece, err, refused, args)
			}
		}
	}
}

func TestACommandThatWaitsForMemoryLosesNothing(t *testing.T) {
	words := append([]string{"DEL", strings.Repeat("k", unreservedBytes)}, strings.Fields(strings.Repeat("a bc ", 70))...)
	for _, command := range []string{string(AppendCommand(nil, words...)), strings.Join(words, " ") + "\r\n"} {
		for piece := 1; piece <= len(command); piece++ {
			granted, waits := unreservedBytes, 0
			parser := Parser{Limits: Limits{Arguments: 200, Bytes: 1 << 20}, Reserve: func(total int) error {
				if total <= granted {
					return nil
				}
				granted, waits = total, waits+1
				return ErrWait
			}}
			var args [][]byte
			for input := range slices.Chunk([]byte(command), piece) {
				for err := ErrWait; err == ErrWait; {
					args, input, err = parser.Next(input)
				}
			}
			if fmt.Sprintf("%s", args) != fmt.Sprint(words) || waits < 2 || parser.Held() > granted+maxLengthLine {
				t.Fatalf("%.10q in pieces of %d: after %d waits the parser holds %d bytes of %d, and gave %.20s", command, piece, waits, parser.Held(), granted, args)
			}
		}
	}
}

func TestAShortCommandThatIsWholeIsNotCopiedOrKept(t *testing.T) {
	input, parser := AppendCommand(nil, "SET", "k", strings.Repeat("v", 2*keptBytes)), Parser{Limits: Limits{Arguments: 3, Bytes: 1 << 20}}
	if allocations := testing.AllocsPerRun(10, func() { parser.Next(input) }); allocations > 0 {
		t.Errorf("it took %v allocations", allocations)
	}
	args, _, _ := parser.Next(input)
	if parser.Release(); args[2] != nil {
		t.Error("an idle parser keeps its last input in memory")
	}
}

// FuzzParser checks that any stream is parsed in bounded memory, and in the
// same way however the network cuts it up.
func FuzzParser(f *testing.F) {
	for _, c := range parserCases {
		f.Add([]byte(c.stream), uint8(3))
	}
	f.Fuzz(func(t *testing.T, stream []byte, piece uint8) {
		whole, cut := parseAll(t, stream, len(stream)+1), parseAll(t, stream, int(piece)+1)
		if !slices.Equal(whole, cut) {
			t.Fatalf("whole: %q\nin pieces: %q", whole, cut)
		}
	})
}

func FuzzCommandRoundTrip(f *testing.F) {
	f.Add([]byte("SET"), []byte("\r\n$1\r\n"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		parser := Parser{Limits: Limits{Arguments: 2, Bytes: len(first) + len(second)}}
		args, rest, err := parser.Next(AppendCommand(nil, first, second))
		if err != nil || len(rest) > 0 || !slices.EqualFunc(args, [][]byte{first, second}, bytes.Equal) {
			t.Fatalf("got %q, rest %q, error %v", args, rest, err)
		}
	})
}

func TestReadReply(t *testing.T) {
	r := bufio.NewReader(strings.NewReader("%1\r\n+OK\r\n*5\r\n:-7\r\n$2\r\n\r\n\r\n$-1\r\n_\r\n-ERR no\r\n?\r\n"))
	want := Reply{Kind: Map, Elements: []Reply{{Kind: Simple, Text: "OK"}, {Kind: Array, Elements: []Reply{
		{Kind: Integer, Int: -7}, {Kind: Bulk, Text: "\r\n"}, {Kind: Null}, {Kind: Null}, {Kind: Error, Text: "ERR no"},
	}}}}
	if got, err := ReadReply(r); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if _, err := ReadReply(r); err == nil {
		t.Fatal("an unknown kind of reply was accepted")
	}
}
