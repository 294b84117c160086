package wire

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// record has one field of every kind.
type record struct {
	number      uint64
	text        []byte
	nodes       []cluster.NodeID
	first, last bool
}

func (v record) append(b []byte) []byte {
	b = AppendNodes(AppendBytes(Append(b, v.number), v.text), v.nodes)
	return Append(b, Flags(v.first, v.last))
}

func readRecord(b []byte) (record, error) {
	r := NewReader(b)
	v := record{number: r.Uint(), text: r.Bytes(), nodes: r.Nodes()}
	r.Flags(&v.first, &v.last)
	return v, r.Close()
}

func (v record) equal(w record) bool {
	return v.number == w.number && bytes.Equal(v.text, w.text) && slices.Equal(v.nodes, w.nodes) && v.first == w.first && v.last == w.last
}

var sample = record{number: math.MaxUint64, text: []byte("text"), nodes: []cluster.NodeID{1, cluster.MaxNodes}, last: true}

func TestRoundTrip(t *testing.T) {
	if got, err := readRecord(sample.append(nil)); err != nil || !got.equal(sample) {
		t.Errorf("%+v came back as %+v (%v)", sample, got, err)
	}
}

func TestMalformedInput(t *testing.T) {
	whole := sample.append(nil)
	for name, b := range map[string][]byte{
		"nothing":             nil,
		"a byte short":        whole[:len(whole)-1],
		"a byte over":         append(slices.Clone(whole), 0),
		"a number too large":  append(bytes.Repeat([]byte{0xff}, 10), 1, 0, 0, 0),
		"a huge string":       Append(nil, 0, math.MaxUint64, 0, 0),
		"a huge list":         Append(nil, 0, 0, math.MaxInt32, 0),
		"a node out of range": Append(nil, 0, 0, 1, cluster.MaxNodes+1, 0),
	} {
		if v, err := readRecord(b); err != ErrMalformed {
			t.Errorf("%s reads as %+v (%v)", name, v, err)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sample.append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		v, err := readRecord(b)
		if len(v.text)+len(v.nodes) > len(b) || cap(v.text) > len(v.text) {
			t.Fatalf("%d bytes made %+v, with room for %d bytes of text", len(b), v, cap(v.text))
		}
		if again, againErr := readRecord(v.append(nil)); err == nil && (againErr != nil || !again.equal(v)) {
			t.Fatalf("%+v came back as %+v (%v)", v, again, againErr)
		}
	})
}

func TestMembersKeepTheirBirth(t *testing.T) {
	for _, birth := range []cluster.Birth{0, 1, math.MaxUint32} {
		b := AppendMembers(nil, cluster.Members{Index: 9, Term: 2, Birth: birth, Voters: []cluster.NodeID{3, 1}})
		r := NewReader(b)
		if got := r.Members(); got.Birth != birth || !slices.Equal(got.Voters, []cluster.NodeID{3, 1}) || r.Close() != nil {
			t.Errorf("members of birth %d came back as %+v (%v)", birth, got, r.Close())
		}
		older := NewReader(b) // as a program below the third level reads it
		if _, _, _ = older.Uint(), older.Uint(), older.Nodes(); older.Failed() != (birth != 0) {
			t.Errorf("with birth %d, an older reader has failed: %v", birth, older.Failed())
		}
	}
}
