package resp

import (
	"bytes"
	"errors"
	"fmt"
	"math"
)

// Limits bounds the commands that a Parser keeps.
type Limits struct {
	Arguments int
	Bytes     int // of all arguments together
}

// These errors spoil one command. The stream is still in step afterwards, and
// Parser.Name tells which command it was.
var (
	ErrTooLarge = errors.New("the command is too large")
	ErrNoMemory = errors.New("there was no memory for the command")
)

// ErrWait means that Reserve has no memory yet. Nothing is lost: Next must be called again, later,
// with the rest of the input that it returned.
var ErrWait = errors.New("the command must wait for memory")

// ProtocolError means that the stream is not RESP, so no later command can be
// found in it.
type ProtocolError string

func (e ProtocolError) Error() string { return "Protocol error: " + string(e) }

const (
	// Beyond Redis's own limits a length is taken for garbage, not for an
	// honest command that is worth skipping.
	maxDeclaredBytes = 512 << 20
	maxDeclaredCount = math.MaxInt32
	maxInline        = 64 << 10
	maxLengthLine    = 32
	maxName          = 16

	// An idle Parser keeps at most this much for its next command.
	keptBytes     = 512
	keptArguments = 16
	spareBytes    = 64
	// unreservedBytes is what a Parser may hold without calling Reserve.
	unreservedBytes = 2 << 10
	// argumentOverhead is the size of one element of ends plus one of args.
	argumentOverhead = 32
)

type parserState uint8

const (
	betweenCommands parserState = iota
	inInline
	inCount
	inLength
	inBulk
	inTerminator
)

// Parser finds commands in a stream that it is given piece by piece. It does
// no I/O, so a connection needs no read buffer of its own.
type Parser struct {
	// Limits may be changed between commands.
	Limits Limits
	// Reserve, if set, is called before the Parser allocates, with all that it would
	// then hold. It returns nil, ErrWait, or ErrNoMemory, in which the command then ends
	// after it has been skipped. It is never called for a short command, so one such as MULTI,
	// whose loss would change the meaning of those behind it, always gets through.
	Reserve func(total int) error

	state         parserState
	line          []byte // the start of a line whose end has not arrived
	argumentsLeft int
	bytesLeft     int   // of the current argument, or of the CRLF after it
	skipping      error // why the current command is not being kept

	name     []byte // the start of the first argument, kept even while skipping
	pastName bool

	data []byte // the arguments so far, end to end
	ends []int
	args [][]byte
}

// Next consumes input up to the end of the next command, and returns that
// command with the rest of the input. When the input runs out first it returns
// no arguments. They are valid until the next call, if the input does not change.
func (p *Parser) Next(input []byte) (args [][]byte, rest []byte, err error) {
	if p.Release(); !p.Partial() {
		if rest, found := p.nextShort(input); found {
			return p.args, rest, nil
		}
	}
	for len(input) > 0 {
		switch rest, err = p.step(input); {
		case err == ErrWait:
			return nil, input, err
		case err != nil:
			return nil, nil, err
		}
		if input = rest; p.state != betweenCommands {
			continue
		}
		if p.skipping != nil {
			return nil, input, p.skipping
		}
		if len(p.ends) > 0 {
			return p.arguments(), input, nil
		}
	}
	return nil, nil, nil
}

// Partial reports whether a command has begun and not ended.
func (p *Parser) Partial() bool { return p.state != betweenCommands }

// Skipping reports whether the rest of the current command will not be kept.
func (p *Parser) Skipping() bool { return p.skipping != nil }

// Name returns the first word of the command that Next has just refused, cut
// short if it is longer than any command's name. It returns nil if that word was
// lost, which only an inline command's can be.
func (p *Parser) Name() []byte {
	if !p.pastName {
		return nil
	}
	return p.name
}

// FirstArgument returns the word after the name of a command that has yet to end, or nil if that is not whole.
func (p *Parser) FirstArgument() []byte {
	if len(p.ends) < 2 {
		return nil
	}
	return p.data[p.ends[0]:p.ends[1]]
}

func (p *Parser) addToName(part []byte) {
	if p.name == nil {
		p.name = make([]byte, 0, maxName)
	}
	if !p.pastName {
		p.name = append(p.name, part[:min(len(part), maxName-len(p.name))]...)
	}
}

// Held is the memory, in bytes, that the Parser holds.
func (p *Parser) Held() int { return cap(p.line) + cap(p.data) + cap(p.ends)*argumentOverhead }

// Expected returns how many bytes of the current argument have yet to arrive.
func (p *Parser) Expected() int { return p.bytesLeft }

// Declared returns the bytes that the current command's arguments are so far known to have.
// A command that is being skipped has none.
func (p *Parser) Declared() int {
	if p.skipping != nil {
		return 0
	}
	return len(p.data) + p.bytesLeft
}

// Release frees the last command, if it was large, without waiting for the next
// call to Next.
func (p *Parser) Release() {
	if p.state == betweenCommands {
		p.reset()
	}
}

// grow makes room in one of the Parser's slices for more elements of the given
// size, unless the command is being skipped or must now be. Its only error is ErrWait.
func grow[E any](p *Parser, slice *[]E, more, size int) error {
	if p.skipping != nil || len(*slice)+more <= cap(*slice) {
		return nil
	}
	// The spare room is for the few short arguments that may follow a large value.
	capacity := max(len(*slice)+more+spareBytes/size, min(2*cap(*slice), p.Limits.Bytes))
	total := p.Held() + (capacity-cap(*slice))*size
	if total > unreservedBytes && p.Reserve != nil {
		if err := p.Reserve(total); err == ErrWait {
			return err
		} else if err != nil {
			p.skip(err)
			return nil
		}
	}
	*slice = append(make([]E, 0, capacity), *slice...)
	return nil
}

