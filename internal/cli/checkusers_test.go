package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A1256.
func TestCheckUsersAsksForTheRightsThatNoACLGives(t *testing.T) {
	file, passwords := filepath.Join(t.TempDir(), "users.toml"), "passwords = ['sha256:"+strings.Repeat("0", 64)+"']\n"
	text := "[[user]]\nname = 'app'\nacl = '~mine:* +@all'\n" + passwords + "[[user]]\nname = 'ops'\nrights = ['operate']\nacl = '~* &* +@all'\n" + passwords
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	for command, appMay := range map[string]bool{
		"SLOWLOG GET": false, "slowlog explain": false, "SLOWLOG RESET": false, "CLIENT LIST": false, "CLIENT KILL ID 1": false,
		"CONFIG SET a b": false, "FLUSHALL": false, "FLUSHDB": false, "SLOWLOG LEN": true, "CLIENT ID": true, "CLIENT": true, "GET mine:1": true,
	} {
		for user, may := range map[string]bool{"app": appMay, "ops": true} {
			if err := (&checkUsersCommand{file, user, strings.Fields(command)}).Run(); (err == nil) != may {
				t.Errorf("%s of %s gave %v", command, user, err)
			}
		}
	}
}
