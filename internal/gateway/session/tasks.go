package session

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// task is the work of a request that is more than one call to its slot. It begins after all earlier
// requests have ended, and no later one starts before it has called finishTask.
// It makes its calls with ask, and goes on when their results come.
type task func(*request)

func (p *pipeline) startTask(r *request) {
	r.state, p.taskRunning = started, true
	r.task(r)
}

func (p *pipeline) finishTask(r *request, reply []byte) {
	p.taskRunning = false
	p.returned(r)
	p.answer(r, reply)
}

// ask makes a call for a task, to a group or else by its slot, and passes its reply to done.
func (p *pipeline) ask(r *request, group *cluster.GroupID, data kv.Request, done func(reply []byte)) {
	data.User = p.user.number
	p.host.Submit(p.limitLogging(&Call{Group: group, Request: data, Arrived: r.arrived, done: done}, r))
}

// finishWith ends a task with the reply to one last call.
func (p *pipeline) finishWith(r *request, group *cluster.GroupID, data kv.Request) {
	p.ask(r, group, data, func(reply []byte) { p.finishTask(r, p.keepPosts(r, reply)) })
}
