package node

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// Resolver looks up host names. *net.Resolver is one.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Resolve turns a host:port into an address. Of several, it keeps to the last one while the name
// still has it, and otherwise prefers IPv4. A missing host gives the unspecified address.
func (o Options) Resolve(ctx context.Context, address string, last netip.AddrPort) (netip.AddrPort, error) {
	if literal, is := parseLiteral(address); is {
		return literal, nil
	}
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("address %s: the port is not a number up to 65535", address)
	}
	if host == "" {
		return netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(port)), nil
	}
	resolver := o.Resolver
	if resolver == nil {
		resolver = net.DefaultResolver
	}
	found, err := resolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	for i := range found {
		found[i] = found[i].Unmap()
	}
	chosen := slices.Index(found, last.Addr())
	if chosen < 0 {
		chosen = max(0, slices.IndexFunc(found, netip.Addr.Is4))
	}
	// An edit of /etc/hosts can do this, and must not cut off a node that works.
	if found[chosen].IsLoopback() && last.IsValid() && !last.Addr().IsLoopback() {
		return netip.AddrPort{}, fmt.Errorf("it now gives the loopback address %s", found[chosen])
	}
	return netip.AddrPortFrom(found[chosen], uint16(port)), nil
}

// parseLiteral reads an address that needs no name server.
func parseLiteral(address string) (netip.AddrPort, bool) {
	literal, err := netip.ParseAddrPort(address)
	return netip.AddrPortFrom(literal.Addr().Unmap(), literal.Port()), err == nil
}
