package auth

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// DefaultUser is the user of a client that gives only a password.
const DefaultUser = "default"

// Credential is one password of one user. It stays the same object for as long as that
// password is listed, so a connection can keep it and see every later change.
type Credential struct {
	login
	grant   atomic.Pointer[Grant]
	revoked context.Context
	revoke  context.CancelFunc

	logins      atomic.Uint64
	connections atomic.Int64
}

type login struct {
	user string
	hash Hash
}

func newCredential(l login, grant *Grant) *Credential {
	c := &Credential{login: l}
	c.grant.Store(grant)
	c.revoked, c.revoke = context.WithCancel(context.Background())
	return c
}

// User returns the user's name.
func (c *Credential) User() string { return c.user }

// Rights returns what the user may do now. A revoked credential has no rights.
func (c *Credential) Rights() Rights { return c.grant.Load().Rights }

// Grant is Rights, with all else that the users file now says of the user.
func (c *Credential) Grant() *Grant { return c.grant.Load() }

// Revoked reports whether the password has been removed.
func (c *Credential) Revoked() bool { return c.revoked.Err() != nil }

// CountConnections adds to the number of connections that are logged in with the credential.
func (c *Credential) CountConnections(change int64) { c.connections.Add(change) }

// Users is a node's users. It is safe for concurrent use.
type Users struct {
	wrong  wrongPasswords
	anyone *Credential // for every client, while no password is set
	table  atomic.Pointer[table]

	mu       sync.Mutex // orders changes
	password *Hash      // from the password file
	listed   map[string]User
	accounts map[string]*Account // of every user that the node has ever had
}

// table is what logins are checked against. It is replaced, and never changed.
type table struct {
	credentials map[login]*Credential
	listed      map[string]User // nil while no users are set up
	digest      []byte
}

// NewUsers returns a Users that lets anyone in, until it is given a password or users.
func NewUsers(logger *slog.Logger) *Users {
	u := &Users{wrong: wrongPasswords{logger: logger}, accounts: map[string]*Account{}}
	u.anyone = newCredential(login{user: DefaultUser}, &Grant{Rights: AllRights, Account: u.account(DefaultUser)})
	return u
}

// account gives the same number to several users only after 65,535 of them, which then share one share.
func (u *Users) account(name string) *Account {
	if u.accounts[name] == nil {
		u.accounts[name] = &Account{number: uint16(len(u.accounts)%math.MaxUint16 + 1)}
	}
	return u.accounts[name]
}

// Accounts returns those of all the users that the node has had, by name.
func (u *Users) Accounts() map[string]*Account {
	u.mu.Lock()
	defer u.mu.Unlock()
	return maps.Clone(u.accounts)
}

// WithPassword returns a Users that has one password, or none if that is empty, and logs nothing.
func WithPassword(password string) *Users {
	u := NewUsers(slog.New(slog.DiscardHandler))
	if password != "" {
		u.SetPassword(password)
	}
	return u
}

// SetPassword sets the password file's password, which is one of the default user's. That
// user has every right while no users are set up. Afterwards it may read and write, unless it
// is listed with other rights.
func (u *Users) SetPassword(password string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.password = new(HashOf(password))
	u.rebuild()
}

// SetUsers sets the users of the users file.
func (u *Users) SetUsers(users map[string]User) {
	u.mu.Lock()
	defer u.mu.Unlock()
	users = maps.Clone(users)
	for name, user := range users {
		if old := u.listed[name].Rules; old != nil && user.Rules != nil && old.String() == user.Rules.String() {
			user.Rules = old // so that connections can tell by the pointer whether they have changed
			users[name] = user
		}
	}
	u.listed = users
	u.rebuild()
}

