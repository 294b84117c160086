package api

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/node"
)

// CopyLimit is the longest that a node works on one CopyRequest.
const CopyLimit = 20 * time.Second

// CopyAction is what a CopyRequest does.
type CopyAction string

// The actions of a CopyRequest.
const (
	// ProposeComparison has a leader propose an entry at which all replicas digest their data.
	ProposeComparison CopyAction = "propose"
	// DigestAsItStands has one replica digest its data at the index that it has reached.
	DigestAsItStands CopyAction = "digest"
	// ShowCopy asks for a replica's latest digest.
	ShowCopy CopyAction = "show"
	// ReadCopy asks for a page of the records that it covers.
	ReadCopy CopyAction = "read"
	// ReleaseCopy says that no more of them will be read.
	ReleaseCopy CopyAction = "release"
)

// CopyRequest is the body of POST /compare.
type CopyRequest struct {
	Group  int        `json:"group"`
	Action CopyAction `json:"action"`
	// Index names the digest to read or release, and Keys the records to read.
	Index uint64       `json:"index,omitempty"`
	Keys  digest.Range `json:"keys,omitzero"`
}

// CopyReply is the reply to a CopyRequest. An action that begins a digest sets only its index.
type CopyReply struct {
	node.Copy
	node.Page
}

// AskAboutCopy makes one request of a node in the course of a comparison.
func (c *Client) AskAboutCopy(ctx context.Context, n cluster.Node, request CopyRequest) (reply CopyReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, CopyLimit+reportLimit)
	defer cancel()
	text, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	body, err := c.call(ctx, n, http.MethodPost, "/compare", text, c.password)
	if err != nil {
		return reply, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&reply)
	return reply, err
}
