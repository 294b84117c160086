package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// ErrDenied means that a node refused the password, or that its user lacks the right, so a retry cannot help.
var ErrDenied = errors.New("access denied")

var errNoAnswer = fmt.Errorf("no answer in %s", reportLimit)

const (
	// StepLimit is the longest that a leader works on one Step.
	StepLimit = 8 * time.Second
	// reportLimit is how long a node may take over its status or history. It
	// leaves room for TCP to resend a few times on a link that loses packets.
	reportLimit = 1500 * time.Millisecond

	maxReportBytes = 32 << 20
	maxErrorBytes  = 1 << 10
)

// Client calls the HTTP interface of any node. It is safe for concurrent use.
type Client struct {
	http           *http.Client
	trust          atomic.Pointer[tls.Config]
	user, password string
	// Authority, if it is set before the first call, is the file that trust came from. It is read again whenever a node's certificate is refused.
	Authority string
}

// NewClient returns a client that uses TLS unless trust is nil. The password
// may be empty, and is sent only with the requests that need it.
func NewClient(password string, trust *tls.Config) *Client {
	return NewUserClient(auth.DefaultUser, password, trust)
}

// NewUserClient is NewClient for a user other than the default one.
func NewUserClient(user, password string, trust *tls.Config) *Client {
	c := &Client{user: user, password: password}
	c.trust.Store(trust)
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: StepLimit}, Config: c.trust.Load()}
		conn, err := dialer.DialContext(ctx, network, address)
		if _, refused := errors.AsType[*tls.CertificateVerificationError](err); refused && c.Authority != "" {
			if dialer.Config, _ = Trust(c.Authority); dialer.Config != nil { // a bad edit leaves the first error, and the old trust
				c.SetTrust(dialer.Config)
				return dialer.DialContext(ctx, network, address)
			}
		}
		return conn, err
	}
	c.http = &http.Client{Transport: &http.Transport{DialTLSContext: dialTLS, IdleConnTimeout: 10 * time.Second, DisableCompression: true}}
	return c
}

// SetTrust changes whom a client that uses TLS trusts, from its next connection on.
func (c *Client) SetTrust(trust *tls.Config) { c.trust.Store(trust) }

// Status returns a node's status.
func (c *Client) Status(ctx context.Context, n cluster.Node) (*Status, error) {
	var status Status
	if err := c.report(ctx, n, "/status", "", &status); err != nil {
		return nil, err
	}
	if status.Node != n.Name {
		return nil, fmt.Errorf("node %q answers at its address", status.Node)
	}
	return &status, nil
}

// NodeHistory returns the leader events that a node has seen within the last age.
func (c *Client) NodeHistory(ctx context.Context, n cluster.Node, age time.Duration) ([]core.LeaderEvent, error) {
	var events []core.LeaderEvent
	err := c.report(ctx, n, "/history?age="+url.QueryEscape(age.String()), "", &events)
	return events, err
}

func (c *Client) report(ctx context.Context, n cluster.Node, path, password string, into any) error {
	ctx, cancel := context.WithTimeoutCause(ctx, reportLimit, errNoAnswer)
	defer cancel()
	body, err := c.call(ctx, n, http.MethodGet, path, nil, password)
	if err != nil {
		return err
	}
	defer body.Close()
	text, err := io.ReadAll(io.LimitReader(body, maxReportBytes))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// Take asks a group's leader to take one step, and returns once it has.
func (c *Client) Take(ctx context.Context, leader cluster.Node, step Step) error {
	ctx, cancel := context.WithTimeout(ctx, StepLimit+reportLimit)
	defer cancel()
	text, err := json.Marshal(step)
	if err != nil {
		return err
	}
	body, err := c.call(ctx, leader, http.MethodPost, "/steps", text, c.password)
	if err != nil {
		return err
	}
	return body.Close()
}

// Backup streams a group's data from its leader. A stream that the leader
// could not finish ends in an error, never in io.EOF.
func (c *Client) Backup(ctx context.Context, leader cluster.Node, group int) (io.ReadCloser, error) {
	return c.call(ctx, leader, http.MethodGet, fmt.Sprintf("/backup/%d", group), nil, c.password)
}

func (c *Client) call(ctx context.Context, n cluster.Node, method, path string, body []byte, password string) (io.ReadCloser, error) {
	scheme := "http://"
	if c.trust.Load() != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+n.HTTP+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if password != "" {
		request.SetBasicAuth(c.user, password)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, rootCause(err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // a part of the reason is better than none
	reason := strings.TrimSpace(string(text))
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
		return nil, fmt.Errorf("%w by %s: %s", ErrDenied, n.Name, reason)
	}
	return nil, &Refusal{response.StatusCode, reason}
}

// Refusal is a node's answer that it will not do what was asked.
type Refusal struct {
	// Code is the status of HTTP.
	Code   int
	Reason string
}

func (r *Refusal) Error() string { return r.Reason }

// RefusedWith reports whether an error is a Refusal with the given code.
func RefusedWith(err error, code int) bool {
	refusal, is := errors.AsType[*Refusal](err)
	return is && refusal.Code == code
}

// rootCause drops the URL and addresses that wrap a network error, so that
// nodes which fail in the same way can be reported together.
func rootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}
