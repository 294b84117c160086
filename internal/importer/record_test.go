package importer

import (
	"encoding/binary"
	"io"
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
	dir := t.TempDir()
	text, log := &value{kind: "string"}, &value{kind: "stream", stream: newStream()}
	text.add(item{text: "1"}, "")
	log.addEntry(streamID(1, 0), []string{"f", "v"}, "")
	log.stream.lastID, log.stream.added = streamID(1, 0), 1
	log.stream.addGroup("g", streamID(1, 0), 1)
	log.stream.addDelivery(delivery{id: streamID(1, 0), group: "g", consumer: "c", count: 1}, "")
	lasting, mortal := item{"a", "1", 0}, item{"b", "1", 1 << 50}
	l, err := openLedger(dir, "source", false)
	if err != nil {
		t.Fatal(err)
	}
	// The code of 9e828116 gave these digests.
	for key, digest := range map[string]uint64{"text": 0xaabe33093993341c, "log": 0x182c34aba23c1b0c, "hash": 0x97b1dbbf6c71bdb6} {
		_ = l.db.Set([]byte(digestPrefix+key), binary.BigEndian.AppendUint64(nil, digest), pebble.Sync)
	}
	_, _ = l.db.Set([]byte(digestPrefix+"half written"), nil, pebble.Sync), l.db.Close()
	if l, err = openLedger(dir, "source", false); err != nil {
		t.Fatal(err)
	}
	defer l.db.Close()
	im := &importer{ledger: l, report: &report{out: io.Discard, problems: map[string]string{}}}
	for _, c := range []struct {
		key   string
		have  *value
		owned bool
	}{
		{"text", text, true},
		{"log", log, true},
		{"hash", hashWith(lasting), true},
		{"hash", hashWith(lasting, mortal), true},
		{"hash", hashWith(lasting, item{"another client's", "1", 1 << 50}), false},
		{"log", text, false},
		{"half written", text, false},
	} {
		w := &rewrite{task: task{key: c.key, want: hashWith(lasting, mortal, item{name: "new"})}, have: c.have}
		if write, err := im.plan(w); write != c.owned || err != nil {
			t.Errorf("%q with %v: the write is %v (%v)", c.key, c.have.items.held, write, err)
		}
	}
}
