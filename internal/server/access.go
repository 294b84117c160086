package server

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"

	"github.com/tarrow/holdfast/internal/admin/join"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
)

// access says where the node listens and whom it lets in. It is settled before
// the data directory is opened, so a mistake in it costs nothing.
type access struct {
	client, http *port
	*secrets
	applicant join.Applicant
	described cluster.Description
}

func loadAccess(ctx context.Context, o Options) (*access, error) {
	known, err := o.Describe()
	if err != nil {
		return nil, err
	}
	a := &access{}
	if a.secrets, err = loadSecrets(o); err != nil {
		return nil, err
	}
	o.Keys, o.Wanted.Name = *a.keys.Load(), o.Name
	a.applicant = join.Applicant{
		Wanted: o.Wanted, Spare: o.Spare, NewZone: o.NewZone, Seeds: o.Seeds, BehindNAT: o.ListenPeer != "",
		LastFile: o.Recall().File, Client: a.peers, Logger: a.logger,
		Key: func() link.Key { return a.keys.Load().Current },
		Check: func(d cluster.Description, self cluster.Node) error {
			return cmp.Or(a.choosePorts(ctx, o, self), o.CheckDirectory(d))
		},
	}
	if a.described, err = a.applicant.Enrol(ctx, known); err != nil {
		return nil, err
	}
	self, _ := a.described.Config().Named(o.Name)
	if self.Forgotten {
		return nil, cluster.ErrForgotten(o.Name)
	}
	return a, a.choosePorts(ctx, o, self)
}

func (a *access) choosePorts(ctx context.Context, o Options, self cluster.Node) (err error) {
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
			return err
		}
	}
	return nil
}
