package session

import (
	"fmt"

	"github.com/tarrow/holdfast/internal/resp"
)

func errorf(format string, args ...any) []byte {
	return resp.AppendError(nil, fmt.Sprintf(format, args...))
}

var (
	replyOK            = resp.AppendSimple(nil, "OK")
	replySyntax        = errorf("ERR syntax error")
	replyNoAuth        = errorf("NOAUTH Authentication required.")
	replyTooLarge      = errorf("ERR command is larger than 8 MiB or has over 65536 parts; a value may be up to 1 MiB")
	replyNoMemory      = errorf("TRYAGAIN this node has no memory to spare for large commands or replies; back off and retry")
	replyNoRoom        = errorf("ERR this node has no memory to spare for the transaction; back off, and begin again at WATCH")
	replyNotStarted    = errorf("TRYAGAIN the command waited too long behind earlier ones on this connection; back off and retry")
	replyReadLate      = errorf("TRYAGAIN the read was not answered in time; back off and retry")
	replyNotNoted      = errorf("TRYAGAIN the group could not take a note of the WATCH; back off and retry")
	replyWithdrawn     = errorf("TRYAGAIN the write could not be sent to the group's leader in time; back off and retry")
	replyWriteLate     = errorf("UNKNOWN the write was not answered in time, and may be applied; retry only under the same ONCE id")
	replyReadOvertaken = errorf("UNKNOWN the read has no answer, and a later write of this pipeline may have been applied, so a retry may see that write")
	replyWriteLost     = errorf("UNKNOWN this node had no memory to spare for the write's reply; retry only under the same ONCE id")
)

func isRefusal(word []byte) bool {
	switch string(word) {
	case "TRYAGAIN", "CLUSTERDOWN", "NOAUTH":
		return true
	}
	return false
}
