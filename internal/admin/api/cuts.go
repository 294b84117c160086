package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/entry"
)

// CutAction is what a CutRequest does.
type CutAction string

// The actions of a CutRequest. Package core says why they give one cut of the cluster.
const (
	// PauseWrites has a leader keep the writes of some groups waiting. With no limit it is only a rehearsal.
	PauseWrites CutAction = "pause"
	// MarkCut has it log the cut in each group whose pause has lasted.
	MarkCut CutAction = "mark"
	// EndCut says that the backup will read no more.
	EndCut CutAction = "end"
)

// CutRequest is the body of POST /cut.
type CutRequest struct {
	Action CutAction `json:"action"`
	// Groups and Limit are for PauseWrites, and Pauses is what that returned.
	Groups []cluster.GroupID              `json:"groups,omitempty"`
	Limit  time.Duration                  `json:"limit,omitempty"`
	Pauses map[cluster.GroupID]core.Pause `json:"pauses,omitempty"`
	Cut    entry.Cut                      `json:"cut,omitzero"`
}

// CutReply is the reply to a CutRequest.
type CutReply struct {
	Pauses map[cluster.GroupID]core.Pause `json:"pauses,omitempty"`
	// Claims has what each group knew of slots at its mark. It lacks the groups that had only their slots of birth.
	Claims map[cluster.GroupID][]cluster.SlotRange `json:"claims,omitempty"`
}

// AskAboutCut makes one request of a node in the course of cutting the cluster.
func (c *Client) AskAboutCut(ctx context.Context, n cluster.Node, request CutRequest) (reply CutReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, StepLimit+reportLimit)
	defer cancel()
	text, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	body, err := c.call(ctx, n, http.MethodPost, "/cut", text, c.password)
	if err != nil {
		return reply, err
	}
	defer body.Close()
	if text, err = io.ReadAll(io.LimitReader(body, maxReportBytes)); err != nil { // to its end, so that the next round has the connection
		return reply, err
	}
	err = json.Unmarshal(text, &reply)
	return reply, err
}

// BackupAt is Backup for a group's data as of a cut, from any node that holds it. One that does not refuses with http.StatusGone.
func (c *Client) BackupAt(ctx context.Context, holder cluster.Node, group int, cut entry.Cut) (io.ReadCloser, error) {
	return c.call(ctx, holder, http.MethodGet, fmt.Sprintf("/backup/%d/%d/%d", group, cut.Backup, cut.Try), nil, c.password)
}
