package kv

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/script"
)

// Scripts is the scripts that one node's clients have lately loaded or run, by name. As in Redis, it is
// only a cache, and a client that is told NOSCRIPT sends the source again. It is safe for concurrent use,
// and its zero value is empty.
type Scripts struct {
	sources script.Cache[[]byte]
	budget  script.Budget
}

const nameLength = 40

// Resolve readies a client's command for Prepare or a Transaction. If it is a script, perhaps under ONCE,
// Resolve puts the source in the place of a known name, and makes it read-only if it says so itself or if
// its user may not write. It reports whether the command is a script, and never changes args.
func (s *Scripts) Resolve(spec *Spec, args [][]byte, mayWrite bool) (resolved [][]byte, isOne bool) {
	once, at := spec.Name == "once", 0
	if once && len(args) > 2 {
		spec, at = Lookup(args[2]), 2
	}
	if spec == nil || !isScript(spec.Name) || !spec.accepts(len(args)-at) || len(args[at+1]) > script.MaxSource {
		return args, false
	}
	source, known := args[at+1], true
	if spec.Name == evalName || spec.Name == evalReadName {
		s.remember(source)
	} else if source, known = s.find(source); !known {
		source = args[at+1]
	}
	header, _ := script.ReadHeader(source)
	name := evalName
	// Only a write has an ID. Any other script that is not known will get NOSCRIPT, which needs no log.
	switch writes := spec.Write && (once || mayWrite && known && !header.NoWrites); {
	case !known && writes:
		name = evalShaName
	case !known:
		name = evalShaReadName
	case !writes:
		name = evalReadName
	}
	resolved = slices.Clone(args)
	resolved[at], resolved[at+1] = []byte(name), source
	return resolved, true
}

// Admit takes a command that Resolve has returned as a script, or else SCRIPT. It reports false if that
// has a new source, and the node has compiled too much for its user lately. The time is by any one steady clock.
func (s *Scripts) Admit(user string, args [][]byte, now time.Duration) bool {
	source := uncompiledSource(args)
	return source == nil || s.budget.Admit(script.Account{User: user, ReadOnly: is(args[0], evalReadName)}, source, now)
}

// IsNew reports whether Admit may have to compile, which can take tens of milliseconds.
func (*Scripts) IsNew(args [][]byte) bool { return uncompiledSource(args) != nil }

func uncompiledSource(args [][]byte) []byte {
	if is(args[0], "once") {
		args = args[2:]
	}
	var source []byte
	if is(args[0], evalName) || is(args[0], evalReadName) {
		source = args[1]
	} else if is(args[0], "script") && is(args[1], "load") && len(args) == 3 {
		source = args[2]
	}
	if len(source) == 0 || len(source) > script.MaxSource || script.IsCompiled(source) {
		return nil
	}
	return source
}

func (s *Scripts) remember(source []byte) (name string) {
	name = script.Name(source)
	if _, known := s.sources.Get([]byte(name)); !known {
		s.sources.Add(name, bytes.Clone(source), len(source))
	}
	return name
}

func (s *Scripts) find(name []byte) (source []byte, known bool) {
	if len(name) != nameLength {
		return nil, false
	}
	return s.sources.Get(bytes.ToLower(name))
}

var scriptHelp = []string{
	"SCRIPT <subcommand> [<arg> ...]. Each node has its own cache of scripts. Subcommands are:",
	"LOAD <script>", "    Put a script in the cache, and return its SHA-1.",
	"EXISTS <sha1> [<sha1> ...]", "    Say whether each script is in the cache.",
	"FLUSH [ASYNC|SYNC]", "    Empty the cache.",
	"KILL", "    Answer NOTBUSY, because a script that runs too long is stopped without it.",
}

// Command answers SCRIPT, which has at least one argument.
func (s *Scripts) Command(args [][]byte) (reply []byte) {
	switch word, rest := args[1], args[2:]; {
	case is(word, "load") && len(rest) == 1:
		if len(rest[0]) > script.MaxSource {
			return errorReply(errScriptSize)
		}
		if err := script.Judge(rest[0]).Err; err != nil {
			return errorReply(err)
		}
		return resp.AppendBulkString(nil, s.remember(rest[0]))
	case is(word, "exists") && len(rest) > 0:
		reply = resp.AppendArray(nil, len(rest))
		for _, name := range rest {
			var count int64
			if _, known := s.find(name); known {
				count = 1
			}
			reply = resp.AppendInt(reply, count)
		}
		return reply
	case is(word, "flush"):
		if len(rest) > 1 || len(rest) == 1 && !is(rest[0], "sync") && !is(rest[0], "async") {
			return resp.AppendError(nil, "ERR SCRIPT FLUSH only support SYNC|ASYNC option")
		}
		s.sources.Clear()
		return resp.AppendSimple(nil, "OK")
	case is(word, "kill") && len(rest) == 0:
		return resp.AppendError(nil, "NOTBUSY No scripts in execution right now.")
	case is(word, "debug") && len(rest) == 1:
		if is(rest[0], "no") {
			return resp.AppendSimple(nil, "OK")
		}
		return resp.AppendError(nil, "ERR Holdfast has no debugger for scripts; debug them on redis-server")
	case is(word, "help") && len(rest) == 0:
		reply = resp.AppendArray(nil, len(scriptHelp))
		for _, line := range scriptHelp {
			reply = resp.AppendSimple(reply, line)
		}
		return reply
	case is(word, "load") || is(word, "exists") || is(word, "kill") || is(word, "debug") || is(word, "help"):
		return errorReply(errArity(append([]byte("script|"), word...)))
	default:
		return resp.AppendError(nil, fmt.Sprintf("ERR unknown subcommand '%.128s'. Try SCRIPT HELP.", word))
	}
}

// IsNoScript reports whether a reply says that a script is not known.
func IsNoScript(reply []byte) bool { return string(reply) == string(errNoScript) }
