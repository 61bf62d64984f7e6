package grpccodec

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	requestGetField      = 3
	requestCommitField   = 5
	commitMutationsField = 6
	// A commit's further mutations are allocated.
	reusedMutationCount = 16
)

// RequestDecoder decodes requests into memory that it reuses: the Request, its
// GetRequest or CommitRequest, and the Mutations. All else that they point to stays valid.
type RequestDecoder struct {
	request          pb.Request
	get              pb.GetRequest
	commit           pb.CommitRequest
	mutations        [reusedMutationCount]pb.Mutation
	mutationPointers [reusedMutationCount]*pb.Mutation
}

// Decode returns a request that aliases encoded, and is valid until the next call of a method.
func (d *RequestDecoder) Decode(encoded []byte) (*pb.Request, error) {
	d.Reset()
	return &d.request, decodeFields(encoded, &d.request, func(field Field) (bool, error) {
		switch field.Number {
		case requestGetField:
			d.request.Get = &d.get
		case requestCommitField:
			if d.request.Commit == nil {
				d.request.Commit, d.commit.Mutations = &d.commit, d.mutationPointers[:0]
			}
			return true, decodeFields(field.Bytes, &d.commit, d.decodeMutation)
		default:
		}
		return false, nil
	})
}

// Reset drops the references to the last request.
func (d *RequestDecoder) Reset() {
	clear(d.mutations[:min(len(d.commit.Mutations), reusedMutationCount)])
	d.request, d.get, d.commit = pb.Request{}, pb.GetRequest{}, pb.CommitRequest{}
}

func (d *RequestDecoder) decodeMutation(field Field) (bool, error) {
	count := len(d.commit.Mutations)
	if field.Number != commitMutationsField || count >= reusedMutationCount {
		return false, nil
	}
	d.commit.Mutations = append(d.commit.Mutations, &d.mutations[count])
	return true, d.mutations[count].UnmarshalVTUnsafe(field.Bytes)
}

// decodeFields merges encoded into message, except for the length-delimited fields for which intercept returns true.
func decodeFields(encoded []byte, message aliasingUnmarshaler, intercept func(Field) (bool, error)) error {
	for len(encoded) > 0 {
		field, rest, err := CutField(encoded)
		isDecoded := false
		if err == nil && field.Bytes != nil {
			isDecoded, err = intercept(field)
		}
		if err == nil && !isDecoded {
			err = message.UnmarshalVTUnsafe(encoded[:len(encoded)-len(rest)])
		}
		if encoded = rest; err != nil {
			return err
		}
	}
	return nil
}