func (u *Users) grantsByLogin() map[login]*Grant {
	users := map[string]User{}
	maps.Copy(users, u.listed)
	if u.password != nil {
		user, isListed := u.listed[DefaultUser]
		if u.listed == nil {
			user.Rights = AllRights
		} else if !isListed {
			user.Rights = Read | Write
		}
		user.Passwords = append(slices.Clip(user.Passwords), *u.password)
		users[DefaultUser] = user
	}
	readers := 0
	for _, user := range users {
		if user.Rights.Has(Read) && len(user.Passwords) > 0 {
			readers++
		}
	}
	grants := map[login]*Grant{}
	for _, name := range slices.Sorted(maps.Keys(users)) {
		user := users[name]
		grant := &Grant{Rights: user.Rights, Rules: user.Rules, Rate: user.Rate, Account: u.account(name)}
		grant.setRate(user.Rate)
		if readers > 1 {
			grant.Number = grant.number
		}
		for _, hash := range user.Passwords {
			grants[login{name, hash}] = grant
		}
	}
	return grants
}

func (u *Users) rebuild() {
	old := cmp.Or(u.table.Load(), &table{})
	next := &table{credentials: map[login]*Credential{}, listed: u.listed}
	for l, grant := range u.grantsByLogin() {
		if kept := old.credentials[l]; kept != nil {
			kept.grant.Store(grant)
			next.credentials[l] = kept
		} else {
			next.credentials[l] = newCredential(l, grant)
		}
	}
	digest := sha256.New()
	for _, c := range next.sorted() {
		fmt.Fprintln(digest, c.user, c.hash, c.Grant())
	}
	next.digest = digest.Sum(nil)
	u.table.Store(next)
	for l, c := range old.credentials {
		if next.credentials[l] == nil {
			c.revoke()
			c.grant.Store(&Grant{Account: c.Grant().Account})
		}
	}
}

func (t *table) sorted() []*Credential {
	return slices.SortedFunc(maps.Values(t.credentials), func(a, b *Credential) int {
		return cmp.Or(cmp.Compare(a.user, b.user), bytes.Compare(a.hash[:], b.hash[:]))
	})
}

// Anyone returns the credential of a client that has given no password. It is nil
// unless the node has no password at all.
func (u *Users) Anyone() *Credential {
	if u.table.Load() == nil {
		return u.anyone
	}
	return nil
}

// Check returns the credential for a user's password. If there is none it notes the attempt,
// with the port and address that it came by, and the caller must wait for WrongPasswordDelay.
//
// Only the password's hash is compared, so the time taken tells nothing of the password.
func (u *Users) Check(user, password string, port Port, from string) *Credential {
	t := u.table.Load()
	if t == nil && user == DefaultUser {
		return u.anyone
	}
	t = cmp.Or(t, &table{})
	if c := t.credentials[login{user, HashOf(password)}]; c != nil {
		c.logins.Add(1)
		return c
	}
	if _, known := t.listed[user]; !known && user != DefaultUser {
		user = "(unknown)" // it may be a password, given in the wrong place
	}
	u.wrong.note(attempt{user, port, from})
	return nil
}

// Digest is the same on two nodes that have the same users, rights and passwords, and
// are given the same secret. Without the secret it is of no help in guessing a password.
func (u *Users) Digest(secret []byte) string {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("holdfast users\n"))
	mac.Write(cmp.Or(u.table.Load(), &table{}).digest)
	return hex.EncodeToString(mac.Sum(nil)[:4])
}

// Usage says how much one password is used on one node.
type Usage struct {
	User string `json:"user"`
	// Password is the start of the password's hash.
	Password    string `json:"password"`
	Rights      string `json:"rights"`
	Logins      uint64 `json:"logins"` // since the node started, or the password was added
	Connections int64  `json:"connections"`
}

// Usage lists every password, in order of user.
func (u *Users) Usage() []Usage {
	const shown = len(hashPrefix) + 8
	usage := []Usage{}
	for _, c := range cmp.Or(u.table.Load(), &table{}).sorted() {
		usage = append(usage, Usage{c.user, c.hash.String()[:shown], c.Grant().String(), c.logins.Load(), c.connections.Load()})
	}
	return usage
}
