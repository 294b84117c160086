package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/node"
)

// Ownership asks a group about its slots, through any node.
func (c *Client) Ownership(ctx context.Context, via cluster.Node, group int) (kv.MoveReport, error) {
	return c.moveReport(ctx, via, http.MethodGet, fmt.Sprint("/moves/", group), nil, "")
}

// OrderMove gives an order to the source of a move, through any node. The report shows whether it took effect.
func (c *Client) OrderMove(ctx context.Context, via cluster.Node, order node.MoveOrder) (kv.MoveReport, error) {
	text, err := json.Marshal(order)
	if err != nil {
		return kv.MoveReport{}, err
	}
	return c.moveReport(ctx, via, http.MethodPost, "/moves", text, c.password)
}

func (c *Client) moveReport(ctx context.Context, via cluster.Node, method, path string, order []byte, password string) (kv.MoveReport, error) {
	const limit = core.Deadline + reportLimit
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("no answer in %s", limit))
	defer cancel()
	body, err := c.call(ctx, via, method, path, order, password)
	if err != nil {
		return kv.MoveReport{}, err
	}
	defer body.Close()
	reply, err := io.ReadAll(io.LimitReader(body, maxReportBytes))
	if err != nil {
		return kv.MoveReport{}, err
	}
	return kv.ReadMoveReport(reply)
}
