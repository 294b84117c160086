package api

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// UploadStall is how long a step that has begun to arrive may make no progress.
const UploadStall = 2 * StepLimit

// TakeRestoreStep gives a step of a move to its target, through any node, in the name of a group that has been removed.
func (c *Client) TakeRestoreStep(ctx context.Context, via cluster.Node, step kv.Request) (kv.Receipt, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(StepLimit, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		silence.Reset(UploadStall) // the node says that the step is still arriving
		return nil
	}})
	body, err := c.call(ctx, via, http.MethodPost, "/restore", step.Append(nil), c.password)
	if err != nil {
		return kv.Receipt{}, err
	}
	defer body.Close()
	reply, err := io.ReadAll(io.LimitReader(body, maxReportBytes))
	if err != nil {
		return kv.Receipt{}, err
	}
	return kv.ReadReceipt(reply)
}
