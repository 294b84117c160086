package formats

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage"
)

// disputed has something in every field.
var disputed = dispute.Record{
	Source: 2, CopiedAt: 300, Rejected: true,
	Verdict: dispute.Verdict{Number: 4, Index: 500, Kept: []cluster.NodeID{2, 3}},
	Splits: [dispute.Kinds]dispute.Split{
		dispute.Hash:   {Index: 600, Sides: []dispute.Side{{{Node: 1, Origin: 2}, {Node: 2, Origin: 2}}, {{Node: 3, Origin: 3}}}},
		dispute.Digest: {Index: 700, Sides: []dispute.Side{{{Node: 2, Origin: 2}}, {{Node: 4, Origin: 3}}}},
	},
}

func (r recording) disputed() dispute.Record {
	record := disputed
	if r.level >= level.Third {
		record.Verdict.Named = 3
	}
	if r.level >= level.Fourth {
		record.Verdict.Term = 5
	}
	return record
}

func TestAReportHasTheSameBytes(t *testing.T) {
	sums := [dispute.Kinds]dispute.StateHash{dispute.Hash: {Index: 800, Sum: 1<<63 + 9}, dispute.Digest: {Index: 700, Sum: 10}}
	atEachLinkLevel(t, func(r recording) {
		r.expect("report.txt", []string{fmt.Sprintf("report %x", core.EncodeReport(11, 12, r.disputed(), sums))})
	})
}

const recordFile = "COPIES-0"

func (r recording) makeRecordFile() []byte {
	o, record := r.options(), r.disputed()
	must(r.T, storage.Init(o, groups))
	store, _, err := storage.Open(o)
	must(r.T, err)
	defer store.Close()
	must(r.T, store.Group(0).Remember(record.Append(nil)))
	content, err := os.ReadFile(filepath.Join(o.Dir, recordFile))
	must(r.T, err)
	return content
}

func TestARecordOfCopiesIsStillReadAndWritten(t *testing.T) {
	fromLevel(t, level.Second, func(r recording) {
		recorded := r.read(recordFile, r.makeRecordFile)
		if made := r.makeRecordFile(); string(made) != string(recorded) {
			r.Errorf("%s: %s is\n%x\nand this program makes\n%x", r.advice(), r.path(recordFile), recorded, made)
		}
		o := r.options()
		must(r.T, storage.Init(o, groups))
		must(r.T, os.WriteFile(filepath.Join(o.Dir, recordFile), recorded, 0o600))
		store, found, err := storage.Open(o)
		must(r.T, err)
		defer store.Close()
		if !reflect.DeepEqual(found.Records[0], r.disputed()) {
			r.Errorf("the record is read as %+v", found.Records[0])
		}
	})
}

func TestABallotIsStillReadAndWritten(t *testing.T) {
	const file = "BALLOT-0"
	atEachLevel(t, func(r recording) {
		if r.level < level.Fourth {
			return
		}
		ballot := dispute.Ballot{Promised: 7, Term: 6, Verdict: r.disputed().Verdict}
		o := r.options()
		must(r.T, storage.Init(o, groups))
		store, _, err := storage.Open(o)
		must(r.T, err)
		must(r.T, store.Group(0).StoreBallot(ballot))
		must(r.T, store.Close())
		content, err := os.ReadFile(filepath.Join(o.Dir, file))
		must(r.T, err)
		r.expect("ballot.txt", []string{
			fmt.Sprintf("file %x", content),
			fmt.Sprintf("message %x", core.EncodeBallot(11, 12, true, ballot, disputed.Verdict)),
		})

		store, found, err := storage.Open(o)
		must(r.T, err)
		defer store.Close()
		if !reflect.DeepEqual(found.Records[0].Ballot, ballot) {
			r.Errorf("the ballot is read as %+v", found.Records[0].Ballot)
		}
	})
}
