package session

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/gateway/pubsub"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// countsServers takes PUBSUB NUMSUB for one channel, if this node's own count would not do: see pubsub/attendance.go.
func (s *Session) countsServers(topic kv.Topic) bool {
	if !compat.IsNamespaces(topic) {
		return false
	}
	attendee, plainAtHost := subscriberHost{s}.Attendee(), false
	s.host.UseAudience(func(a *pubsub.Audience) { plainAtHost = a.HasPlainAttendee(attendee.Host) })
	switch view := s.host.Cluster(); {
	case s.client.AsksOneNode(s.protocol, plainAtHost):
		s.countEverywhere(topic, attendee.CountOthers(topic, nil))
	case s.client.IsNodeRedis():
		s.countEverywhere(topic, attendee.CountByHost(topic, view.Listed, view.CountsUnlisted))
	case view.CountsUnlisted:
		s.countEverywhere(topic, attendee.CountOthers(topic, view.Listed))
	default:
		return false
	}
	return true
}

// countEverywhere adds this node's subscribers to the leader's count. It waits a little for a new leader to hear from everyone.
func (s *Session) countEverywhere(topic kv.Topic, data kv.Request) {
	var ask task
	var waited time.Duration
	ask = func(r *request) {
		s.askAboutTopics(r, data, func(reply []byte) {
			others := 0 // below the fifth level
			if resp.Kind(reply[0]) == resp.Integer {
				others = kv.Takers(reply)
			}
			if others < 0 && waited < StartWithin && !s.hasLostPatience() {
				waited += patientPause
				s.patience.retryAt, s.patience.retry = s.now+patientPause, func() { ask(r) }
				return
			}
			if !isTransient(reply) {
				count := int64(max(others, ^others))
				if !slices.Equal(reply, kv.ReplyCountedElsewhere) {
					s.host.UseAudience(func(a *pubsub.Audience) { count += a.Subscribers(topic) })
				}
				reply = resp.AppendInt(resp.AppendBulkString(resp.AppendArray(nil, 2), topic.Name()), count)
			}
			s.finishTask(r, reply)
		})
	}
	s.submit(&request{data: data, task: ask, patient: true})
}
