package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tarrow/holdfast/internal/kv"
)

// Hash is the SHA-256 of a password, as Redis keeps it. A slow hash would let a guesser use
// up the processors, and adds nothing to a long random password.
type Hash [sha256.Size]byte

const hashPrefix = "sha256:"

// HashOf returns a password's hash.
func HashOf(password string) Hash { return sha256.Sum256([]byte(password)) }

// String returns the hash as the users file has it.
func (h Hash) String() string { return hashPrefix + hex.EncodeToString(h[:]) }

func parseHash(text string) (Hash, error) {
	digits, prefixed := strings.CutPrefix(text, hashPrefix)
	raw, err := hex.DecodeString(digits)
	switch {
	case !prefixed || err != nil || len(raw) != len(Hash{}):
		return Hash{}, errors.New("is not sha256: and 64 hexadecimal digits, as `holdfast passgen` prints")
	case Hash(raw) == HashOf(""):
		return Hash{}, errors.New("is the hash of an empty password")
	}
	return Hash(raw), nil
}

// blankLines matches those that begin or end a text. Spaces on a password's own line are part of it.
var blankLines = regexp.MustCompile(`\A\s*\n|\r?\n\s*\z`)

// ParsePassword returns the password in the text of a password file, less the line ending and any blank lines around it.
func ParsePassword(text []byte) (string, error) {
	password := strings.TrimRight(blankLines.ReplaceAllString(string(text), ""), "\r\n")
	if password == "" {
		return "", errors.New("it is empty; write a password in it")
	}
	return password, nil
}

// User is one entry of the users file.
type User struct {
	Rights    Rights
	Passwords []Hash
	Rules     *kv.Rules
	Rate      int // as in Grant
}

type userEntry struct {
	Name      string   `toml:"name"`
	Rights    []string `toml:"rights"`
	Passwords []string `toml:"passwords"`
	Rate      *int     `toml:"rate"`
	ACL       *string  `toml:"acl"`
}

// validName leaves out the colon, which ends a name in HTTP's basic authentication.
var validName = regexp.MustCompile(`^[A-Za-z0-9_.@-]{1,64}$`)

// ParseUsers returns the users in the text of a users file, by name. A file with none is
// an error, or emptying it by mistake would give the password file's password every right.
// The status page shows its errors to anyone, so they give a user's position and not its name.
func ParseUsers(text []byte) (map[string]User, error) {
	var file struct {
		Users []userEntry `toml:"user"`
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&file); err != nil {
		return nil, describeSyntax(err)
	}
	if len(file.Users) == 0 {
		return nil, errors.New("it has no [[user]]")
	}
	users := map[string]User{}
	for i, entry := range file.Users {
		if !validName.MatchString(entry.Name) {
			return nil, fmt.Errorf("user %d needs a name of 1 to 64 letters, digits and _.@-", i+1)
		}
		if _, repeated := users[entry.Name]; repeated {
			return nil, fmt.Errorf("the name of user %d is listed twice", i+1)
		}
		user, err := entry.parse()
		if err != nil {
			return nil, fmt.Errorf("user %d: %w", i+1, err)
		}
		users[entry.Name] = user
	}
	return users, nil
}

func (e userEntry) parse() (user User, err error) {
	// Both may be empty lists. Their absence more likely means that the file was cut short.
	if e.Rights == nil && e.ACL == nil || e.Passwords == nil {
		return User{}, errors.New("give both rights and passwords, or both acl and passwords")
	}
	for i, text := range e.Passwords {
		hash, err := parseHash(text)
		if err != nil {
			return User{}, fmt.Errorf("password %d %w", i+1, err)
		}
		user.Passwords = append(user.Passwords, hash)
	}
	if e.Rate != nil {
		if user.Rate = *e.Rate; user.Rate < 1 {
			return User{}, errors.New("give rate as at least 1 command a second, or leave it out")
		}
	}
	if user.Rights, err = parseRights(e.Rights); err != nil || e.ACL == nil {
		return user, err
	}
	return user, user.addRules(e.Name, *e.ACL)
}

// addRules takes the place of the rights to data. If it narrowed them, a file that was cut short before it would allow more.
func (u *User) addRules(name, text string) (err error) {
	if u.Rights&(Read|Write|Scan) != 0 {
		return errors.New("an acl takes the place of the rights read, write and scan; leave those out")
	}
	if u.Rules, err = kv.ParseRules(text); err != nil {
		return err
	}
	if u.Rules, u.Rights = u.Rules.For(name), u.Rights|Read; u.Rules.MayWrite() {
		u.Rights |= Write
	}
	if u.Rules.ShowsEverything() {
		u.Rights |= Scan
	}
	return nil
}

// describeSyntax gives the line and not its text, which may hold a password.
func describeSyntax(err error) error {
	line := 0
	if unknown, is := errors.AsType[*toml.StrictMissingError](err); is {
		line, _ = unknown.Errors[0].Position()
	} else if syntax, is := errors.AsType[*toml.DecodeError](err); is {
		line, _ = syntax.Position()
	} else {
		return err
	}
	return fmt.Errorf(`line %d is not one of [[user]], name = "...", rights = [...], passwords = [...], acl = "..." and rate = N`, line)
}
