package api

import (
	"context"
	"io"
	"net/http"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// TakeRestoreStep gives a step of a move to its target, through any node, in the name of a group that has been removed.
func (c *Client) TakeRestoreStep(ctx context.Context, via cluster.Node, step kv.Request) (kv.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, StepLimit)
	defer cancel()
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
