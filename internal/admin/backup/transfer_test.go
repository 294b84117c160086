package backup

import (
	"bytes"
	"context"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/cluster"
)

// O1209. A limit on the rate stands in for a slow store, since both hold the reader up between two reads.
func TestANodeIsNotCalledSilentWhileNobodyReadsFromIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow := receiver{rate.NewLimiter(rate.Every(stallLimit), burstBytes), new(atomic.Int64)}
		slow.limiter.AllowN(time.Now(), burstBytes)
		var stream context.Context
		_, _ = slow.receive(t.Context(), cluster.Node{Name: "n0"}, filepath.Join(t.TempDir(), "file"), new(part), 1, func(ctx context.Context) (io.ReadCloser, error) {
			stream = ctx
			return io.NopCloser(bytes.NewReader(make([]byte, 16))), nil
		})
		if cause := context.Cause(stream); cause != context.Canceled {
			t.Errorf("the transfer ended because %v", cause)
		}
	})
}
