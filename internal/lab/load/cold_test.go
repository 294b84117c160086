package load

import (
	"bytes"
	"testing"

	"github.com/tarrow/holdfast/internal/lab/check"
	"github.com/tarrow/holdfast/internal/resp"
)

func TestAStockedKeyThatIsLostOrSwappedReadsAsWhatNoOpWrote(t *testing.T) {
	g := &Generator{workload: Dispatch()}
	g.workload.Stock = 10
	client, read := &thread{Generator: g, codec: g.newCodec()}, check.Op{Key: g.workload.stockKey(3, 4)}
	stocked := func(k check.Key) reply {
		return reply{resp.Bulk, bytes.Clone(client.codec.valueOf(k.Space, stockID(k)))}
	}
	own, other, lost := stocked(read.Key), stocked(g.workload.stockKey(3, 5)), reply{kind: resp.Null}
	got := [...]int64{client.result(&read, own), client.result(&read, other), client.result(&read, lost)}
	if want := [...]int64{check.Absent, stockID(g.workload.stockKey(3, 5)), check.Garbage}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
