package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// PingClientPorts tries the client port of each node that answered a survey,
// and returns, by name, why any gave no reply. A refusal for want of the
// password is a reply.
func (c *Client) PingClientPorts(ctx context.Context, s *Survey) map[string]string {
	nodes := slices.DeleteFunc(slices.Clone(s.Cluster.Nodes), func(n cluster.Node) bool { return s.Statuses[n.Name] == nil })
	_, failures := askAll(nodes, func(n cluster.Node) (struct{}, error) {
		err := c.ping(ctx, n.Client)
		if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) {
			err = errNoAnswer
		}
		return struct{}{}, rootCause(err)
	})
	return failures
}

func (c *Client) ping(ctx context.Context, address string) error {
	dialer := &net.Dialer{Deadline: time.Now().Add(reportLimit)}
	dial := dialer.DialContext
	if trust := c.trust.Load(); trust != nil {
		dial = (&tls.Dialer{NetDialer: dialer, Config: trust}).DialContext
	}
	connection, err := dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetDeadline(dialer.Deadline); err != nil {
		return err
	}
	if _, err := connection.Write([]byte("PING\r\n")); err != nil {
		return err
	}
	_, err = connection.Read(make([]byte, maxErrorBytes))
	return err
}
