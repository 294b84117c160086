package session

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// MaxWrongPasswords closes a connection. Their delays add up to less than the three
// seconds in which a pipeline must be answered.
const MaxWrongPasswords = 8

var (
	replyWrongPass = errorf("WRONGPASS invalid username-password pair or user is disabled.")
	replyRevoked   = errorf("NOAUTH this connection's password has been removed; connect again with a current one")
)

func (s *Session) authenticated() bool { return s.credential != nil }

// checkPassword returns no credential for a wrong password. It first pauses the session, and gives the refusal
// only when the command is run again. So a pipeline of guesses is no faster than one guess at a time.
func (s *Session) checkPassword(user, password []byte) (_ *auth.Credential, refusal []byte) {
	if s.passwordWasWrong {
		s.quitting = s.wrongPasswords == MaxWrongPasswords
		return nil, replyWrongPass
	}
	credential := s.host.CheckPassword(string(user), string(password))
	if credential == nil {
		s.wrongPasswords++
		s.passwordWasWrong = true
		s.pause(wait{reason: forTime, until: s.now + auth.WrongPasswordDelay})
	}
	return credential, nil
}

// rightsFor returns the rights that a data command needs.
func (s *Session) rightsFor(spec *kv.Spec) auth.Rights {
	switch {
	case spec.Write && spec.WholeGroup():
		return auth.Write | auth.Operate
	case spec.Write:
		return auth.Write
	case spec.Name == "scan":
		return s.grant.RightToList()
	}
	return auth.Read
}

// permits reports whether an authenticated connection may run a command. If it may not,
// permits has refused the command, and any transaction that the command is part of.
func (s *Session) permits(name []byte, needed auth.Rights) bool {
	credential := s.credential
	switch rights := s.grant.Rights; {
	case rights.Has(needed):
		return true
	case credential.Revoked():
		s.quitting = true
		s.reply(replyRevoked)
	default:
		s.refuse(name, errorf("NOPERM User %s has no permissions to run the '%s' command; it lacks the right %q", credential.User(), bytes.ToLower(name), needed&^rights))
	}
	return false
}

func runAuth(s *Session, args [][]byte) []byte {
	user := []byte(auth.DefaultUser)
	switch {
	case len(args) > 3:
		return replySyntax
	case len(args) == 3:
		user = args[1]
	case s.host.Anyone() != nil:
		return errorf("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	}
	credential, refusal := s.checkPassword(user, args[len(args)-1])
	if credential == nil {
		return refusal
	}
	s.credential = credential
	return replyOK
}

func runACL(s *Session, args [][]byte) []byte {
	if subcommand(args) != "whoami" || len(args) != 2 {
		return unknownSubcommand(args, "only WHOAMI, since users are set in each node's --users-file")
	}
	return resp.AppendBulkString(nil, s.credential.User())
}
