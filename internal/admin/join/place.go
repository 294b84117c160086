package join

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"unicode"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	defaultPeerPort   = "7100"
	defaultClientPort = "6379"
)

// place returns the node as it is to be. What the operator has left out is as listed, which is zero for a new
// node. Failing that, the ports are the usual ones, and the host is the address from which this machine reaches the other nodes.
func (a Applicant) place(listed cluster.Node, d cluster.Description) (cluster.Node, error) {
	self, wanted := cmp.Or(listed, a.Wanted), a.Wanted
	self.Host, self.Rack, self.Spare = cmp.Or(wanted.Host, self.Host), cmp.Or(wanted.Rack, self.Rack), self.Spare || listed.ID == 0
	isFounder := listed.ID != 0 && !listed.Added
	if a.Spare != nil && !isFounder {
		self.Spare = *a.Spare
	}
	switch {
	case listed.Forgotten:
		return self, cluster.ErrForgotten(self.Name)
	case self.Zone == "":
		return self, fmt.Errorf("the cluster has no node named %q; give --zone to add one", self.Name)
	case wanted.Zone != "" && wanted.Zone != self.Zone:
		return self, cluster.ErrOtherZone(listed, wanted.Zone)
	case isFounder && self != listed:
		return self, fmt.Errorf("%s is a founder, so its host and rack cannot change; leave out --host and --rack, or join under a new name", self.Name)
	}
	if listed.ID == 0 && !a.NewZone {
		if err := checkZone(self.Zone, d.Config().Nodes); err != nil {
			return self, err
		}
	}
	host, _ := split(wanted.Peer)
	if host == "" && (listed.ID == 0 || len(a.Seeds) > 0 && !a.BehindNAT && isElsewhere(listed.Peer)) {
		if host = hostToward(api.Seeds(d.Config().Nodes, self.Name)); host == "" {
			return self, errors.New("this machine has no route to any other node, so it cannot tell its own address; check the network, or give --peer")
		}
	}
	oldHost, _ := split(listed.Peer)
	complete := func(wanted, listed, usualPort string) string {
		wantedHost, wantedPort := split(wanted)
		listedHost, listedPort := split(listed)
		if listedHost == oldHost { // an address on another host than the peer port's was chosen apart, and stays
			listedHost = cmp.Or(host, listedHost)
		}
		return net.JoinHostPort(cmp.Or(wantedHost, listedHost), cmp.Or(wantedPort, listedPort, usualPort))
	}
	self.Peer = complete(wanted.Peer, listed.Peer, defaultPeerPort)
	self.Client = complete(wanted.Client, listed.Client, defaultClientPort)
	self.HTTP = complete(wanted.HTTP, listed.HTTP, api.DefaultHTTPPort)
	for _, address := range []string{wanted.Peer, wanted.Client, wanted.HTTP} {
		if strings.ContainsFunc(address, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }) {
			return self, fmt.Errorf("the address %q has a blank or a control character in it; remove that", address)
		}
		if host, _ := split(address); net.ParseIP(host).IsUnspecified() {
			return self, fmt.Errorf("no other machine can reach %s; give this machine's address, and bind others with --listen-peer, --listen-client or --listen-http", address)
		}
	}
	return self, nil
}

// checkFamily refuses a peer address that no other node could send to. A host name may be of either family.
func (a Applicant) checkFamily(self cluster.Node, nodes cluster.Nodes) error {
	own, err := netip.ParseAddrPort(self.Peer)
	if err != nil || a.BehindNAT {
		return nil
	}
	for _, n := range nodes {
		if n.Retired || n.Name == self.Name {
			continue
		}
		if theirs, notLiteral := netip.ParseAddrPort(n.Peer); notLiteral != nil || theirs.Addr().Unmap().Is4() == own.Addr().Unmap().Is4() {
			return nil
		}
		err = fmt.Errorf("the other nodes, such as %s at %s, could not reach %s; give a --peer address of their family, IPv4 or IPv6", n.Name, n.Peer, self.Peer)
	}
	return err
}

// split takes a host, a port, or both.
func split(address string) (host, port string) {
	if host, port, err := net.SplitHostPort(address); err == nil {
		return host, port
	}
	if _, err := strconv.Atoi(address); err == nil {
		return "", address
	}
	return strings.Trim(address, "[]"), ""
}

// isElsewhere reports whether an address is known not to be this machine's. A host name is taken to have moved with the node.
func isElsewhere(address string) bool {
	literal, err := netip.ParseAddrPort(address)
	if err != nil {
		return false
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(literal.Addr(), 0)))
	if err == nil {
		socket.Close()
	}
	return err != nil
}

// hostToward asks the system which address it would send from. Nothing is sent.
func hostToward(addresses []string) string {
	for _, address := range addresses {
		if socket, err := net.Dial("udp", address); err == nil {
			defer socket.Close()
			host, _ := split(socket.LocalAddr().String())
			return host
		}
	}
	return ""
}
