package objectstore

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
)

// An encrypted object is a header and then chunks, each sealed with AES-256-GCM:
//
//	magic "PLEN", version byte, keyID, random salt, CRC-32 of those
//
// The object's key is derived from the salt and its name, so it seals only one plaintext. A chunk's nonce is its
// index and whether it is the last, which may be empty. The CRC tells a damaged key ID from that of another key.
const (
	encryptionMagic   = "PLEN"
	encryptionVersion = 1
	saltBytes         = 32
	keyIDOffset       = len(encryptionMagic) + 1
	saltOffset        = keyIDOffset + keyIDBytes
	headerBytes       = saltOffset + saltBytes + crc32.Size
	chunkBytes        = 64 << 10
	tagBytes          = 16
	sealedChunkBytes  = chunkBytes + tagBytes
)

var (
	// ErrDamaged matches the errors of an object whose contents are invalid.
	ErrDamaged = errors.New("damaged")
	// ErrWrongKey reports an object that needs another key, a key, or none. It never means damage, which could start a new base.
	ErrWrongKey = errors.New("wrong encryption key")
)

// plaintextPrefixes start the record files and the JSON files of a backup.
var plaintextPrefixes = []string{"PLBK", "{"}

// WithEncryption returns store with every object encrypted and authenticated. Names and sizes are not hidden.
// With a nil keyring, objects are stored as they are, and encrypted ones are refused.
func WithEncryption(store Store, keyring *Keyring) Store {
	if keyring == nil {
		return plaintextStore{store}
	}
	return encryptedStore{store, keyring}
}

type plaintextStore struct{ Store }

func (s plaintextStore) Join(name string) Store { return plaintextStore{s.Store.Join(name)} }

func (s plaintextStore) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Read(ctx, name, offset, length)
	if offset == 0 && isValidHeader(data) {
		return nil, fmt.Errorf("%w: %s is encrypted; pass --encryption-key-file", ErrWrongKey, s.Join(name))
	}
	return data, err
}

func isValidHeader(data []byte) bool {
	const checksumOffset = headerBytes - crc32.Size
	return len(data) >= headerBytes && bytes.HasPrefix(data, []byte(encryptionMagic)) &&
		crc32.ChecksumIEEE(data[:checksumOffset]) == binary.BigEndian.Uint32(data[checksumOffset:])
}

type encryptedStore struct {
	Store
	keyring *Keyring
}

func (s encryptedStore) Join(name string) Store { return encryptedStore{s.Store.Join(name), s.keyring} }

func newCipher(key, header []byte, name string) cipher.AEAD {
	// Both fail only for another size of key or block.
	block, _ := aes.NewCipher(deriveKey(key, header, "plimsoll object "+name))
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

func newNonce(chunkIndex int64, isLast bool) []byte {
	nonce := binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(chunkIndex))
	if isLast {
		nonce[0] = 1
	}
	return nonce
}

func (s encryptedStore) encrypt(name string, data []byte) []byte {
	sealed := make([]byte, saltOffset+saltBytes, headerBytes+len(data)+(len(data)/chunkBytes+1)*tagBytes)
	copy(sealed, slices.Concat([]byte(encryptionMagic), []byte{encryptionVersion}, s.keyring.currentID[:]))
	rand.Read(sealed[saltOffset:])
	sealed = binary.BigEndian.AppendUint32(sealed, crc32.ChecksumIEEE(sealed))
	sealer := newCipher(s.keyring.byID[s.keyring.currentID], sealed, name)
	for index := int64(0); ; index++ {
		chunk := data[:min(len(data), chunkBytes)]
		isLast := len(chunk) < chunkBytes
		if sealed, data = sealer.Seal(sealed, newNonce(index, isLast), chunk, nil), data[len(chunk):]; isLast {
			return sealed
		}
	}
}

