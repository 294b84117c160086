package pubsub

import (
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// stage is some calls that an unsubscription waits for. Their replies are void once it has gone on to another stage, or has run.
type stage struct {
	owner *Subscriber
	began time.Duration

	calls   int      // under way
	later   []func() // to do at laterAt
	laterAt time.Duration
}

// ask repeats a call for as long as it gets TRYAGAIN. It drops any other error, which more tries would get too.
func (w *stage) ask(req kv.Request, then func(reply []byte)) {
	w.calls++
	w.owner.host.Ask(req, func(reply []byte) {
		switch w.calls--; {
		case w.owner.leaving == nil || w.owner.leaving.stage != w:
		case resp.IsTryAgain(reply):
			w.afterPause(func() { w.ask(req, then) })
		case resp.ErrorWord(reply) == nil:
			then(reply)
		}
	})
}

// afterPause makes longer pauses as the stage goes on.
func (w *stage) afterPause(step func()) {
	now := w.owner.host.Now()
	w.later, w.laterAt = append(w.later, step), now+time.Millisecond+(now-w.began)/8
}

// advance reports whether no call is under way or left to make.
func (w *stage) advance() (idle bool) {
	if due := w.later; w.owner.host.Now() >= w.laterAt {
		w.later = nil
		for _, step := range due {
			step()
		}
	}
	return w.calls == 0 && len(w.later) == 0
}
