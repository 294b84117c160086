package files

import (
	"context"
	"net/http"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// stallLimit ends a request that moves no byte for so long. It is then made again. Tests shorten it.
var stallLimit = 10 * time.Second

// mostBufferedMiB is how much of a request the kernels and proxies on its way may hold.
const mostBufferedMiB = 8

// impatient is a client whose requests fail once they have stood still. One that moves may take any time.
type impatient struct {
	aws.HTTPClient
	limit time.Duration
	// onSent, if it is set, learns how much of a request's body the network has taken. It must not block.
	onSent func(bytes int)
}

func (c impatient) Do(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	stall := func() { cancel(os.ErrDeadlineExceeded) }
	sending, sent := time.AfterFunc(c.limit, stall), 0
	defer sending.Stop()
	if r = r.WithContext(ctx); r.Body != nil && r.Body != http.NoBody {
		request := r.Body
		r.Body = body{closer: request.Close, reader: func(p []byte) (int, error) {
			n, err := request.Read(p)
			// On a slow line, bytes go on moving long after the buffers took them, so each MiB adds to the wait.
			sent += n
			sending.Reset(c.limit + stallLimit*time.Duration(min(sent>>20, mostBufferedMiB)))
			if c.onSent != nil {
				c.onSent(sent)
			}
			return n, err
		}}
	}
	response, err := c.HTTPClient.Do(r)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	reply := response.Body
	response.Body = body{closer: func() error { defer cancel(nil); return reply.Close() }, reader: func(p []byte) (int, error) {
		defer time.AfterFunc(c.limit, stall).Stop()
		return reply.Read(p)
	}}
	return response, nil
}

// body is an io.ReadCloser that is made of two functions.
type body struct {
	reader func([]byte) (int, error)
	closer func() error
}

func (b body) Read(p []byte) (int, error) { return b.reader(p) }
func (b body) Close() error               { return b.closer() }
