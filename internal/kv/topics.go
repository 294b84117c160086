package kv

import (
	"encoding/binary"
	"maps"
	"slices"
)

const (
	// wholeSlot is the kind of the topic that stands for all those of one slot, which follows it. Every look heeds it.
	wholeSlot Topic = "w"
	// maxTopicsBytes bounds the names in a Topics.
	maxTopicsBytes = 128 << 10
)

func everyTopicOf(slot uint16) Topic {
	return Topic(binary.BigEndian.AppendUint16([]byte(wholeSlot), slot))
}

// Topics is a set of bounded size. Once it is full, a further topic stands for its whole slot. The zero value is empty.
type Topics struct {
	bySlot map[uint16]map[Topic]bool
	bytes  int
}

// Add puts in some topics.
func (s *Topics) Add(topics ...Topic) {
	if s.bySlot == nil {
		s.bySlot = map[uint16]map[Topic]bool{}
	}
	for _, topic := range topics {
		slot := topic.Slot()
		if s.bySlot[slot] == nil {
			s.bySlot[slot] = map[Topic]bool{}
		}
		if !s.bySlot[slot][topic] && s.bytes+len(topic) > maxTopicsBytes {
			topic = everyTopicOf(slot)
		}
		if !s.bySlot[slot][topic] {
			s.bySlot[slot][topic], s.bytes = true, s.bytes+len(topic)
		}
	}
}

// IsEmpty reports whether it has none.
func (s *Topics) IsEmpty() bool { return len(s.bySlot) == 0 }

// Slots returns those that it has topics of, in order.
func (s *Topics) Slots() []uint16 { return slices.Sorted(maps.Keys(s.bySlot)) }

// Of returns the topics of a slot, in order.
func (s *Topics) Of(slot uint16) []Topic { return slices.Sorted(maps.Keys(s.bySlot[slot])) }

// All returns every topic, in order of slot.
func (s *Topics) All() (all []Topic) {
	for _, slot := range s.Slots() {
		all = append(all, s.Of(slot)...)
	}
	return all
}

// Remove takes out the topics of a slot.
func (s *Topics) Remove(slot uint16) {
	for topic := range s.bySlot[slot] {
		s.bytes -= len(topic)
	}
	delete(s.bySlot, slot)
}

func (s *Topics) encode() (list []byte) {
	for _, topic := range s.All() {
		list = appendItem(list, string(topic))
	}
	return list
}

// addEncoded puts in what encode returned.
func (s *Topics) addEncoded(list []byte) {
	for topic, rest := cutItem(list); len(topic) > 0; topic, rest = cutItem(rest) {
		s.Add(Topic(topic))
	}
}

// PostOfLoss returns the write that closes the subscribers of some topics of one slot. It has an erased message for each.
func PostOfLoss(topics []Topic) (post Request) {
	for _, topic := range topics {
		one := Post(topic, nil)
		post.JoinPost(&one)
	}
	post.Erase()
	post.Write = true
	return post
}
