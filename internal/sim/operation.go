package sim

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/resp"
)

// operation is what a client sends at once: a command, a pipeline or a transaction.
type operation struct {
	commands    [][]string
	transaction bool
	// watching, if set, is the connection that has the transaction's WATCH.
	watching *connection
	// ids has a request ID for each of the first few commands.
	ids []string
	// blocks exempts it from AnswerWithin.
	blocks bool
}

func single(args ...string) operation { return operation{commands: [][]string{args}} }

func (op operation) isPipeline() bool { return !op.transaction && len(op.commands) > 1 }

func (op operation) inArray() bool { return op.transaction || op.isPipeline() }

func (op operation) command(i int) []string {
	if i < len(op.ids) {
		return slices.Concat([]string{"ONCE", op.ids[i]}, op.commands[i])
	}
	return op.commands[i]
}

// onTheWire returns the commands as the client sends them.
func (op operation) onTheWire() (commands [][]string) {
	for i := range op.commands {
		commands = append(commands, op.command(i))
	}
	if op.transaction {
		return slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
	}
	return commands
}

// words describes the operation, for traces and failures.
func (op operation) words() (words []string) {
	for _, command := range op.onTheWire() {
		words = append(append(words, command...), ";")
	}
	return words[:len(words)-1]
}

// outcome makes one reply of those that ended with the operation's. For a pipeline it is an array,
// unless the cluster did not run it or left it in doubt.
func (op operation) outcome(call *Call, replies [][]byte) []byte {
	last := replies[len(replies)-1]
	switch c := call.Node.cluster; {
	case op.watching != nil && invitesResend(last):
		c.Failf("%s answered %v with %q, after which clients resend it with no WATCH", call.Node.Name, call, last)
	case op.watching != nil && (call.lastResult == nil || invitesResend(call.lastResult)):
		call.notRun = true
	case call.lastResult == nil && call.flights == 0 && last[0] == byte(resp.Error):
		c.Failf("%v is not valid: %q", call, replies)
	}
	if !op.isPipeline() {
		return last
	}
	replies = replies[len(replies)-len(op.commands):]
	for _, word := range []string{"-UNKNOWN", "-OOM"} {
		if i := slices.IndexFunc(replies, func(reply []byte) bool { return bytes.HasPrefix(reply, []byte(word)) }); i >= 0 {
			return replies[i]
		}
	}
	if !slices.ContainsFunc(replies, func(reply []byte) bool { return !invitesResend(reply) }) {
		return replies[0]
	}
	return append(resp.AppendArray(nil, len(replies)), slices.Concat(replies...)...)
}

func invitesResend(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-TRYAGAIN")) || bytes.HasPrefix(reply, []byte("-CLUSTERDOWN"))
}

var trailingRefusals = regexp.MustCompile(`\n(-(TRYAGAIN|CLUSTERDOWN) [^\r]*\r\n)+$`)

// cutShort reports whether a pipeline got the right replies to its first commands, and refusals of all the rest.
// That can befall one that needs several rounds.
func (op operation) cutShort(got, want string) bool {
	if !op.isPipeline() {
		return false
	}
	refusals := trailingRefusals.FindStringIndex(got)
	return refusals != nil && strings.HasPrefix(want, got[:refusals[0]+1])
}

// sameReply compares exactly, but for the times that the operation reads.
func (op operation) sameReply(got, want string) bool {
	readsTime := slices.ContainsFunc(op.commands, func(args []string) bool {
		return strings.HasSuffix(args[0], "TTL") || strings.HasSuffix(args[0], "EXPIRETIME")
	})
	return got == want || readsTime && slices.EqualFunc(strings.Split(got, "\r\n"), strings.Split(want, "\r\n"), func(a, b string) bool {
		x, y := integer(a), integer(b)
		return a == b || y > ttlStepSeconds && max(x-y, y-x) < timeTolerance
	})
}
