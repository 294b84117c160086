package server

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/node"
)

const day = 24 * time.Hour

// validFor describes a certificate whose life begins and ends so long from now.
func validFor(host string, from, until time.Duration) *x509.Certificate {
	return &x509.Certificate{DNSNames: []string{host}, NotBefore: time.Now().Add(from), NotAfter: time.Now().Add(until)}
}

// chainFiles returns the contents of the files for --tls-cert and --tls-key. All in the chain share one key.
func chainFiles(t *testing.T, leaf, intermediate *x509.Certificate) [][]byte {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	encode := func(kind string) func([]byte, error) []byte {
		return func(der []byte, err error) []byte {
			if err != nil {
				t.Fatal(err)
			}
			return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
		}
	}
	intermediate.IsCA, intermediate.BasicConstraintsValid = true, true
	var chain []byte
	for _, template := range []*x509.Certificate{leaf, intermediate} {
		chain = append(chain, encode("CERTIFICATE")(x509.CreateCertificate(rand.Reader, template, intermediate, key.Public(), key))...)
	}
	return [][]byte{chain, encode("PRIVATE KEY")(x509.MarshalPKCS8PrivateKey(key))}
}

func TestACertificateThatNoClientAcceptsReplacesNoSoundOne(t *testing.T) {
	sound := validFor("n0", -day, day)
	for name, files := range map[string][][]byte{
		"another host's":              chainFiles(t, validFor("n1", -day, day), sound),
		"not valid yet":               chainFiles(t, validFor("n0", day, 2*day), sound),
		"signed by an expired issuer": chainFiles(t, validFor("n0", -day, day), validFor("issuer", -2*day, -day)),
	} {
		s := &secrets{node: new(node.Node)}
		if err := s.setCertificate(chainFiles(t, validFor("n0", -day, day), sound)...); err != nil {
			t.Fatal(err)
		}
		var symptom error
		if s.setCertificate(files...) == nil {
			symptom = errors.New("a running node took a certificate that is " + name)
		}
		knownbug.Expect(t, "O1409", symptom)
	}
}

func TestTheExpiryOfAChainIsThatOfItsFirstToExpire(t *testing.T) {
	files := chainFiles(t, validFor("n0", -day, 90*day), validFor("issuer", -day, day))
	chain, err := tls.X509KeyPair(files[0], files[1])
	check(t, err)
	url := fmt.Sprintf("https://%v/status", serveWithCertificate(t, &chain).http.address)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	var status api.Status
	await(t, "the node's status", func() bool {
		response, err := client.Get(url)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&status) == nil && !status.Secrets.CertificateExpires.IsZero()
	})
	var symptom error
	if left := time.Until(status.Secrets.CertificateExpires); left > 2*day {
		symptom = fmt.Errorf("the node reports %v left, and its intermediate has a day", left.Round(day))
	}
	knownbug.Expect(t, "O1414", symptom)
}
