package security

import (
	"testing"
	"time"
)

func TestClientExpiryEndsWithRenewalOrDisuse(t *testing.T) {
	var log clientLog
	now := time.Now()
	expectFirstClient := func(expected string, elapsed time.Duration) {
		t.Helper()
		if first, _ := log.findFirstExpiry(now.Add(elapsed)); first.Name != expected {
			t.Errorf("after %v, client %q expires first, expected %q", elapsed, first.Name, expected)
		}
	}
	log.recordHandshake(ClientExpiry{"billing", now.Add(time.Hour)}, now)
	log.recordHandshake(ClientExpiry{"customs", now.Add(2 * time.Hour)}, now)
	expectFirstClient("billing", 0)
	log.recordHandshake(ClientExpiry{"billing", now.Add(DefaultValidity)}, now)
	expectFirstClient("customs", clientRetention)
	expectFirstClient("", clientRetention+time.Second)
}
