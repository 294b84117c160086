package api

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/tarrow/holdfast/internal/cluster"
)

// ProposeGroups has a node put a proposal about groups to the catalog. It returns that node's description once it is granted, and may safely be repeated.
func (c *Client) ProposeGroups(ctx context.Context, asked cluster.Node, p cluster.Proposal) (granted cluster.Description, err error) {
	ctx, cancel := context.WithTimeout(ctx, StepLimit+reportLimit)
	defer cancel()
	text, err := json.Marshal(p)
	if err != nil {
		return granted, err
	}
	body, err := c.call(ctx, asked, http.MethodPost, "/groups", text, c.password)
	if err != nil {
		return granted, err
	}
	defer body.Close()
	err = json.NewDecoder(io.LimitReader(body, maxReportBytes)).Decode(&granted)
	return granted, err
}
