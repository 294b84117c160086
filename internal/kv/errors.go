package kv

import (
	"fmt"

	"github.com/tarrow/holdfast/internal/resp"
)

// replyError is an error for the client. Its text is the whole reply.
type replyError string

func (e replyError) Error() string { return string(e) }

// Redis's errors, word for word: clients match on them.
const (
	errSyntax     replyError = "ERR syntax error"
	errWrongType  replyError = "WRONGTYPE Operation against a key holding the wrong kind of value"
	errCrossSlot  replyError = "CROSSSLOT Keys in request don't hash to the same slot"
	errNotInteger replyError = "ERR value is not an integer or out of range"
	errNotFloat   replyError = "ERR value is not a valid float"
	errOverflow   replyError = "ERR increment or decrement would overflow"
	errNotFinite  replyError = "ERR increment would produce NaN or Infinity"
	errCursor     replyError = "ERR invalid cursor"
	errExecAbort  replyError = "EXECABORT Transaction discarded because of previous errors."
)

// Holdfast's own errors.
const (
	errNotRun       replyError = "EXECABORT the watched transaction could not be run; back off, and begin again at WATCH"
	errLostWatch    replyError = "EXECABORT this host sent WATCH to another node, and a watched key has changed; begin again at WATCH, or retry if there was none"
	errKeySize      replyError = "ERR key is larger than 4 KiB; use a shorter one"
	errValueSize    replyError = "ERR value is larger than 1 MiB; split it over several keys"
	errHashSize     replyError = "ERR hash is too large to read at once; use HSCAN"
	errPatternSize  replyError = "ERR pattern is longer than 256 bytes; use a shorter one"
	errRequestSize  replyError = "ERR request is larger than 8 MiB or has over 65536 parts; split it"
	errReplySize    replyError = "ERR reply would be larger than 8 MiB; ask for less at a time"
	errTooMuchWork  replyError = "ERR command or transaction is too much work to do at once; use fewer keys, smaller values or a simpler pattern"
	errMalformed    replyError = "ERR the group cannot run this request; if the command is new, finish the upgrade and run holdfast finalize"
	errNotUUID      replyError = "ERR request ID is not a UUIDv7; give one like 01920f3a-7b1c-7d2e-8f40-123456789abc"
	errOnceNotWrite replyError = "ERR ONCE takes one write command with a key; send other commands without it"
	errOnceTwice    replyError = "ERR a transaction takes one ONCE, whose ID covers all its commands"
	errNotInMulti   replyError = "ERR a transaction is within one slot; send this command outside MULTI"
	errIDReused     replyError = "ERR request ID was already used with other arguments; make a new ID for each write"
	errIDAhead      replyError = "ERR request ID is dated over a minute ahead; check the client's clock"
	errIDExpired    replyError = "EXPIRED request ID is older than the retention window; read to learn whether an earlier attempt was applied"
	errInternalID   replyError = "TRYAGAIN the write was dated over a minute from its group's clock; retry, and check the nodes' clocks"
)

func errArity(name []byte) error {
	var buffer [longestWord]byte
	return replyError("ERR wrong number of arguments for '" + string(lowerCase(&buffer, name)) + "' command")
}

func errExpireTime(name []byte) error {
	return replyError(fmt.Sprintf("ERR invalid expire time in '%s' command", name))
}

func errUnknownCommand(name []byte) error {
	return replyError(fmt.Sprintf("ERR unknown command '%.128s'", name))
}

// errorReply encodes err, or returns nil if it is nil.
func errorReply(err error) []byte {
	if err == nil {
		return nil
	}
	return resp.AppendError(nil, err.Error())
}

// IsTooMuchWork reports whether a reply says that a request passed the limit on work.
func IsTooMuchWork(reply []byte) bool { return string(reply) == "-"+string(errTooMuchWork)+"\r\n" }
