package server

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/link"
)

// Every node derives the same keys for TLS's session tickets, from the cluster key and the date. So a client
// resumes its session at any node, and after a restart, and the node need not sign for it.
//
// Whoever learns the cluster key can derive them too, for any day. Under TLS 1.3 that opens no recorded traffic, since
// every session has a key exchange of its own. A ticket of TLS 1.2 holds the secret of its session and is sent in the
// clear, so that version keeps the random keys that package tls makes for each process. See journal/tls-crowds.md.

// ticketDays is how long TLS 1.3 lets a ticket last.
const ticketDays = 7

// shareTickets returns settings like base, under which sessions of TLS 1.3 resume wherever the same keys are held.
func shareTickets(base *tls.Config, clusterKeys func() *link.Keys, now func() time.Time) *tls.Config {
	var (
		mu     sync.Mutex
		shared *tls.Config
		ofKeys *link.Keys
		ofDay  int64
	)
	config := base.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
			return nil, nil
		}
		mu.Lock()
		defer mu.Unlock()
		if keys, day := clusterKeys(), now().Unix()/int64(24*time.Hour/time.Second); keys != ofKeys || day != ofDay {
			derived, err := ticketKeys(*keys, day)
			if err != nil {
				return nil, err
			}
			shared, ofKeys, ofDay = base.Clone(), keys, day
			shared.MinVersion = tls.VersionTLS13
			shared.SetSessionTicketKeys(derived)
		}
		return shared, nil
	}
	return config
}

// ticketKeys returns first the key that seals new tickets. Tomorrow's is among the others, since another node's clock may be ahead.
func ticketKeys(keys link.Keys, today int64) (derived [][32]byte, err error) {
	days := []int64{today, today + 1}
	for age := range int64(ticketDays) {
		days = append(days, today-1-age)
	}
	for _, key := range keys.Accepted() {
		for _, day := range days {
			bytes, err := hkdf.Expand(sha256.New, key[:], fmt.Sprint("holdfast TLS tickets ", day), 32)
			if err != nil {
				return nil, fmt.Errorf("derive a key for TLS's tickets: %w", err)
			}
			derived = append(derived, [32]byte(bytes))
		}
	}
	return derived, nil
}
