package pubsub

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
)

// socket.io's adapter counts its servers by the subscribers of a namespace's channel, so each of those tells the channel's leader of itself.
// A cluster client adds up the counts of the nodes in its slot map, and one of those adds the subscribers at all other nodes to its own.
// A plain client asks only one node, which must count everyone. Only ioredis shows which of the two kinds a client is.
// For node-redis, one node gives the whole count if the client's host has only one server.

const attendEvery = time.Second

// attendance is the topics for which a subscriber is counted at other nodes.
type attendance struct {
	attended       []kv.Topic
	attendAt       time.Duration // zero if there are none
	attendsAsPlain bool          // it was ioredis's plain client when the first of them was added
}

// attend follows a change of a subscription.
func (s *Subscriber) attend(topic kv.Topic, present bool) {
	switch place := slices.Index(s.attended, topic); {
	case place >= 0:
		s.attended = slices.Delete(s.attended, place, place+1)
	case present && compat.IsNamespaces(topic):
		if s.attended = append(s.attended, topic); len(s.attended) == 1 {
			client := s.host.Client()
			s.attendsAsPlain = client.SubscribesAsPlain(client.Name)
		}
	default:
		return
	}
	if s.attendsAsPlain {
		s.host.UseAudience(func(a *Audience) { a.noteAttendee(s.host.Attendee().Host, present) })
	}
	s.host.Ask(s.host.Attendee().Attend(topic, present), nil)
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

// HasPlainAttendee reports whether one of a host's subscribers here is ioredis's plain client, and is counted at other nodes.
func (a *Audience) HasPlainAttendee(host uint64) bool { return a.attended[host] > 0 }

func (s *Subscriber) advanceAttendance() {
	switch {
	case len(s.attended) == 0:
		s.attendAt = 0
	case s.attendAt == 0:
		s.attendAt = s.host.Now() + attendEvery
	case s.host.Now() >= s.attendAt:
		s.attendAt = s.host.Now() + attendEvery
		for _, topic := range s.attended {
			s.host.Ask(s.host.Attendee().Attend(topic, true), nil)
		}
	}
}