func (p *Parser) skip(why error) {
	p.data, p.ends, p.args = nil, nil, nil
	if p.skipping == nil {
		p.skipping = why
	}
}

func (p *Parser) reset() {
	if cap(p.line) > maxLengthLine+spareBytes {
		p.line = nil
	}
	if cap(p.data) > keptBytes {
		p.data = nil
	}
	p.forgetArguments()
	if cap(p.ends) > keptArguments {
		p.ends, p.args = nil, nil
	}
	p.data, p.ends, p.skipping = p.data[:0], p.ends[:0], nil
	p.name, p.pastName = p.name[:0], false
}

// forgetArguments lets go of the memory that they are parts of.
func (p *Parser) forgetArguments() {
	clear(p.args)
	p.args = p.args[:0]
}

func (p *Parser) arguments() [][]byte {
	start := 0
	for _, end := range p.ends {
		p.args = append(p.args, p.data[start:end:end])
		start = end
	}
	return p.args
}

// step advances by at most one state. The input is not empty. After ErrWait it can be repeated with the same input.
func (p *Parser) step(input []byte) (rest []byte, err error) {
	switch p.state {
	case betweenCommands:
		p.state = inInline
		if input[0] == '*' {
			p.state = inCount
		}
		return input, nil
	case inInline:
		return p.readLine(input, min(maxInline, p.Limits.Bytes), p.parseInline)
	case inCount:
		return p.readLine(input, maxLengthLine, p.parseCount)
	case inLength:
		return p.readLine(input, maxLengthLine, p.parseLength)
	case inBulk:
		return p.readBulk(input)
	default:
		return p.readTerminator(input)
	}
}

// readLine calls parse, without the line ending, once a whole line has arrived.
func (p *Parser) readLine(input []byte, limit int, parse func(line []byte) error) ([]byte, error) {
	line, rest, whole := bytes.Cut(input, []byte{'\n'})
	if len(p.line)+len(line) > limit {
		return nil, ProtocolError("line too long")
	}
	kept := len(p.line)
	if !whole || kept > 0 {
		if p.state == inInline {
			if err := grow(p, &p.line, len(line), 1); err != nil {
				return nil, err
			}
		}
		// A length is short, and must be read even in a command that is being skipped.
		if p.state != inInline || p.skipping == nil {
			p.line = append(p.line, line...)
		} else {
			p.line = nil
		}
		line = p.line
	}
	if !whole {
		return nil, nil
	}
	err := parse(bytes.TrimSuffix(line, []byte{'\r'}))
	if err != ErrWait {
		kept = 0
	}
	p.line = p.line[:kept]
	return rest, err
}

func (p *Parser) parseCount(line []byte) error {
	count, valid := parseNumber(line[1:], maxDeclaredCount)
	switch {
	case count == 0 && (valid || string(line) == "*-1"):
		p.state = betweenCommands
		return nil
	case !valid:
		return ProtocolError("invalid multibulk length")
	case count > p.Limits.Arguments:
		p.skip(ErrTooLarge)
	}
	p.argumentsLeft, p.state = count, inLength
	return nil
}

func (p *Parser) parseLength(line []byte) error {
	if len(line) == 0 || line[0] != '$' {
		return ProtocolError(fmt.Sprintf("expected '$', got %q", line[:min(len(line), 1)]))
	}
	length, valid := parseNumber(line[1:], maxDeclaredBytes)
	if !valid {
		return ProtocolError("invalid bulk length")
	}
	if len(p.data)+length > p.Limits.Bytes {
		p.skip(ErrTooLarge)
	}
	p.bytesLeft, p.state = length, inBulk
	return nil
}

func (p *Parser) readBulk(input []byte) ([]byte, error) {
	if err := grow(p, &p.data, p.bytesLeft, 1); err != nil {
		return nil, err
	}
	taken := min(len(input), p.bytesLeft)
	p.addToName(input[:taken])
	if p.skipping == nil {
		p.data = append(p.data, input[:taken]...)
	}
	if p.bytesLeft -= taken; p.bytesLeft == 0 {
		p.bytesLeft, p.state = len("\r\n"), inTerminator
	}
	return input[taken:], nil
}

func (p *Parser) readTerminator(input []byte) ([]byte, error) {
	if err := grow(p, &p.ends, 1, argumentOverhead); err != nil {
		return nil, err
	}
	for ; p.bytesLeft > 0; p.bytesLeft-- {
		if len(input) == 0 {
			return nil, nil
		}
		if input[0] != "\r\n"[2-p.bytesLeft] {
			return nil, ProtocolError("an argument is longer than its declared length")
		}
		input = input[1:]
	}
	if p.skipping == nil {
		p.ends = append(p.ends, len(p.data))
	}
	p.state, p.pastName = inLength, true
	if p.argumentsLeft--; p.argumentsLeft == 0 {
		p.state = betweenCommands
	}
	return input, nil
}

// parseNumber reads a decimal number from 0 to most.
func parseNumber(digits []byte, most int64) (number int, valid bool) {
	var n int64
	for _, digit := range digits {
		if n = n*10 + int64(digit-'0'); digit < '0' || digit > '9' || n > most {
			return 0, false
		}
	}
	return int(n), len(digits) > 0
}
