package gateway

import (
	"github.com/tarrow/holdfast/internal/gateway/session"
	"github.com/tarrow/holdfast/internal/resp"
)

// Short names for the session's limits, which these tests check through a socket.
const (
	answerWithin      = session.AnswerWithin
	startWithin       = session.StartWithin
	leastAllowed      = session.LeastAllowed
	maxBatches        = session.MaxBatches
	maxUnanswered     = session.MaxUnanswered
	maxRefusalDelay   = session.MaxRefusalDelay
	maxWrongPasswords = session.MaxWrongPasswords
	progressBytes     = session.ProgressBytes
	writeBytes        = session.WriteBytes
)

var replyOK = resp.AppendSimple(nil, "OK")

func errorf(text string) []byte { return resp.AppendError(nil, text) }
