package gateway

import (
	"crypto/tls"
	"net"
	"runtime"
	"testing"

	"github.com/tarrow/holdfast/internal/gateway/turnstile"
)

func TestAHangUpIsSeenBehindUnreadInputAndTLS(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of it")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	secured := tls.NewListener(&turnstile.Listener{Listener: listener}, &tls.Config{})
	for _, l := range []net.Listener{listener, secured} {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		socket, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		h := host{&connection{socket: socket}}
		if _, err := client.Write([]byte("unread")); err != nil || h.HungUp() {
			t.Fatalf("a client that is there seems to have gone: %v", err)
		}
		client.Close()
		eventually(t, "the hang-up is seen", h.HungUp)
	}
}
