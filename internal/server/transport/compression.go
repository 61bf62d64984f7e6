package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
)

// Under a light load, most bytes between the sites are cross-site heartbeats, acknowledgments and batch
// headers that repeat their predecessors, and there is CPU time to spare. Frames are then
// compressed with DEFLATE, with the socket's previous ones as the dictionary. Stateless calls
// keep the memory of a socket at dictionaryBytes. See journal/rejoin-bytes.md.
const (
	dictionaryBytes = 2 << 10
	// maxCompressibleBytes bounds the delay that compression adds to a write.
	maxCompressibleBytes = 512 << 10
)

var decompressorPool = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// dictionary is the end of the payloads that have been compressed in one direction of a socket.
type dictionary struct{ content []byte }

func (d *dictionary) addPayload(payload []byte) {
	payload = payload[max(0, len(payload)-dictionaryBytes):]
	retained := d.content[max(0, len(d.content)+len(payload)-dictionaryBytes):]
	d.content = append(append(d.content[:0], retained...), payload...)
}

// compressFrames returns one compressed frame with the messages of all frames in chunk.
func (d *dictionary) compressFrames(chunk []byte) []byte {
	payload := make([]byte, 0, len(chunk))
	for len(chunk) > 0 {
		end := frameHeaderBytes + binary.LittleEndian.Uint32(chunk)
		payload, chunk = append(payload, chunk[frameHeaderBytes:end]...), chunk[end:]
	}
	buffer := bytes.NewBuffer(startFrame(nil))
	_ = flate.StatelessDeflate(buffer, payload, true, d.content) // A bytes.Buffer returns no error.
	d.addPayload(payload)
	frame := buffer.Bytes()
	putFrameHeader(frame, uint32(len(frame)-frameHeaderBytes)|compressedFlag, payload)
	return frame
}

// decompressPayload returns the payload of a compressed frame in a new buffer.
func (d *dictionary) decompressPayload(compressed []byte) ([]byte, error) {
	decompressor := decompressorPool.Get().(io.Reader)
	defer decompressorPool.Put(decompressor)
	if err := decompressor.(flate.Resetter).Reset(bytes.NewReader(compressed), d.content); err != nil {
		return nil, err
	}
	payload, err := io.ReadAll(io.LimitReader(decompressor, maxCompressibleBytes+1))
	if err != nil {
		return nil, err
	}
	if len(payload) > maxCompressibleBytes {
		return nil, fmt.Errorf("the payload exceeds the limit of %d bytes", maxCompressibleBytes)
	}
	d.addPayload(payload)
	return payload, nil
}
