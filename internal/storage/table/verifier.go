package table

import "fmt"

// Verifier checks every frame of a table that is being copied. The zero value is at the start of a table.
type Verifier struct {
	// partial is the start of the frame at offset.
	offset           int64
	partial, decoded []byte
}

// Append checks the frames that data completes.
func (v *Verifier) Append(data []byte) error {
	v.partial = append(v.partial, data...)
	unread := v.partial
	for len(unread) >= frameHeaderBytes && len(unread) >= getFrameBytes(unread) {
		frame := unread[:getFrameBytes(unread)]
		if _, err := decodeFrame(frame, v.offset, &v.decoded); err != nil {
			return err
		}
		v.offset, unread = v.offset+int64(len(frame)), unread[len(frame):]
	}
	v.partial = append(v.partial[:0], unread...)
	return nil
}

// Finish checks that the table has ended with a frame, and prepares for the next table.
func (v *Verifier) Finish() error {
	if len(v.partial) > 0 {
		return fmt.Errorf("%w: the frame at offset %d ends after the table", ErrCorrupt, v.offset)
	}
	v.offset = 0
	return nil
}
