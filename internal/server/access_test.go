package server

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/node"
)

const oneNode = `groups = 1
replicas = 1
[[node]]
name = "n0"
zone = "a"
peer = "192.0.2.1:7100"
client = "127.0.0.1:6379"
http = "[::1]:7200"
`

func TestNoPasswordMeansLoopbackOnly(t *testing.T) {
	dir := t.TempDir()
	file := func(name, text string) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for _, test := range []struct {
		options Options
		refusal string
	}{
		{Options{}, ""},
		{Options{ListenClient: "192.0.2.1:6379"}, "beyond loopback"},
		{Options{ListenClient: ":6379"}, "beyond loopback"},
		{Options{ListenHTTP: "0.0.0.0:7200"}, "beyond loopback"},
		{Options{ListenHTTP: "0.0.0.0:7200", AllowNoPassword: true}, ""},
		{Options{ListenClient: ":6379", PasswordFile: file("password", "secret\n")}, ""},
		{Options{ListenClient: ":6379", PasswordFile: file("blank", "\n")}, "is empty"},
		{Options{ListenClient: ":6379", UsersFile: file("users", "[[user]]\nname = 'a'\nrights = []\npasswords = []")}, ""},
		{Options{ListenClient: ":6379", UsersFile: file("no users", "")}, "has no [[user]]"},
	} {
		test.options.Options = node.Options{ClusterFile: file("cluster.toml", oneNode), Name: "n0"}
		test.options.KeyFile = file("key", strings.Repeat("ab", 32))
		_, err := loadAccess(t.Context(), test.options)
		if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%+v: got %v, want refusal %q", test.options, err, test.refusal)
		}
	}
}
