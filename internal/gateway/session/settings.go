package session

import (
	"bytes"
	"strconv"

	"github.com/tarrow/holdfast/internal/resp"
)

const maxClientName = 256

// runHello changes nothing unless all of the command is good.
func runHello(s *Session, args [][]byte) []byte {
	protocol, name, credential := s.protocol, s.name, s.credential
	if len(args) > 1 {
		if protocol, _ = strconv.Atoi(string(args[1])); protocol != 2 && protocol != 3 {
			return errorf("NOPROTO unsupported protocol version")
		}
	}
	for options := args[min(2, len(args)):]; len(options) > 0; {
		switch {
		case is(options[0], "auth") && len(options) >= 3:
			var refusal []byte
			if credential, refusal = s.checkPassword(options[1], options[2]); credential == nil {
				return refusal
			}
			options = options[3:]
		case is(options[0], "setname") && len(options) >= 2:
			if !validName(options[1]) {
				return replyBadName
			}
			name, options = string(options[1]), options[2:]
		default:
			return errorf("ERR Syntax error in HELLO option; give HELLO 2|3 [AUTH user password] [SETNAME name]")
		}
	}
	if credential == nil {
		return errorf("NOAUTH HELLO must be called with the client already authenticated; give HELLO 3 AUTH <user> <password>")
	}
	s.credential = credential
	s.protocol, s.name = protocol, name
	return resp.AppendValue(nil, resp.Fields{
		"server", "holdfast", "version", redisVersion, "proto", protocol, "id", int(s.options.ID),
		"mode", "cluster", "role", "master", "modules", []any{},
	})
}

var replyBadName = errorf("ERR Client names cannot contain spaces, newlines or special characters, or be over %d bytes.", maxClientName)

func validName(name []byte) bool {
	return len(name) <= maxClientName && !bytes.ContainsFunc(name, func(r rune) bool { return r < '!' || r > '~' })
}

func runClient(s *Session, args [][]byte) []byte {
	switch word := subcommand(args); {
	case word == "id" && len(args) == 2:
		return resp.AppendInt(nil, int64(s.options.ID))
	case word == "getname" && len(args) == 2:
		if s.name == "" {
			return resp.AppendNull(nil)
		}
		return resp.AppendBulkString(nil, s.name)
	case word == "setname" && len(args) == 3:
		if !validName(args[2]) {
			return replyBadName
		}
		s.name = string(args[2])
		return replyOK
	case word == "setinfo" && len(args) == 4:
		if fitToShow := validName(args[3]); is(args[2], "lib-name") { // or it could break a line of CLIENT LIST
			s.client.NoteName(args[3], fitToShow)
		} else if is(args[2], "lib-ver") && fitToShow {
			s.client.NoteVersion(args[3])
		}
		return replyOK
	case word == "info" && len(args) == 2:
		return describeClients(s.host.Clients(false))
	case word == "list":
		return s.listClients(args)
	case word == "kill" && len(args) > 2:
		return s.killClients(args)
	case word == "maint_notifications":
		s.client.Standalone = true // of ioredis's clients, only the plain one asks for these, and it can do without
	case word == "tracking":
		// Saying OK and sending no invalidations would let the client serve stale values.
		return errorf("ERR Holdfast does not support CLIENT TRACKING; turn off the client's cache (DisableCache in valkey-go and rueidis)")
	}
	return unknownSubcommand(args, "ID, GETNAME, SETNAME, SETINFO, INFO, LIST and KILL")
}

func runQuit(s *Session, _ [][]byte) []byte {
	s.quitting = true
	return replyOK
}

func runReset(s *Session, _ [][]byte) []byte {
	s.reset()
	return resp.AppendSimple(nil, "RESET")
}

// runReadMode is READONLY and READWRITE. Neither weakens reads: they stay linearizable.
func runReadMode(s *Session, _ [][]byte) []byte {
	s.client.UsesSlotMap, s.client.MayReadReplicas = true, true
	return replyOK
}

func runPing(s *Session, args [][]byte) []byte {
	switch count := len(args); {
	case count <= 2 && s.onlyListens():
		return pong(args)
	case count == 1:
		return resp.AppendSimple(nil, "PONG")
	case count == 2:
		return runEcho(s, args)
	}
	return wrongArity("ping")
}

func runEcho(_ *Session, args [][]byte) []byte { return resp.AppendBulk(nil, args[1]) }

func runSelect(_ *Session, args [][]byte) []byte {
	if string(args[1]) != "0" {
		return errorf("ERR SELECT is not allowed in cluster mode; there is only database 0")
	}
	return replyOK
}
