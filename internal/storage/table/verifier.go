package table

import "fmt"

// Verifier checks every frame of a table that is being copied. The zero value is at the start of a table.
type Verifier struct {
	// partial is the start of the frame at offset.
	offset           int64
	partial, decoded []byte
}

// Append checks the frames that data completes. It copies only those that span several calls.
func (v *Verifier) Append(data []byte) error {
	for len(data) > 0 {
		frame := data[:min(len(data), v.countMissingBytes(data))]
		data = data[len(frame):]
		if len(v.partial) > 0 || !isCompleteFrame(frame) {
			if v.partial = append(v.partial, frame...); !isCompleteFrame(v.partial) {
				continue
			}
			frame, v.partial = v.partial, v.partial[:0]
		}
		if _, err := decodeFrame(frame, v.offset, &v.decoded); err != nil {
			return err
		}
		v.offset += int64(len(frame))
	}
	return nil
}

// countMissingBytes returns what the frame at offset lacks, or what its header lacks. data follows partial.
func (v *Verifier) countMissingBytes(data []byte) int {
	switch {
	case len(v.partial) >= frameHeaderBytes:
		return getFrameBytes(v.partial) - len(v.partial)
	case len(v.partial) == 0 && len(data) >= frameHeaderBytes:
		return getFrameBytes(data)
	}
	return frameHeaderBytes - len(v.partial)
}

func isCompleteFrame(data []byte) bool {
	return len(data) >= frameHeaderBytes && len(data) == getFrameBytes(data)
}

// Finish checks that the table has ended with a frame, and prepares for the next table.
func (v *Verifier) Finish() error {
	if len(v.partial) > 0 {
		return fmt.Errorf("%w: the frame at offset %d ends after the table", ErrCorrupt, v.offset)
	}
	v.offset = 0
	return nil
}
