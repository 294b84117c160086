package importer

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func hashWith(fields ...item) *value {
	v := &value{kind: "hash"}
	for _, field := range fields {
		v.add(field, "")
	}
	return v
}

func TestARecordExplainsOnlyWhatExpiryDoes(t *testing.T) {
	later := time.Now().Add(time.Hour).UnixMilli()
	lasting, expired, mortal := item{"a", "1", 0}, item{"b", "1", 5}, item{"c", "1", later}
	r := recordOf(hashWith(lasting, expired, mortal))
	for _, c := range []struct {
		have      *value
		explained bool
	}{
		{hashWith(lasting, expired, mortal), true},
		{hashWith(lasting, mortal), true},
		{hashWith(lasting), false},
		{hashWith(lasting, item{"c", "2", later}), false},
		{hashWith(lasting, mortal, item{"d", "1", later}), false},
		{new(value), false},
	} {
		if got := r.explains(c.have); got != c.explained || r.disowned().explains(c.have) {
			t.Errorf("%v: explained is %v", c.have.items.held, got)
		}
	}
}

func TestTheLastReleasesLedgerIsResumed(t *testing.T) {
	dir, written := t.TempDir(), hashWith(item{name: "a"})
	l, err := openLedger(dir, "source", false)
	if err != nil {
		t.Fatal(err)
	}
	_ = l.db.Set([]byte("kwhole"), binary.BigEndian.AppendUint64(nil, written.digest()), pebble.Sync)
	_, _ = l.db.Set([]byte("k"), nil, pebble.Sync), l.db.Close()
	if l, err = openLedger(dir, "source", false); err != nil {
		t.Fatal(err)
	}
	defer l.db.Close()
	for key, owned := range map[string]bool{"whole": true, "": false} {
		if r, err := l.record(key); r == nil || r.explains(written) != owned {
			t.Errorf("the record of %q is %x (%v)", key, r, err)
		}
	}
}
