package server

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// access says where the node listens and whom it lets in. It is settled before
// the data directory is touched, so a mistake in it costs nothing.
type access struct {
	client, http *net.TCPAddr
	password     string
	// serverTLS and clientTLS are nil without TLS. The second is for the
	// dashboard's requests to other nodes.
	serverTLS, clientTLS *tls.Config
}

func loadAccess(o Options) (*access, error) {
	config, err := cluster.Load(o.ClusterFile)
	if err != nil {
		return nil, err
	}
	self, err := config.Named(o.Name)
	if err != nil {
		return nil, err
	}
	a := &access{}
	if a.password, err = api.ReadPassword(o.PasswordFile); err != nil {
		return nil, err
	}
	mayBePublic := a.password != "" || o.AllowNoPassword
	if a.client, err = resolve(cmp.Or(o.ListenClient, self.Client), mayBePublic); err != nil {
		return nil, err
	}
	if a.http, err = resolve(cmp.Or(o.ListenHTTP, self.HTTP), mayBePublic); err != nil {
		return nil, err
	}
	if o.TLSCert == "" {
		return a, nil
	}
	certificate, err := tls.LoadX509KeyPair(o.TLSCert, o.TLSKey)
	if err != nil {
		return nil, fmt.Errorf("load the TLS certificate %s and key %s: %w", o.TLSCert, o.TLSKey, err)
	}
	a.serverTLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	a.clientTLS, err = api.Trust(o.TLSCA)
	return a, err
}

// resolve returns the very address that will be bound, so that a host name
// cannot pass for loopback here and mean something else later.
func resolve(address string, mayBePublic bool) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("resolve the address to listen on: %w", err)
	}
	if !mayBePublic && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is beyond loopback and there is no password; give --password-file, or --allow-no-password to let anyone in", address)
	}
	return resolved, nil
}

// secure puts TLS on a listener, if the node uses it.
func (a *access) secure(listener net.Listener) net.Listener {
	if a.serverTLS == nil {
		return listener
	}
	return tls.NewListener(listener, a.serverTLS)
}
