package auth

import (
	"log/slog"
	"sync"
	"time"
)

// WrongPasswordDelay is how long a connection waits after a wrong password, before it is
// answered or may try again. Only that connection waits. A limit for each user or address
// would let a guesser, or one misconfigured client, shut out those that know their password.
const WrongPasswordDelay = 250 * time.Millisecond

// logEvery is the least time between two log lines about wrong passwords.
const logEvery = time.Minute

// Port is the way by which a password arrived.
type Port string

// The ports of a node that take passwords.
const (
	ClientPort Port = "client"
	HTTPPort   Port = "http"
)

type attempt struct {
	user string
	port Port
	from string
}

// wrongPasswords counts and logs. The first wrong password is logged at once,
// and those that follow are summed up once in each logEvery.
type wrongPasswords struct {
	logger *slog.Logger

	mu           sync.Mutex
	client, http uint64
	unlogged     uint64
	latest       attempt
	reporting    bool // a call of report is due
}

func (w *wrongPasswords) note(a attempt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if a.port == HTTPPort {
		w.http++
	} else {
		w.client++
	}
	w.unlogged, w.latest = w.unlogged+1, a
	if !w.reporting {
		w.reporting = true
		go w.report()
	}
}

func (w *wrongPasswords) report() {
	w.mu.Lock()
	times, latest := w.unlogged, w.latest
	w.unlogged, w.reporting = 0, times > 0
	w.mu.Unlock()
	if times > 0 {
		w.logger.Warn("clients have given a wrong password", "times", times, "last_user", latest.user, "last_port", latest.port, "last_from", latest.from)
		time.AfterFunc(logEvery, w.report)
	}
}

// WrongPasswords returns how many have been given at each port since the node started.
func (u *Users) WrongPasswords() map[Port]uint64 {
	u.wrong.mu.Lock()
	defer u.wrong.mu.Unlock()
	return map[Port]uint64{ClientPort: u.wrong.client, HTTPPort: u.wrong.http}
}
