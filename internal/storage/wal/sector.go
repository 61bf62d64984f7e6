package wal

import (
	"encoding/binary"
	"hash/crc32"
	"unsafe"
)

const (
	// blockSize is the alignment of frames, as direct I/O requires.
	blockSize = 4096
	// sectorSize is the unit that a device writes atomically.
	sectorSize        = 512
	sectorPayloadSize = 500
	blockPayloadSize  = blockSize / sectorSize * sectorPayloadSize

	// Offsets of the trailer fields in a sector.
	frameBlockOffset = sectorPayloadSize
	sequenceOffset   = frameBlockOffset + 4
	checksumOffset   = sequenceOffset + 4

	// lengthSize is the size of a fixed-width length prefix.
	lengthSize = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type sectorStatus int

const (
	sectorValid sectorStatus = iota
	// sectorUnwritten is blank, or left over from an earlier use of the file.
	sectorUnwritten
	// sectorDamaged was written to this segment and has changed since.
	sectorDamaged
)

// segmentID is what ties a sector to one segment of one log.
type segmentID struct {
	logID    uint32
	sequence uint64
}

func (id segmentID) computeSeed(offset int64) uint32 {
	// An odd multiplier gives each sequence a different seed at the same offset, and
	// different seeds always give different CRCs of the same bytes.
	const multiplier = 0x9e3779b1
	return id.logID + uint32(id.sequence)*multiplier + uint32(offset/sectorSize)
}

func (id segmentID) computeChecksum(sector []byte, offset int64) uint32 {
	return crc32.Update(id.computeSeed(offset), castagnoliTable, sector[:sequenceOffset])
}

// classifySector checks the sector that was read at the file offset.
func (id segmentID) classifySector(sector []byte, offset int64) sectorStatus {
	sequenceMatches := binary.LittleEndian.Uint32(sector[sequenceOffset:]) == uint32(id.sequence)
	checksumMatches := binary.LittleEndian.Uint32(sector[checksumOffset:]) == id.computeChecksum(sector, offset)
	switch {
	case sequenceMatches && checksumMatches:
		return sectorValid
	case (sequenceMatches || checksumMatches) && [sectorSize]byte(sector) != [sectorSize]byte{}:
		// For one seed and one segment number in 2^32, a field of a blank sector matches.
		return sectorDamaged
	}
	return sectorUnwritten
}

// getFrameOffset returns the file offset of the frame that a valid sector belongs to.
func getFrameOffset(sector []byte) int64 {
	return int64(binary.LittleEndian.Uint32(sector[frameBlockOffset:])) * blockSize
}

// computeFrameSize returns the size on disk of a frame with bodySize bytes.
func computeFrameSize(bodySize int) int64 {
	return (int64(bodySize) + lengthSize + blockPayloadSize - 1) / blockPayloadSize * blockSize
}

// computeBodyAddress returns the payload address of the body of the frame at the file offset.
func computeBodyAddress(offset int64) int64 {
	return offset/sectorSize*sectorPayloadSize + lengthSize
}

// computeSectorRange returns the file range that holds the payload range.
func computeSectorRange(payload extent) (offset, size int64) {
	offset = payload.address / sectorPayloadSize * sectorSize
	end := (payload.address + payload.length + sectorPayloadSize - 1) / sectorPayloadSize * sectorSize
	return offset, end - offset
}

// fillFrame encodes body as the frame at the file offset. frame must have
// computeFrameSize(len(body)) bytes.
func (id segmentID) fillFrame(frame, body []byte, offset int64) {
	binary.LittleEndian.PutUint32(frame, uint32(len(body)))
	payloadStart := lengthSize
	for start := 0; start < len(frame); start += sectorSize {
		sector := frame[start : start+sectorSize]
		payload := sector[payloadStart:sectorPayloadSize]
		count := copy(payload, body)
		clear(payload[count:])
		body, payloadStart = body[count:], 0
		binary.LittleEndian.PutUint32(sector[frameBlockOffset:], uint32(offset/blockSize))
		binary.LittleEndian.PutUint32(sector[sequenceOffset:], uint32(id.sequence))
		binary.LittleEndian.PutUint32(sector[checksumOffset:], id.computeChecksum(sector, offset+int64(start)))
	}
}

// allocateAligned returns size bytes that start at a multiple of blockSize in memory.
func allocateAligned(size int64) []byte {
	buffer := make([]byte, size+blockSize)
	padding := int64(-uintptr(unsafe.Pointer(&buffer[0])) % blockSize) //nolint:gosec // Only the address is read.
	return buffer[padding : padding+size]
}
