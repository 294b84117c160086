package server

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/node"
)

const byteOrderMark = "\ufeff"

var waysToSave = map[string]func(string) string{
	"with a byte-order mark": func(text string) string { return byteOrderMark + text },
	"with CRLF":              func(text string) string { return strings.ReplaceAll(text, "\n", "\r\n") },
	"among blank lines":      func(text string) string { return "\n \r\n" + text + "\t\n\n" },
	"with no last line end":  func(text string) string { return strings.TrimSuffix(text, "\n") },
	"as UTF-16": func(text string) string {
		wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		return wide
	},
}

func saveFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestFilesMeanTheSameHoweverTheyWereSaved(t *testing.T) {
	const (
		nodes    = "groups = 1\nreplicas = 1\n[[node]]\nname = 'n0'\nzone = 'a'\npeer = '127.0.0.1:1'\nclient = '127.0.0.1:2'\nhttp = '127.0.0.1:3'\n"
		password = " pass wörd "
	)
	users := "[[user]]\nname = 'app'\nrights = ['read']\npasswords = ['" + auth.HashOf("other").String() + "']\n"
	keys := link.Keys{Current: link.Key{1}, Next: link.Key{2}}
	read := func(t *testing.T, save func(string) string) []any {
		o := Options{
			Options: node.Options{ClusterFile: saveFile(t, save(nodes)), Name: "n0", Logger: slog.New(slog.DiscardHandler)}, KeyFile: saveFile(t, save(string(keys.Marshal()))),
			PasswordFile: saveFile(t, save(password+"\n")), UsersFile: saveFile(t, save(users)),
		}
		byNode, err := loadAccess(t.Context(), o)
		check(t, err)
		config, err := cluster.Load(o.ClusterFile)
		check(t, err)
		operatorsKeys, err := link.ReadKeyFile(o.KeyFile)
		check(t, err)
		if got, err := api.ReadPassword(o.PasswordFile); got != password {
			t.Errorf("the password is read as %q (error: %v)", got, err)
		}
		return []any{*byNode.keys.Load(), byNode.users.Digest(nil), config, operatorsKeys}
	}
	want := read(t, strings.Clone)
	for name, save := range waysToSave {
		t.Run(name, func(t *testing.T) {
			if got := read(t, save); !reflect.DeepEqual(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		})
	}
}

func TestASpaceBesideAPasswordIsPointedOut(t *testing.T) {
	for text, want := range map[string]bool{"two words\r\n\r\n": false, "secret \n": true, "# a note\nsecret\n": true} {
		var log strings.Builder
		s := &secrets{logger: slog.New(slog.NewTextHandler(&log, nil)), users: auth.NewUsers(nil)}
		check(t, s.setPassword([]byte(text)))
		if warned := log.Len() > 0; warned != want || strings.Contains(log.String(), "secret") {
			t.Errorf("for %q it logged %q", text, &log)
		}
	}
}

func TestNoAuthorityIsHiddenByAByteOrderMark(t *testing.T) {
	want, joined := x509.NewCertPool(), ""
	for serial := range int64(2) {
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{SerialNumber: big.NewInt(serial + 1)}
		raw, err := x509.CreateCertificate(nil, template, template, public, private)
		check(t, err)
		text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: raw})
		want.AppendCertsFromPEM(text)
		joined += byteOrderMark + string(text)
	}
	if trust, err := api.Trust(saveFile(t, joined)); err != nil || !trust.RootCAs.Equal(want) {
		t.Errorf("not both authorities are trusted (error: %v)", err)
	}
}
