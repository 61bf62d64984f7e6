package objectstore

import (
	"bytes"
	"crypto/rand"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var oldKey, newKey = strings.Repeat("0a", keyBytes), strings.Repeat("B", 43) + "="

func openEncrypted(t *testing.T, root directory, keyFile string) Store {
	keyring, err := ParseKeyring(keyFile)
	require.NoError(t, err)
	return WithEncryption(root, keyring)
}

func TestEncryptedObjectsReadLikePlainOnes(t *testing.T) {
	for _, byteCount := range []int{0, 1, chunkBytes - 1, chunkBytes, chunkBytes + 1, streamChunkBytes} {
		root, data := directory(t.TempDir()), make([]byte, byteCount)
		rand.Read(data)
		store := openEncrypted(t, root, oldKey).Join("directory")
		require.NoError(t, store.Create(t.Context(), "name", data))
		require.NoError(t, store.Stage(t.Context(), "name", data)(), "a repeated write")
		require.ErrorIs(t, store.Create(t.Context(), "name", append(data, 0)), fs.ErrExist)
		whole, err := io.ReadAll(NewReader(t.Context(), store, "name"))
		require.NoError(t, err)
		require.Equal(t, data, whole)
		for _, offset := range []int{0, byteCount / 2, max(byteCount-1, 0), byteCount} {
			for _, length := range []int{1, chunkBytes, 3*chunkBytes + 5} {
				part, err := store.Read(t.Context(), "name", int64(offset), int64(length))
				require.NoError(t, err)
				require.Equal(t, data[offset:min(offset+length, byteCount)], part)
			}
		}
		for entry, err := range store.List(t.Context(), "") {
			require.NoError(t, err)
			require.Equal(t, Entry{"name", int64(byteCount)}, entry)
		}
		stored, err := os.ReadFile(root.getPath("directory/name"))
		require.NoError(t, err)
		require.False(t, byteCount > 16 && bytes.Contains(stored, data[:16]))
	}
}

func TestChangedCiphertextIsDamage(t *testing.T) {
	root := directory(t.TempDir())
	store := openEncrypted(t, root, oldKey)
	require.NoError(t, store.Create(t.Context(), "name", make([]byte, 2*chunkBytes+10)))
	stored, err := os.ReadFile(root.getPath("name"))
	require.NoError(t, err)
	flipByte := func(offset int) []byte {
		return slices.Concat(stored[:offset], []byte{^stored[offset]}, stored[offset+1:])
	}
	second, third := headerBytes+sealedChunkBytes, headerBytes+2*sealedChunkBytes
	for description, changed := range map[string][]byte{
		"key ID":               flipByte(keyIDOffset),
		"contents":             flipByte(second),
		"no last chunk":        stored[:third],
		"a shorter last chunk": stored[:len(stored)-1],
		"nothing":              nil,
		"swapped chunks":       slices.Concat(stored[:headerBytes], stored[second:third], stored[headerBytes:second], stored[third:]),
	} {
		require.NoError(t, os.WriteFile(root.getPath("name"), changed, 0o600))
		_, err := io.ReadAll(NewReader(t.Context(), store, "name"))
		require.ErrorIs(t, err, ErrDamaged, description)
	}
	require.NoError(t, root.Create(t.Context(), "renamed", stored))
	_, err = store.Read(t.Context(), "renamed", 0, 1)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestKeysRotateAndAWrongOneIsNoDamage(t *testing.T) {
	root := directory(t.TempDir())
	rotated := openEncrypted(t, root, "\ufeff# 2027\r\n"+newKey+"\r\n\r\n"+strings.ToUpper(oldKey))
	require.NoError(t, openEncrypted(t, root, oldKey).Create(t.Context(), "old", []byte("{}")))
	require.NoError(t, rotated.Create(t.Context(), "new", []byte("{}")))
	require.NoError(t, root.Create(t.Context(), "plain", []byte("{}")))
	for _, test := range []struct {
		store        Store
		readableName []string
	}{
		{rotated, []string{"old", "new"}}, {openEncrypted(t, root, newKey), []string{"new"}}, {WithEncryption(root, nil), []string{"plain"}},
	} {
		for _, name := range []string{"old", "new", "plain"} {
			if _, err := test.store.Read(t.Context(), name, 0, 1000); slices.Contains(test.readableName, name) {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrWrongKey)
				require.NotErrorIs(t, err, ErrDamaged)
			}
		}
	}
}

func TestInvalidKeyFileIsRefusedWithoutItsText(t *testing.T) {
	for text, expected := range map[string]string{"": "no key", "# comment": "no key", oldKey + "\nsecret": "line 2", oldKey[2:]: "line 1"} {
		_, err := ParseKeyring(text)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
}
