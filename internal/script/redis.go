package script

import (
	"strings"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/script/sandbox"
)

const (
	priceCall     = 300
	priceArgument = 40
	priceDigest   = 400
)

// call is one run of a script.
type call struct {
	*sandbox.Run
	host     Host
	level    level.Level
	protocol int // in which the script sees replies
	reply    []byte
	// hostPanic is passed on once the run has ended. It may be one replica's alone, so it must not become a reply.
	hostPanic any
}

// method makes a builtin of one of a call's methods.
func method(m func(*call) int) sandbox.Builtin {
	return func(r *sandbox.Run) int { return m(r.Host.(*call)) }
}

func redisLibrary() sandbox.Library {
	ignore := func(*sandbox.Run) int { return 0 }
	type number = sandbox.Number
	return sandbox.Library{
		"call": method((*call).commandOrRaise), "pcall": method(func(c *call) int { result, _ := c.command(); return c.Return(result) }),
		"error_reply": method((*call).errorReply), "status_reply": method((*call).statusReply),
		"sha1hex": method((*call).digest), "setresp": method((*call).setProtocol), "acl_check_cmd": method((*call).checkCommand),
		"REDIS_VERSION": sandbox.String("7.0.15"), "REDIS_VERSION_NUM": number(0x07000f),

		// Every replica runs the whole script, so it has no say in what is replicated, and its log would be written five times.
		"replicate_commands": func(r *sandbox.Run) int { return r.Return(sandbox.Bool(true)) },
		"breakpoint":         func(r *sandbox.Run) int { return r.Return(sandbox.Bool(false)) },
		"set_repl":           ignore, "log": ignore, "debug": ignore,
		"REPL_NONE": number(0), "REPL_AOF": number(1), "REPL_SLAVE": number(2), "REPL_REPLICA": number(2), "REPL_ALL": number(3),
		"LOG_DEBUG": number(0), "LOG_VERBOSE": number(1), "LOG_NOTICE": number(2), "LOG_WARNING": number(3),
	}
}

// wrap returns a table of one field.
func (c *call) wrap(name sandbox.String, value sandbox.Value) *sandbox.Table {
	t := c.NewTable()
	t.Set(c.Run, name, value)
	return t
}

// field returns Nil for a value that is not a table.
func (c *call) field(v sandbox.Value, name sandbox.String) sandbox.Value {
	if t, isTable := v.(*sandbox.Table); isTable {
		return t.Get(c.Run, name)
	}
	return sandbox.Nil
}

func (c *call) failure(message string) *sandbox.Table { return c.wrap("err", sandbox.String(message)) }

func (c *call) commandOrRaise() int {
	result, failed := c.command()
	if failed {
		c.Raise(result)
	}
	return c.Return(result)
}

// command runs the builtin's arguments as a command.
func (c *call) command() (result sandbox.Value, failed bool) {
	if c.Count() == 0 {
		return c.failure("ERR Please specify at least one argument for this redis lib call"), true
	}
	c.Charge(priceCall + c.Count()*priceArgument)
	args := make([][]byte, c.Count())
	for i := range args {
		text, isText := c.Arg(i + 1).(sandbox.String)
		if n, isNumber := c.Arg(i + 1).(sandbox.Number); isNumber {
			if n == 0 && c.level >= level.Fifth {
				n = 0 // a command gets no "-0", which is not an integer; Redis 8 and Valkey do the same
			}
			text = sandbox.String(c.FormatNumber(float64(n), 17))
		} else if !isText {
			return c.failure("ERR Lua redis lib command arguments must be strings or integers"), true
		}
		c.Charge(len(text))
		args[i] = []byte(text)
	}
	c.Settle()
	reply := c.askHost(args)
	c.Charge(3 * len(reply))
	c.Settle()
	result, _ = c.valueOf(string(resp.Convert(make([]byte, 0, len(reply)+len("$-1")), reply, c.protocol)))
	return result, reply[0] == byte(resp.Error)
}

func (c *call) askHost(args [][]byte) []byte {
	defer func() {
		if c.hostPanic = recover(); c.hostPanic != nil {
			c.Abort(ErrTooMuchWork)
		}
	}()
	return c.host.Call(args)
}

const wrongArguments = "ERR wrong number or type of arguments"

func (c *call) errorReply() int {
	text, isText := c.Arg(1).(sandbox.String)
	if !isText || c.Count() != 1 {
		return c.Return(c.failure(wrongArguments))
	}
	c.Charge(min(len(text), maxErrorBytes))
	message := strings.TrimPrefix(errorText(text), "-")
	if !strings.Contains(message, " ") {
		message = "ERR " + message
	}
	return c.Return(c.failure(message))
}

func (c *call) statusReply() int {
	if _, isText := c.Arg(1).(sandbox.String); !isText || c.Count() != 1 {
		return c.Return(c.failure(wrongArguments))
	}
	return c.Return(c.wrap("ok", c.Arg(1)))
}

func (c *call) digest() int {
	if c.Count() != 1 {
		c.Raise(c.failure("ERR wrong number of arguments"))
	}
	text, _ := c.ToString(c.Arg(1))
	c.Charge(priceDigest + 3*len(text))
	return c.Return(sandbox.String(Name([]byte(text))))
}

func (c *call) setProtocol() int {
	if c.Count() != 1 {
		c.Raise(c.failure("ERR redis.setresp() requires one argument."))
	}
	version, _ := c.ToNumber(c.Arg(1))
	if version != 2 && version != 3 {
		c.Raise(c.failure("ERR RESP version must be 2 or 3."))
	}
	c.protocol = int(version)
	return 0
}

func (c *call) checkCommand() int {
	const longestName = 64
	name := c.StringArg(1)
	c.Charge(priceCall)
	exists, permitted := c.host.Permits([]byte(name[:min(len(name), longestName)]))
	if !exists {
		c.Raise(c.failure("ERR Invalid command passed to redis.acl_check_cmd()"))
	}
	return c.Return(sandbox.Bool(permitted))
}
