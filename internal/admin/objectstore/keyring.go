package objectstore

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

const (
	keyBytes   = 32
	keyIDBytes = 8
)

// keyID names a key in the header of an object, and reveals nothing about it.
type keyID [keyIDBytes]byte

// Keyring holds the keys of a key file.
type Keyring struct {
	byID map[keyID][]byte
	// currentID is that of the key which encrypts.
	currentID keyID
}

// ParseKeyring decodes one key per line, in hex or base64, and ignores blank lines and those that start with "#".
// The first key encrypts, and all decrypt. Its errors quote no key.
func ParseKeyring(text string) (*Keyring, error) {
	keyring := &Keyring{byID: map[keyID][]byte{}}
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		key, err := hex.DecodeString(line)
		if err != nil {
			key, err = base64.StdEncoding.DecodeString(line)
		}
		if err != nil || len(key) != keyBytes {
			return nil, fmt.Errorf("line %d is not a key of %d bytes in hex or base64, as from `openssl rand -hex %[2]d`", index+1, keyBytes)
		}
		id := keyID(deriveKey(key, nil, "plimsoll key ID"))
		if len(keyring.byID) == 0 {
			keyring.currentID = id
		}
		keyring.byID[id] = key
	}
	if len(keyring.byID) == 0 {
		return nil, errors.New("it has no key")
	}
	return keyring, nil
}

func deriveKey(key, salt []byte, purpose string) []byte {
	derived, _ := hkdf.Key(sha256.New, key, salt, purpose, keyBytes) // It fails only for a larger length or a shorter key.
	return derived
}
