package operations

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// selfSigned writes a certificate for loopback, and its key.
func selfSigned(t *testing.T) (certificateFile, keyFile string) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	write := func(kind string, der []byte) string {
		path := filepath.Join(t.TempDir(), "pem")
		must(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		return path
	}
	return write("CERTIFICATE", certificate), write("PRIVATE KEY", key)
}

// restartWithTLS runs the nodes outside the lab, which speaks only plain HTTP.
func restartWithTLS(t *testing.T, c *lab.Cluster) (authority string) {
	certificate, key := selfSigned(t)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, n := range c.Nodes() {
		must(t, n.Kill())
		running.Go(func() {
			_, err := c.Run(t.Context(), append([]string{
				"serve", "--key-file", c.KeyFile, "--password-file", c.PasswordFile,
				"--tls-cert", certificate, "--tls-key", key, "--tls-ca", certificate,
			}, n.Flags()...)...)
			if t.Context().Err() != context.Canceled {
				t.Errorf("%s ended: %v", n.Name, err)
			}
		})
	}
	return certificate
}

func TestTLSCoversClientsAndHTTP(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Direct: true})
	authority := restartWithTLS(t, c)
	eventually(t, func() error {
		_, err := look(t, c, "doctor", "--tls-ca", authority)
		return err
	})
	operate(t, c, "move-leader", "0", "n1", "--tls-ca", authority)
	stranger, _ := selfSigned(t)
	for _, flags := range [][]string{nil, {"--tls-ca", stranger}} {
		if output, err := look(t, c, append([]string{"status"}, flags...)...); err == nil {
			t.Errorf("with flags %v, status gave %s", flags, output)
		}
	}

	trust, err := api.Trust(authority)
	must(t, err)
	for name, options := range map[string]*redis.Options{
		"secure":      {Password: c.Password, TLSConfig: trust},
		"plain":       {Password: c.Password},
		"no password": {TLSConfig: trust},
	} {
		options.Addr, options.MaxRetries = c.Node("n0").Client, -1
		connection := redis.NewClient(options)
		if err := connection.Set(t.Context(), "key", name, 0).Err(); (err == nil) != (name == "secure") {
			t.Errorf("the %s client got %v", name, err)
		}
		connection.Close()
	}

	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}
	response, err := web.Get(fmt.Sprintf("https://%s/dashboard/view.json", c.Node("n0").HTTP))
	must(t, err)
	defer response.Body.Close()
	if view, err := io.ReadAll(response.Body); strings.Count(string(view), `"state":"ready"`) != 3 {
		t.Errorf("the dashboard does not reach the other nodes: %s, %v", view, err)
	}
}
