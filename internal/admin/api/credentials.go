package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/textfile"
)

// ReadPassword returns the password in a file, less the line ending. No file
// means no password, but an empty file is taken for a mistake.
func ReadPassword(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return "", fmt.Errorf("read the password file: %w", err)
	}
	password, err := auth.ParsePassword(text)
	if err != nil {
		return "", fmt.Errorf("password file %s: %w", path, err)
	}
	return password, nil
}

// Trust returns TLS settings that trust the authorities in a PEM file, or the
// system's if path is empty.
func Trust(path string) (*tls.Config, error) {
	if path == "" {
		return &tls.Config{}, nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read the TLS authority: %w", err)
	}
	trust, err := ParseAuthorities(text)
	if err != nil {
		return nil, fmt.Errorf("TLS authority %s: %w", path, err)
	}
	return trust, nil
}

// ParseAuthorities returns TLS settings that trust the authorities in the text of a PEM file.
func ParseAuthorities(text []byte) (*tls.Config, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, errors.New("it holds no certificate; give the authority in PEM form")
	}
	return &tls.Config{RootCAs: roots}, nil
}

// PasswordTotal is one password's usage, summed over the nodes that have it.
type PasswordTotal struct {
	auth.Usage
	Nodes int
}

// PasswordUsage asks every node how much each password is used. It also returns, by name,
// why any node could not be asked.
func (c *Client) PasswordUsage(ctx context.Context, config *cluster.Config) (totals []PasswordTotal, failures map[string]string) {
	answers, failures := askAll(config.Nodes, func(n cluster.Node) (usage []auth.Usage, err error) {
		err = c.report(ctx, n, "/users", c.password, &usage)
		return usage, err
	})
	for _, n := range config.Nodes {
		for _, u := range answers[n.Name] {
			i := slices.IndexFunc(totals, func(t PasswordTotal) bool {
				return t.User == u.User && t.Password == u.Password && t.Rights == u.Rights
			})
			if i < 0 {
				totals = append(totals, PasswordTotal{u, 1})
				continue
			}
			totals[i].Nodes++
			totals[i].Logins += u.Logins
			totals[i].Connections += u.Connections
		}
	}
	return totals, failures
}
