package server

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/rhythm"
)

const (
	checkPortEvery = 250 * time.Millisecond
	// resolvePortEvery is how soon a port follows its host name to another address.
	resolvePortEvery = 30 * time.Second
)

// port is a TCP listener that moves when its address does. The connections that it has accepted stay open.
type port struct {
	whom    string
	given   func(self cluster.Node) string
	resolve func(ctx context.Context, address string, last netip.AddrPort) (netip.AddrPort, error)
	address netip.AddrPort // only follow changes it

	mu       sync.Mutex
	listener *net.TCPListener
	closed   bool
}

// listen opens an address, and closes the one before.
func (p *port) listen(address netip.AddrPort) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return net.ErrClosed
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	if p.listener != nil {
		_ = p.listener.Close() // it is of no more use either way
	}
	p.listener = listener
	return nil
}

func (p *port) current() *net.TCPListener {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.listener
}

func (p *port) Accept() (net.Conn, error) {
	for {
		listener := p.current()
		if conn, err := listener.Accept(); err == nil || listener == p.current() {
			return conn, err
		}
	}
}

// SyscallConn lets the gateway accept bare sockets.
func (p *port) SyscallConn() (syscall.RawConn, error) { return p.current().SyscallConn() }

func (p *port) Addr() net.Addr { return p.current().Addr() }

func (p *port) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil
	}
	p.closed = true
	return p.listener.Close()
}

// follow keeps the port where the cluster file says, until ctx ends. While it cannot, the old address serves.
func (p *port) follow(ctx context.Context, n *node.Node, logger *slog.Logger) {
	var (
		settled   string // the address, as given, on which the port is known to listen
		settledAt time.Time
	)
	for {
		select {
		case <-ctx.Done():
			return
		case <-rhythm.After(checkPortEvery):
		}
		topology := n.Topology()
		self, _ := topology.Node(topology.Self)
		given := p.given(self)
		if given == settled && time.Since(settledAt) < resolvePortEvery {
			continue
		}
		address, err := p.resolve(ctx, given, p.address)
		if err != nil && given == settled {
			err = nil // a name that does not resolve just now keeps its last address
		} else if err == nil && address != p.address {
			if err = p.listen(address); err == nil {
				p.address = address
				logger.Info("listening for "+p.whom+" at a new address", "address", address)
			}
		}
		if err == nil {
			settled, settledAt = given, time.Now()
			n.SetTrouble(p.whom+" port", "")
		} else if settled = ""; ctx.Err() == nil {
			n.SetTrouble(p.whom+" port", node.ListenTrouble(p.whom, given, p.address.String(), err))
		}
	}
}
