package core

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/replica"
)

func TestOnlyEqualAppendsShareTheirBytes(t *testing.T) {
	first, second := &raftpb.Entry{Data: []byte("one")}, &raftpb.Entry{Data: []byte("two")}
	message := func(commit uint64, entries ...*raftpb.Entry) replica.Message {
		return replica.Message{Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Commit: &commit, Entries: entries}}
	}
	for name, test := range map[string]struct {
		envelope string
		message  replica.Message
	}{
		"the same":         {"a", message(1, first)},
		"another envelope": {"b", message(1, first)},
		"another commit":   {"a", message(2, first)},
		"another entry":    {"a", message(1, second)},
		"more entries":     {"a", message(1, second, first)},
		"no entries":       {"a", message(1)},
	} {
		var sent encodedAppends
		earlier := sent.encode([]byte("a"), message(1, first))
		sent.encode([]byte("a"), message(1, &raftpb.Entry{})) // the first follower gets all of its appends before the next gets any
		got := sent.encode([]byte(test.envelope), test.message)
		if want := test.message.Append([]byte(test.envelope)); !bytes.Equal(got, want) {
			t.Errorf("%s: encoded as %q, want %q", name, got, want)
		}
		if shared := &got[0] == &earlier[0]; shared != (name == "the same") {
			t.Errorf("%s: sharing is %v", name, shared)
		}
	}
}
