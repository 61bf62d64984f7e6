package security

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/gofrs/flock"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const (
	tokenPrefix        = "plimsoll_"
	tokenFormatVersion = 1
)

// Token is the stored form of a bearer token. The secret has 130 random bits,
// so an unsalted hash does not reveal it.
type Token struct {
	Name   string `json:"name"`
	Role   Role   `json:"role"`
	SHA256 string `json:"sha256"`
	Restrictions
}

type tokenFile struct {
	FormatVersion int     `json:"format_version"`
	Tokens        []Token `json:"tokens"`
	// MonitorTokens are listed apart, because the first release refuses a file with an unknown role in Tokens.
	MonitorTokens []Token `json:"monitor_tokens,omitempty"`
	// RestrictedTokens are listed apart, so that a release without restrictions does not accept them for all keys.
	RestrictedTokens []Token `json:"restricted_tokens,omitempty"`
}

// ListTokens returns the valid tokens.
func (d Directory) ListTokens() ([]Token, error) { return readTokens(d.TokensPath()) }

// CreateToken stores the hash of a new token and returns the secret.
func (d Directory) CreateToken(name string, role Role) (string, error) {
	identity, err := NewClientIdentity(name, role, Restrictions{})
	if err != nil {
		return "", err
	}
	return d.CreateTokenForIdentity(identity)
}

// CreateTokenForIdentity is CreateToken for a result of NewClientIdentity.
func (d Directory) CreateTokenForIdentity(identity Identity) (string, error) {
	name, secret := identity.Name, tokenPrefix+rand.Text()
	err := d.updateTokens(func(tokens []Token) ([]Token, error) {
		if findToken(tokens, name) >= 0 {
			return nil, fmt.Errorf("token %q already exists; revoke it or choose another name", name)
		}
		return append(tokens, Token{Name: name, Role: identity.Role, SHA256: hashToken(secret), Restrictions: identity.GetRestrictions()}), nil
	})
	return secret, err
}

// RevokeToken removes the token with the given name.
func (d Directory) RevokeToken(name string) error {
	return d.updateTokens(func(tokens []Token) ([]Token, error) {
		index := findToken(tokens, name)
		if index < 0 {
			return nil, fmt.Errorf("token %q is not in %s", name, d.TokensPath())
		}
		return slices.Delete(tokens, index, index+1), nil
	})
}

func (d Directory) updateTokens(update func([]Token) ([]Token, error)) error {
	// Without the lock, a concurrent command could write a revoked token back.
	lock := flock.New(d.TokensPath() + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	tokens, err := d.ListTokens()
	if err != nil {
		return err
	}
	if tokens, err = update(tokens); err != nil {
		return err
	}
	file := tokenFile{FormatVersion: tokenFormatVersion}
	for _, token := range tokens {
		if !token.isUnrestricted() {
			file.RestrictedTokens = append(file.RestrictedTokens, token)
		} else if token.Role == RoleMonitor {
			file.MonitorTokens = append(file.MonitorTokens, token)
		} else {
			file.Tokens = append(file.Tokens, token)
		}
	}
	text, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return fsutil.ReplaceFile(d.TokensPath(), append(text, '\n'), 0o644)
}

func findToken(tokens []Token, name string) int {
	return slices.IndexFunc(tokens, func(token Token) bool { return token.Name == name })
}

func hashToken(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// readTokens treats a missing file as an empty one.
func readTokens(path string) ([]Token, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var file tokenFile
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if file.FormatVersion != tokenFormatVersion {
		return nil, fmt.Errorf("%s has format_version %d; this binary reads version %d", path, file.FormatVersion, tokenFormatVersion)
	}
	if index := slices.IndexFunc(file.RestrictedTokens, Token.isUnrestricted); index >= 0 {
		return nil, fmt.Errorf("%s: token %q is in restricted_tokens without a prefix or a limit", path, file.RestrictedTokens[index].Name)
	}
	return slices.Concat(file.Tokens, file.MonitorTokens, file.RestrictedTokens), nil
}

// readTokenIdentities returns the identities by token hash.
func readTokenIdentities(path string) (map[string]Identity, error) {
	tokens, err := readTokens(path)
	identities := make(map[string]Identity, len(tokens))
	for _, token := range tokens {
		if identities[token.SHA256], err = token.restrictIdentity(Identity{Name: token.Name, Role: token.Role}); err != nil {
			return nil, fmt.Errorf("%s: token %q: %w", path, token.Name, err)
		}
	}
	return identities, err
}
