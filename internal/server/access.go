package server

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"

	"github.com/tarrow/holdfast/internal/cluster"
)

// access says where the node listens and whom it lets in. It is settled before
// the data directory is touched, so a mistake in it costs nothing.
type access struct {
	client, http *port
	*secrets
}

func loadAccess(ctx context.Context, o Options) (*access, error) {
	config, err := cluster.Load(o.ClusterFile)
	if err != nil {
		return nil, err
	}
	self, err := config.Named(o.Name)
	if err != nil {
		return nil, err
	}
	a := &access{}
	if a.secrets, err = loadSecrets(o); err != nil {
		return nil, err
	}
	mayBePublic := a.users.Anyone() == nil || o.AllowNoPassword
	resolve := func(ctx context.Context, address string, last netip.AddrPort) (netip.AddrPort, error) {
		// This is the very address that will be bound, so a host name cannot pass for loopback here and mean something else later.
		resolved, err := o.Resolve(ctx, address, last)
		if err != nil {
			return resolved, fmt.Errorf("resolve the address to listen on: %w", err)
		}
		if !mayBePublic && !resolved.Addr().IsLoopback() {
			return resolved, fmt.Errorf("%s is beyond loopback and there is no password; give --password-file or --users-file, or --allow-no-password to let anyone in", address)
		}
		return resolved, nil
	}
	a.client = &port{whom: "clients", resolve: resolve, given: func(n cluster.Node) string { return cmp.Or(o.ListenClient, n.Client) }}
	a.http = &port{whom: "HTTP", resolve: resolve, given: func(n cluster.Node) string { return cmp.Or(o.ListenHTTP, n.HTTP) }}
	for _, p := range []*port{a.client, a.http} {
		if p.address, err = resolve(ctx, p.given(self), netip.AddrPort{}); err != nil {
			return nil, err
		}
	}
	return a, nil
}
