// Package auth decides who a client is and what it may do, for the client port and for HTTP.
//
// It guarantees:
//
//   - A right password is never delayed or refused because of anyone's wrong ones. There
//     is no lockout, and a check costs one SHA-256.
//   - A change of rights holds for connections that are already open, and a password that
//     is removed is revoked for them (users.go).
//   - Wrong passwords are counted, and logged at most once a minute (wrong.go). Callers
//     wait for WrongPasswordDelay before they answer one or take another.
//
// Each node decides by itself, so logging in needs no majority, and nothing that
// is replicated depends on a users file.
//
// It imports kv, whose Rules know the commands.
package auth
