package session

import (
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// socket.io's adapter counts its servers by the subscribers of a namespace's channel, so each of those tells the channel's leader of itself.
// A cluster client adds up the counts of the nodes in its slot map, and one of those adds the subscribers at all other nodes to its own.
// A plain client asks only one node, which must count everyone. Only ioredis shows which of the two kinds a client is.
// For node-redis, one node gives the whole count if the client's host has only one server.

const attendEvery = time.Second

// attendance is the topics for which a session is counted at other nodes.
type attendance struct {
	attended       []kv.Topic
	attendAt       time.Duration // zero if there are none
	attendsAsPlain bool          // it was ioredis's plain client when the first of them was added
}

func isNamespaces(topic kv.Topic) bool {
	return topic.Kind() != kv.AnyPattern && isSocketIOs(topic) && strings.Count(topic.Name(), "#") == 2
}

func (s *Session) attendee() kv.Attendee {
	return kv.Attendee{Node: s.host.Cluster().Self, Process: s.host.Origin().Process, Host: s.host.Origin().Host, Number: s.options.ID}
}

// attend follows a change of a subscription.
func (s *Session) attend(topic kv.Topic, present bool) {
	switch place := slices.Index(s.attended, topic); {
	case place >= 0:
		s.attended = slices.Delete(s.attended, place, place+1)
	case present && isNamespaces(topic):
		if s.attended = append(s.attended, topic); len(s.attended) == 1 {
			s.attendsAsPlain = s.habit == scattersCommands && !strings.HasPrefix(s.name, "ioredis-cluster(")
		}
	default:
		return
	}
	if s.attendsAsPlain {
		s.host.UseAudience(func(a *Audience) { a.noteAttendee(s.host.Origin().Host, present) })
	}
	s.host.Submit(&Call{Request: s.attendee().Attend(topic, present), Arrived: s.now})
}

func (a *Audience) noteAttendee(host uint64, present bool) {
	if a.attended == nil {
		a.attended = map[uint64]int{}
	}
	if present {
		a.attended[host]++
	} else if a.attended[host]--; a.attended[host] == 0 {
		delete(a.attended, host)
	}
}

// asksOneNode reports whether the client is ioredis's plain one. In RESP2 only its host's subscribers show that.
func (s *Session) asksOneNode() (plain bool) {
	if s.protocol == 2 && !s.usesSlotMap {
		s.host.UseAudience(func(a *Audience) { plain = a.attended[s.host.Origin().Host] > 0 })
	}
	return s.habit == scattersCommands && (plain || s.standalone)
}

func (s *Session) advanceAttendance() {
	switch {
	case len(s.attended) == 0:
		s.attendAt = 0
	case s.attendAt == 0:
		s.attendAt = s.now + attendEvery
	case s.now >= s.attendAt:
		s.attendAt = s.now + attendEvery
		for _, topic := range s.attended {
			s.host.Submit(&Call{Request: s.attendee().Attend(topic, true), Arrived: s.now})
		}
	}
}

// countsServers takes PUBSUB NUMSUB for one channel, if this node's own count would not do.
func (s *Session) countsServers(topic kv.Topic) bool {
	switch view := s.host.Cluster(); {
	case !isNamespaces(topic):
		return false
	case s.asksOneNode():
		s.countEverywhere(topic, s.attendee().CountOthers(topic, nil))
	case strings.HasPrefix(s.library, "node-redis"):
		s.countEverywhere(topic, s.attendee().CountByHost(topic, view.Listed, view.CountsUnlisted))
	case view.CountsUnlisted:
		s.countEverywhere(topic, s.attendee().CountOthers(topic, view.Listed))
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
					s.host.UseAudience(func(a *Audience) { count += a.byKind[topic.Kind()][topic] })
				}
				reply = resp.AppendInt(resp.AppendBulkString(resp.AppendArray(nil, 2), topic.Name()), count)
			}
			s.finishTask(r, reply)
		})
	}
	s.submit(&request{data: data, task: ask, patient: true})
}
