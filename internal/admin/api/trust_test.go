package api

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

// O1214.
func TestAClientReadsItsAuthorityAgainWhenItRefusesACertificate(t *testing.T) {
	node := httptest.NewUnstartedServer(http.NotFoundHandler())
	node.Config.ErrorLog = log.New(io.Discard, "", 0)
	node.StartTLS()
	defer node.Close()
	client := NewClient("", &tls.Config{RootCAs: x509.NewCertPool()})
	client.Authority = filepath.Join(t.TempDir(), "authority")
	for _, edit := range []struct {
		text      []byte
		isTrusted bool
	}{{[]byte("half written"), false}, {pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw}), true}} {
		if err := os.WriteFile(client.Authority, edit.text, 0o600); err != nil {
			t.Fatal(err)
		}
		response, err := client.http.Get(node.URL)
		if (err == nil) != edit.isTrusted {
			t.Errorf("with the file %.20q, a call gave %v", edit.text, err)
		} else if err == nil {
			response.Body.Close()
		}
	}
}
