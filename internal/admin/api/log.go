package api

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/tarrow/holdfast/internal/cluster"
)

// ReadLogs sends a history.Request to a node, and streams its answers.
func (c *Client) ReadLogs(ctx context.Context, leader cluster.Node, request any) (io.ReadCloser, error) {
	text, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return c.call(ctx, leader, http.MethodPost, "/log", text, c.password)
}
