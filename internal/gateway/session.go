package gateway

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"strconv"

	"github.com/tarrow/holdfast/internal/resp"
)

const maxClientName = 256

var replyWrongPass = errorf("WRONGPASS invalid username-password pair or user is disabled.")

// admits compares digests, so that the time taken tells nothing of the
// password, not even its length.
func (g *Gateway) admits(user, password []byte) bool {
	given, wanted := sha256.Sum256(password), sha256.Sum256([]byte(g.options.Password))
	matches := subtle.ConstantTimeCompare(given[:], wanted[:]) == 1
	return string(user) == "default" && (matches || g.options.Password == "")
}

func runAuth(c *connection, args [][]byte) []byte {
	user := []byte("default")
	switch {
	case len(args) > 3:
		return replySyntax
	case len(args) == 3:
		user = args[1]
	case c.gateway.options.Password == "":
		return errorf("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	}
	if !c.gateway.admits(user, args[len(args)-1]) {
		return replyWrongPass
	}
	c.authenticate()
	return replyOK
}

// runHello changes nothing unless all of the command is good.
func runHello(c *connection, args [][]byte) []byte {
	protocol, name, admitted := c.protocol, c.name, c.authenticated
	if len(args) > 1 {
		if protocol, _ = strconv.Atoi(string(args[1])); protocol != 2 && protocol != 3 {
			return errorf("NOPROTO unsupported protocol version")
		}
	}
	for options := args[min(2, len(args)):]; len(options) > 0; {
		switch {
		case is(options[0], "auth") && len(options) >= 3:
			if admitted = c.gateway.admits(options[1], options[2]); !admitted {
				return replyWrongPass
			}
			options = options[3:]
		case is(options[0], "setname") && len(options) >= 2:
			if !validName(options[1]) {
				return replyBadName
			}
			name, options = string(options[1]), options[2:]
		default:
			return errorf("ERR Syntax error in HELLO option; give HELLO 2|3 [AUTH default password] [SETNAME name]")
		}
	}
	if !admitted {
		return errorf("NOAUTH HELLO must be called with the client already authenticated; give HELLO 3 AUTH default <password>")
	}
	c.authenticate()
	c.protocol, c.name = protocol, name
	return appendValue(nil, fields{
		"server", "holdfast", "version", redisVersion, "proto", protocol, "id", int(c.id),
		"mode", "cluster", "role", "master", "modules", []any{},
	})
}

var replyBadName = errorf("ERR Client names cannot contain spaces, newlines or special characters, or be over %d bytes.", maxClientName)

func validName(name []byte) bool {
	return len(name) <= maxClientName && !bytes.ContainsFunc(name, func(r rune) bool { return r < '!' || r > '~' })
}

func runClient(c *connection, args [][]byte) []byte {
	switch word := subcommand(args); {
	case word == "id" && len(args) == 2:
		return resp.AppendInt(nil, int64(c.id))
	case word == "getname" && len(args) == 2:
		if c.name == "" {
			return resp.AppendNull(nil)
		}
		return resp.AppendBulkString(nil, c.name)
	case word == "setname" && len(args) == 3:
		if !validName(args[2]) {
			return replyBadName
		}
		c.name = string(args[2])
		return replyOK
	case word == "setinfo" && len(args) == 4:
		return replyOK
	case word == "info" && len(args) == 2:
		return resp.AppendBulk(nil, fmt.Appendf(nil, "id=%d addr=%s laddr=%s name=%s db=0 user=default resp=%d\n",
			c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.name, c.protocol))
	case word == "tracking":
		// Saying OK and sending no invalidations would let the client serve stale values.
		return errorf("ERR Holdfast does not support CLIENT TRACKING; turn off the client's cache (DisableCache in valkey-go and rueidis)")
	}
	return unknownSubcommand(args, "ID, GETNAME, SETNAME, SETINFO and INFO")
}

func runQuit(c *connection, _ [][]byte) []byte {
	c.quitting = true
	return replyOK
}

func runReset(c *connection, _ [][]byte) []byte {
	c.resetSession()
	return resp.AppendSimple(nil, "RESET")
}

// runReadOnly does not weaken reads: they stay linearizable.
func runReadOnly(c *connection, _ [][]byte) []byte {
	c.ownShare = true
	return replyOK
}

func runReadWrite(c *connection, _ [][]byte) []byte {
	c.ownShare = false
	return replyOK
}

func runPing(c *connection, args [][]byte) []byte {
	switch len(args) {
	case 1:
		return resp.AppendSimple(nil, "PONG")
	case 2:
		return runEcho(c, args)
	}
	return wrongArity("ping")
}

func runEcho(_ *connection, args [][]byte) []byte { return resp.AppendBulk(nil, args[1]) }

func runSelect(_ *connection, args [][]byte) []byte {
	if string(args[1]) != "0" {
		return errorf("ERR SELECT is not allowed in cluster mode; there is only database 0")
	}
	return replyOK
}
