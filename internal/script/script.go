package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/script/library"
	"github.com/tarrow/holdfast/internal/script/sandbox"
)

// MaxSource is the length of the longest script.
const MaxSource = sandbox.MaxSource

// Script is a compiled script, or the reason why a source cannot be one.
type Script struct {
	// Price is that of compiling it, which must be paid whether or not it was found in the cache.
	Price int
	// Err is the reply for a script that cannot run.
	Err error
	// Header is that of its source.
	Header

	source  string
	level   level.Level
	program *sandbox.Program
}

// Name returns the name by which EVALSHA knows a script.
func Name(source []byte) string {
	sum := sha1.Sum(source)
	return hex.EncodeToString(sum[:])
}

// newestDialect is the last level that changed what a source does. Later levels share its scripts,
// so that a script which a node has compiled and paid for is not compiled again by a group that awaits finalize.
const newestDialect = level.Fifth

// compiled has a cache for each level, since the same source may do something else at another.
// Each goes by the whole source, since SHA-1 has collisions.
var compiled [newestDialect + 1]Cache[*Script]

// Load compiles a source for a level, unless this process has done so lately.
func Load(source []byte, at level.Level) *Script {
	at = min(at, newestDialect)
	s, found := compiled[at].Get(source)
	if !found {
		s = compile(source, at)
		const pricePerByteKept = 8
		compiled[at].Add(s.source, s, s.Price/pricePerByteKept)
	}
	return s
}

func compile(source []byte, at level.Level) *Script {
	s := &Script{source: string(source), level: at, Price: len(source) * sandbox.PriceSourceByte}
	if s.Header, s.Err = ReadHeader(source); s.Err != nil {
		return s
	}
	if s.program, s.Price, s.Err = sandbox.Compile(s.source[s.Header.size:], at); s.Err != nil {
		s.Err = fmt.Errorf("ERR Error compiling script (new function): %w", s.Err)
	}
	s.Price += s.Header.size * sandbox.PriceSourceByte
	return s
}

// Is reports whether the script has a source.
func (s *Script) Is(source []byte) bool { return s.source == string(source) }

// Header is what a script's first line says, if it begins with "#!".
type Header struct {
	// Writes and NoWrites are both false if there is no header.
	Writes, NoWrites bool

	size int // what precedes the Lua, without the line's end
}

// ReadHeader reads a source's header.
func ReadHeader(source []byte) (Header, error) {
	text := bytes.TrimPrefix(source, []byte("\ufeff")) // an editor's byte-order mark
	marked := len(source) - len(text)
	if source = text; !bytes.HasPrefix(source, []byte("#!")) {
		return Header{size: marked}, nil
	}
	const longest = 256
	line, _, ended := strings.Cut(string(source[:min(len(source), longest)]), "\n")
	if !ended {
		return Header{}, errors.New("ERR Invalid script shebang")
	}
	h, words := Header{Writes: true, size: marked + len(line)}, strings.Fields(line)
	if words[0] != "#!lua" {
		return Header{}, fmt.Errorf("ERR Unexpected engine in script shebang: %s", words[0])
	}
	for _, word := range words[1:] {
		flags, found := strings.CutPrefix(word, "flags=")
		if !found {
			return Header{}, fmt.Errorf("ERR Unknown lua shebang option: %s", word)
		}
		for flag := range strings.SplitSeq(flags, ",") {
			switch flag {
			case "no-writes":
				h.Writes, h.NoWrites = false, true
			case "", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys": // these change nothing here
			default:
				return Header{}, fmt.Errorf("ERR Unexpected flag in script shebang: %s", flag)
			}
		}
	}
	return h, nil
}

// Host is what a script runs in.
type Host interface {
	// Charge pays for work, and reports whether the script may go on.
	Charge(work int) bool
	// Call runs a command. Its reply need last only until the next call.
	Call(args [][]byte) (reply []byte)
	// Permits reports whether there is a command of a name, and whether the script may call it.
	Permits(name []byte) (exists, permitted bool)
}

// Input is what one run of a script is given.
type Input struct {
	Keys, Arguments [][]byte
	// Seed starts math.random.
	Seed uint64
}

// ErrTooMuchWork says that the host refused a charge. Every other error of Run is the reply to give.
const ErrTooMuchWork = sandbox.ErrTooMuchWork

// maxErrorBytes cuts an error's text short.
const maxErrorBytes = 16 << 10

var environment = func() *sandbox.Environment {
	globals := library.Globals()
	globals["redis"] = redisLibrary()
	return sandbox.NewEnvironment(globals)
}()

// Run runs a script that has no Err, and appends its reply. If that would be an error, whether the script
// raised it or returned it, Run returns the error instead.
func (s *Script) Run(host Host, in Input, reply []byte) (_ []byte, err error) {
	c := &call{host: host, level: s.level, protocol: 2, reply: reply}
	limit := environment.Do(s.level, host, func(r *sandbox.Run) {
		r.Host, r.Random, c.Run = c, in.Seed, r
		r.SetGlobal("KEYS", c.listOf(in.Keys))
		r.SetGlobal("ARGV", c.listOf(in.Arguments))
		failure := r.Protect(func() {
			result := r.Call(r.Start(s.program))
			if message, isError := c.field(result, "err").(sandbox.String); isError {
				err = errors.New(errorText(message))
			} else {
				c.appendValue(result, 0)
			}
		})
		if failure != nil {
			err = s.explain(c, failure)
		}
	})
	switch {
	case c.hostPanic != nil:
		panic(c.hostPanic)
	case limit == ErrTooMuchWork:
		return reply, limit
	case limit != nil:
		return reply, fmt.Errorf("ERR %w", limit)
	}
	return c.reply, err
}

// errorText ends at a zero byte, as in Redis.
func errorText(message sandbox.String) string {
	text, _, _ := strings.Cut(string(message[:min(len(message), maxErrorBytes)]), "\x00")
	return strings.TrimRight(text, "\r\n")
}

func (s *Script) explain(c *call, failure *sandbox.Error) error {
	message, isReply := c.field(failure.Value, "err").(sandbox.String)
	if _, isTable := failure.Value.(*sandbox.Table); isTable && !isReply {
		message = "ERR unknown error"
	} else if !isTable {
		message = sandbox.String("ERR " + errorText(sandbox.String(c.Describe(failure.Value))))
	}
	if failure.Line == 0 {
		return errors.New(errorText(message))
	}
	c.Charge(priceDigest + 4*len(s.source))
	return errors.New(fmt.Sprintf("%s script: %s, on @%s:%d", errorText(message), Name([]byte(s.source)), sandbox.ChunkName, failure.Line) + ".")
}
