package api

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/link"
)

// JoinRequest is the body of POST /join, inside a Signed. The reply is the seed's cluster.Description, signed likewise.
type JoinRequest struct {
	// Nonce keeps an earlier reply from passing for the reply to this request.
	Nonce string `json:"nonce"`
	// Without a Proposal, the request only asks for the description. With one, it must name the cluster.
	Proposal *cluster.Proposal `json:"petition,omitempty"`
	Cluster  cluster.ID        `json:"cluster,omitempty"`
	// Offer is for a node that may have missed changes of the register. It too must name the cluster.
	Offer *Offer `json:"offer,omitempty"`
	// Testify asks for a core.Testimony in the place of the description.
	Testify bool `json:"testify,omitempty"`
}

// Offer says at which HTTP address a revision of the register can be had.
type Offer struct {
	Seed     string `json:"seed"`
	Revision uint64 `json:"revision"`
}

// Signed is JSON whose sender has the cluster key. The key itself never travels.
type Signed struct {
	Body []byte `json:"body"`
	MAC  []byte `json:"mac"`
}

// Sign signs a request, or else the reply to the request that had the given MAC.
func Sign(key link.Key, value any, inReplyTo []byte) (s Signed, err error) {
	s.Body, err = json.Marshal(value)
	s.MAC = s.macUnder(key, inReplyTo)
	return s, err
}

// SignedWith reports whether Sign made s from these arguments.
func (s Signed) SignedWith(key link.Key, inReplyTo []byte) bool {
	return hmac.Equal(s.MAC, s.macUnder(key, inReplyTo))
}

func (s Signed) macUnder(key link.Key, inReplyTo []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	fmt.Fprintf(mac, "holdfast join %x\n", inReplyTo)
	mac.Write(s.Body)
	return mac.Sum(nil)
}

// Join sends a request to a seed, and returns the seed's description once any proposal is granted.
func (c *Client) Join(ctx context.Context, seed cluster.Node, key link.Key, request JoinRequest) (d cluster.Description, err error) {
	err = c.callSigned(ctx, seed, key, request, &d)
	return d, err
}

// Testimony asks a node which cluster it is of. The answer of a program that does not know the question names no node.
func (c *Client) Testimony(ctx context.Context, asked cluster.Node, key link.Key) (t core.Testimony, err error) {
	err = c.callSigned(ctx, asked, key, JoinRequest{Testify: true}, &t)
	return t, err
}

func (c *Client) callSigned(ctx context.Context, seed cluster.Node, key link.Key, request JoinRequest, answer any) error {
	limit := reportLimit
	if request.Nonce = rand.Text(); request.Proposal != nil {
		limit += StepLimit
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("no answer in %s", limit))
	defer cancel()
	signed, err := Sign(key, request, nil)
	text, errText := json.Marshal(signed)
	if err := errors.Join(err, errText); err != nil {
		return err
	}
	body, err := c.call(ctx, seed, http.MethodPost, "/join", text, "")
	if RefusedWith(err, http.StatusNotFound) {
		return ErrOldProgram
	} else if err != nil {
		return err
	}
	defer body.Close()
	var reply Signed
	if err := json.NewDecoder(io.LimitReader(body, maxReportBytes)).Decode(&reply); err != nil {
		return err
	}
	if !reply.SignedWith(key, signed.MAC) {
		return fmt.Errorf("%w: its reply was not made with the cluster key", ErrDenied)
	}
	return json.Unmarshal(reply.Body, answer)
}

// Forget asks a node to have the cluster forget another, and returns once it has. See cluster.Proposal for fileIsCurrent.
func (c *Client) Forget(ctx context.Context, asked cluster.Node, name string, fileIsCurrent bool) error {
	path := "/nodes/" + url.PathEscape(name)
	if fileIsCurrent {
		path += "?file=current"
	}
	ctx, cancel := context.WithTimeout(ctx, StepLimit+reportLimit)
	defer cancel()
	body, err := c.call(ctx, asked, http.MethodDelete, path, nil, c.password)
	if err != nil {
		return err
	}
	return body.Close()
}
