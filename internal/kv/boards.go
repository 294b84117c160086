package kv

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// boardsBytes bounds the messages of all a node's boards together.
	boardsBytes = 64 << 20
	// maxForgottenTopics ends a generation of Boards.forgotten.
	maxForgottenTopics = 1 << 15
)

// Lock keeps a node's boards from using Boards, or each other's messages, at the same time.
type Lock interface {
	Lock()
	Unlock()
}

type noLock struct{}

func (noLock) Lock()   {}
func (noLock) Unlock() {}

// Boards is the memory that all of a node's boards share. The zero value is ready.
type Boards struct {
	filled []*Board // those that have messages
	bytes  int
	posts  uint64

	// forgotten has the last mark that was dropped of each topic. The newer generation is first.
	forgotten [2]map[boardTopic]Mark
}

type boardTopic struct {
	board *Board
	hash  uint64
}

func (s *Boards) add(b *Board, p *posted) {
	if len(b.all) == 0 {
		s.filled, b.byTopic = append(s.filled, b), map[Topic][]*posted{}
	}
	s.posts++
	p.number, b.all, b.bytes, s.bytes = s.posts, append(b.all, p), b.bytes+p.size(), s.bytes+p.size()
	for _, topic := range p.topics() {
		b.byTopic[topic] = append(b.byTopic[topic], p)
	}
	for b.bytes > boardBytes {
		s.dropOldest(b)
	}
	for s.bytes > boardsBytes {
		s.dropOldest(slices.MinFunc(s.filled, func(x, y *Board) int { return cmp.Compare(x.all[0].number, y.all[0].number) }))
	}
}

func (s *Boards) dropOldest(b *Board) {
	oldest := b.all[0]
	b.all[0], b.all, b.bytes, s.bytes = nil, b.all[1:], b.bytes-oldest.size(), s.bytes-oldest.size()
	for _, topic := range oldest.topics() {
		s.noteForgotten(boardTopic{b, xxhash.Sum64String(string(topic))}, oldest.Mark)
		list := b.byTopic[topic]
		if list[0], b.byTopic[topic] = nil, list[1:]; len(list) == 1 {
			delete(b.byTopic, topic)
		}
	}
	if len(b.all) == 0 {
		b.all, b.byTopic = nil, nil // an emptied map would keep its memory
		s.filled = slices.DeleteFunc(s.filled, func(other *Board) bool { return other == b })
	}
}

func (s *Boards) noteForgotten(topic boardTopic, mark Mark) {
	if s.forgotten[0] == nil || len(s.forgotten[0]) == maxForgottenTopics {
		for old, last := range s.forgotten[1] {
			if old.board.blurred == nil {
				old.board.blurred = map[uint64]Mark{}
			}
			old.board.blurred[last.Epoch()] = max(old.board.blurred[last.Epoch()], last)
		}
		s.forgotten = [2]map[boardTopic]Mark{{}, s.forgotten[0]}
	}
	s.forgotten[0][topic] = mark
}

// hasForgotten reports whether a subscriber that is at a mark may have lost a message of a topic. Below
// the fifth level a quiet subscriber's mark may be of any age, so there it goes only by the topic's own record.
func (s *Boards) hasForgotten(b *Board, after Mark, topic []byte) bool {
	key := boardTopic{b, xxhash.Sum64(topic)}
	return max(s.forgotten[0][key], s.forgotten[1][key]) > after || after.IsLogged() && b.blurred[after.Epoch()] > after
}
