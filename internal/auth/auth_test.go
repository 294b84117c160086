package auth

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

func userWith(rights Rights, passwords ...string) User {
	user := User{Rights: rights}
	for _, password := range passwords {
		user.Passwords = append(user.Passwords, HashOf(password))
	}
	return user
}

func (u *Users) logIn(user, password string) *Credential {
	return u.Check(user, password, ClientPort, "192.0.2.1:5000")
}

func TestThePasswordFileServesOperatorsOnlyUntilUsersAreSetUp(t *testing.T) {
	u := WithPassword("secret")
	credential := u.logIn(DefaultUser, "secret")
	for _, step := range []struct {
		users map[string]User
		want  Rights
	}{
		{nil, AllRights},
		{map[string]User{"ops": userWith(Operate, "other")}, Read | Write},
		{map[string]User{DefaultUser: userWith(Read | Scan)}, Read | Scan},
	} {
		if u.SetUsers(step.users); credential.Rights() != step.want || credential.Revoked() {
			t.Errorf("with users %v the password may %v, want %v", step.users, credential.Rights(), step.want)
		}
	}
}

func TestRemovingAPasswordRevokesItAlone(t *testing.T) {
	u := WithPassword("")
	u.SetUsers(map[string]User{"app": userWith(Read, "old", "new")})
	old, kept := u.logIn("app", "old"), u.logIn("app", "new")
	u.SetUsers(map[string]User{"app": userWith(Read, "new")})
	if !old.Revoked() || old.Rights() != 0 || kept.Revoked() || u.logIn("app", "new") != kept {
		t.Errorf("revoked: the old password %v, and the new %v", old.Revoked(), kept.Revoked())
	}
	if u.logIn("app", "old") != nil || u.logIn(DefaultUser, "new") != nil || u.logIn(DefaultUser, "") != nil || u.Anyone() != nil {
		t.Error("a wrong password was let in")
	}
}

func TestTheDigestShowsEveryDifferenceAndNeedsTheSecret(t *testing.T) {
	digest := func(secret, password, name string, user User) string {
		u := WithPassword(password)
		u.SetUsers(map[string]User{name: user})
		return u.Digest([]byte(secret))
	}
	base := digest("key", "p", "app", userWith(Read, "a", "b"))
	if digest("key", "p", "app", userWith(Read, "b", "a")) != base {
		t.Error("the order of passwords matters")
	}
	for i, other := range []string{
		digest("other key", "p", "app", userWith(Read, "a", "b")),
		digest("key", "q", "app", userWith(Read, "a", "b")),
		digest("key", "p", "ops", userWith(Read, "a", "b")),
		digest("key", "p", "app", userWith(Backup, "a", "b")),
		digest("key", "p", "app", userWith(Read, "a")),
	} {
		if other == base {
			t.Errorf("difference %d does not show", i)
		}
	}
}

func TestABadUsersFileIsExplainedAndNotQuoted(t *testing.T) {
	hash := HashOf("p").String()
	good := fmt.Sprintf("[[user]]\nname = 'app'\nrights = ['read', 'write']\npasswords = ['%s']\n", hash)
	if users, err := ParseUsers([]byte(good)); err != nil || users["app"].Rights != Read|Write || users["app"].Passwords[0] != HashOf("p") {
		t.Fatalf("got %v, %v", users, err)
	}
	for _, test := range []struct{ old, new, want string }{
		{good, "# nobody", "no [[user]]"},
		{good, good + good, "listed twice"},
		{"'app'", "'a:b'", "needs a name"},
		{"'write'", "'root'", `no right "root"`},
		{"'read', ", "", "together with"},
		{hash, "hunter2", "password 1 is not sha256:"},
		{hash, HashOf("").String(), "empty password"},
		{"passwords", "# passwords", "give both"},
		{"passwords", "hunter2", "line 4"},
		{"'" + hash + "'", "hunter2", "line 4"},
	} {
		_, err := ParseUsers([]byte(strings.Replace(good, test.old, test.new, 1)))
		if message := fmt.Sprint(err); !strings.Contains(message, test.want) || strings.Contains(message, "hunter2") {
			t.Errorf("with %q in place of %q: got %v, want %q", test.new, test.old, err, test.want)
		}
	}
}

// lines passes on each line that is logged.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestWrongPasswordsAreAllCountedAndSeldomLogged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := make(lines, 1000)
		u := NewUsers(slog.New(slog.NewTextHandler(log, nil)))
		u.SetPassword("secret")
		for range 900 {
			u.logIn("hunter2", "hunter2")
			time.Sleep(logEvery / 1000)
		}
		time.Sleep(5 * logEvery)
		if count := u.WrongPasswords()[ClientPort]; count != 900 || len(log) != 2 {
			t.Fatalf("counted %d, and logged %d lines", count, len(log))
		}
		for _, want := range []string{"times=1 ", "times=899 "} {
			if line := <-log; !strings.Contains(line, want) || !strings.Contains(line, "192.0.2.1") || strings.Contains(line, "hunter2") {
				t.Errorf("logged %s", line)
			}
		}
	})
}

func get(handler http.Handler, user, password string) (code int, took time.Duration) {
	request, response, began := httptest.NewRequest("GET", "/", nil), httptest.NewRecorder(), time.Now()
	request.SetBasicAuth(user, password)
	handler.ServeHTTP(response, request)
	return response.Code, time.Since(began)
}

func TestOverHTTPOnlyWrongPasswordsWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		u := WithPassword("secret")
		handler := u.Identify(Require(Backup, func(http.ResponseWriter, *http.Request) {}))
		expect := func(user, password string, wantCode int, wantWait time.Duration) {
			t.Helper()
			if code, took := get(handler, user, password); code != wantCode || took != wantWait {
				t.Errorf("%s with %s got %d after %v", user, password, code, took)
			}
		}
		expect("anyone", "secret", http.StatusOK, 0)
		u.SetUsers(map[string]User{"copier": userWith(Backup, "right")})
		for range 100 {
			go get(handler, "copier", "guess")
		}
		synctest.Wait()
		expect("copier", "right", http.StatusOK, 0)
		expect("copier", "secret", http.StatusUnauthorized, WrongPasswordDelay)
		expect("anyone", "right", http.StatusUnauthorized, WrongPasswordDelay)
		expect(DefaultUser, "secret", http.StatusForbidden, 0)
		if count := u.WrongPasswords()[HTTPPort]; count != 102 {
			t.Errorf("counted %d wrong passwords", count)
		}
	})
}