// Create compares plaintexts if the object exists, because each call draws another salt.
func (s encryptedStore) Create(ctx context.Context, name string, data []byte) error {
	return acceptRepeatedCreate(ctx, s, name, data, s.Store.Create(ctx, name, s.encrypt(name, data)))
}

func (s encryptedStore) Stage(ctx context.Context, name string, data []byte) func() error {
	create := s.Store.Stage(ctx, name, s.encrypt(name, data))
	return func() error { return acceptRepeatedCreate(ctx, s, name, data, create()) }
}

// openCipher takes the first bytes of an object.
func (s encryptedStore) openCipher(name string, start []byte) (cipher.AEAD, error) {
	switch {
	case slices.ContainsFunc(plaintextPrefixes, func(prefix string) bool { return bytes.HasPrefix(start, []byte(prefix)) }):
		return nil, fmt.Errorf("%w: %s is not encrypted; omit --encryption-key-file, or use a new location", ErrWrongKey, s.Join(name))
	case !isValidHeader(start):
		return nil, fmt.Errorf("%s is %w: it has no valid encryption header", s.Join(name), ErrDamaged)
	case start[len(encryptionMagic)] != encryptionVersion:
		return nil, fmt.Errorf("%s has encryption format %d, but this binary reads only format %d", s.Join(name), start[len(encryptionMagic)], encryptionVersion)
	}
	id := keyID(start[keyIDOffset:])
	key, isKnown := s.keyring.byID[id]
	if !isKnown {
		return nil, fmt.Errorf("%w: %s needs the key with ID %x, which the key file lacks; its first key has ID %x", ErrWrongKey, s.Join(name), id, s.keyring.currentID)
	}
	return newCipher(key, start[:headerBytes], name), nil
}

// readChunks returns the cipher of an object, and its chunks from firstIndex to lastIndex as far as it has them.
func (s encryptedStore) readChunks(ctx context.Context, name string, firstIndex, lastIndex int64) (_ cipher.AEAD, chunks []byte, _ error) {
	length, startLength := (lastIndex-firstIndex+1)*sealedChunkBytes, int64(headerBytes)
	if firstIndex == 0 {
		startLength += length
	}
	start, err := s.Store.Read(ctx, name, 0, startLength)
	if err != nil {
		return nil, nil, err
	}
	opener, err := s.openCipher(name, start)
	if err != nil || firstIndex == 0 {
		return opener, start[min(headerBytes, len(start)):], err
	}
	chunks, err = s.Store.Read(ctx, name, int64(headerBytes)+firstIndex*sealedChunkBytes, length)
	return opener, chunks, err
}

// Read fails if the object ends before its last chunk. So it also fails for an offset in no chunk, which the end of the plaintext never is.
func (s encryptedStore) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	firstIndex, lastIndex := offset/chunkBytes, (offset+max(length, 1)-1)/chunkBytes
	opener, chunks, err := s.readChunks(ctx, name, firstIndex, lastIndex)
	if err != nil {
		return nil, err
	}
	data := make([]byte, 0, len(chunks))
	for index, isLast := firstIndex, false; index <= lastIndex && !isLast; index++ {
		chunk := chunks[:min(len(chunks), sealedChunkBytes)]
		chunks, isLast = chunks[len(chunk):], len(chunk) < sealedChunkBytes
		if data, err = opener.Open(data, newNonce(index, isLast), chunk, nil); err != nil {
			return nil, fmt.Errorf("%s is %w: its chunk %d is missing or fails authentication", s.Join(name), ErrDamaged, index)
		}
	}
	data = data[min(offset%chunkBytes, int64(len(data))):]
	return data[:min(length, int64(len(data)))], nil
}

// List returns the sizes of the plaintexts.
func (s encryptedStore) List(ctx context.Context, after string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for entry, err := range s.Store.List(ctx, after) {
			sealedBytes := entry.Size - int64(headerBytes)
			if entry.Size = max(sealedBytes-(sealedBytes/sealedChunkBytes+1)*tagBytes, 0); !yield(entry, err) {
				return
			}
		}
	}
}
