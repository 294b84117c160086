package admin

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// narrowLine gives connections that read at most 10 KB a second.
type narrowLine struct{ net.Listener }

type narrowConn struct{ net.Conn }

func (l narrowLine) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return narrowConn{conn}, err
}

func (c narrowConn) Read(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 1000)])
}

func TestAStepOfARestoreMayArriveSlowly(t *testing.T) {
	t.Parallel()
	var arrived atomic.Bool
	h := &handler{Options: Options{TakeRestoreStep: func([]byte) ([]byte, error) {
		arrived.Store(true)
		return []byte("-ERR it is no step\r\n"), nil
	}}}
	server := httptest.NewUnstartedServer(http.HandlerFunc(h.restoreStep))
	server.Listener, server.Config.ReadTimeout, server.Config.WriteTimeout = narrowLine{server.Listener}, 5*time.Second, 5*time.Second
	server.Start()
	defer server.Close()
	_, err := api.NewClient("", nil).TakeRestoreStep(t.Context(), cluster.Node{HTTP: server.Listener.Addr().String()}, kv.Request{Body: make([]byte, 85_000)})
	if !arrived.Load() || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the step was cut off: %v", err)
	}
}
