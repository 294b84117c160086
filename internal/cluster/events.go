package cluster

import (
	"fmt"
	"strings"
)

// Events says which keyspace notifications are sent. Log entries carry it, so a bit never changes its meaning.
type Events uint16

// The channels that are used, and then the classes of events, in the order of eventLetters.
const (
	KeyspaceEvents Events = 1 << iota
	KeyeventEvents
	GenericEvents
	StringEvents
	ListEvents
	SetEvents
	HashEvents
	SortedSetEvents
	StreamEvents
	ExpiredEvents
)

// eventLetters ends with that for evictions, of which there are none.
const eventLetters = "KEg$lshztxe"

// ParseEvents takes the letters of Redis's notify-keyspace-events.
func ParseEvents(letters string) (events Events, _ error) {
	for _, letter := range strings.ReplaceAll(letters, "A", "g$lshztxe") {
		i := strings.IndexRune(eventLetters, letter)
		if i < 0 {
			return 0, fmt.Errorf("notify_keyspace_events has the letter %q; choose from %s and A", letter, eventLetters)
		}
		events |= 1 << i
	}
	if channels := KeyspaceEvents | KeyeventEvents; events != 0 && (events&channels == 0 || events&^channels == 0) {
		return 0, fmt.Errorf("notify_keyspace_events is %q, which sends nothing; give K or E, and a class of events, as in \"Ex\"", letters)
	}
	return events, nil
}

func (e Events) String() (letters string) {
	for i, letter := range eventLetters {
		if e&(1<<i) != 0 {
			letters += string(letter)
		}
	}
	return letters
}
