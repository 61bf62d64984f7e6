package grpccodec

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// A commit's further mutations are allocated.
const reusedMutationCount = 16

// RequestDecoder decodes requests into memory that it reuses: the Request, its GetRequest or CommitRequest, their
// ReadPoint with its binding, the list GetRequest.Keys, and the Mutations. All else that they point to stays valid.
type RequestDecoder struct {
	request          pb.Request
	get              pb.GetRequest
	keys             [1][]byte
	commit           pb.CommitRequest
	point            readPointMemory
	mutations        [reusedMutationCount]pb.Mutation
	mutationPointers [reusedMutationCount]*pb.Mutation
	// usedMutationCount is the length of the prefix of mutations that may not be zero.
	usedMutationCount int
}

type readPointMemory struct {
	point   pb.ReadPoint
	binding pb.LeaderBinding
}

// Decode returns a request that aliases encoded, and is valid until the next call of a method.
func (d *RequestDecoder) Decode(encoded []byte) (request *pb.Request, err error) {
	d.request, request = pb.Request{}, &d.request
	for offset := 0; offset < len(encoded) && err == nil; {
		tag, value, end := scanField(encoded, offset)
		// The two operations share d.point.
		switch isFirstOperation := request.Get == nil && request.Commit == nil; {
		case tag == 1<<3|varintType:
			request.Id = value
		case tag == 3<<3|bytesType && isFirstOperation:
			err = d.decodeGet(provideMessage(&request.Get, &d.get), getPayload(encoded, value, end))
		case tag == 5<<3|bytesType && isFirstOperation:
			err = d.decodeCommit(provideMessage(&request.Commit, &d.commit), getPayload(encoded, value, end))
		default:
			err = request.UnmarshalVTUnsafe(encoded[offset:end])
		}
		offset = end
	}
	return request, err
}

// Reset drops the references to all earlier requests.
func (d *RequestDecoder) Reset() {
	clear(d.mutations[:d.usedMutationCount])
	d.request, d.get, d.keys, d.commit, d.point, d.usedMutationCount = pb.Request{}, pb.GetRequest{}, [1][]byte{}, pb.CommitRequest{}, readPointMemory{}, 0
}

func (d *RequestDecoder) decodeGet(get *pb.GetRequest, encoded []byte) (err error) {
	get.Keys = d.keys[:0]
	for offset := 0; offset < len(encoded) && err == nil; {
		tag, value, end := scanField(encoded, offset)
		switch tag {
		case 1<<3 | bytesType:
			get.Keys = append(get.Keys, getPayload(encoded, value, end))
		case 2<<3 | bytesType:
			err = d.point.decode(&get.ReadPoint, getPayload(encoded, value, end))
		case 7<<3 | varintType:
			get.BindToLeader = value != 0
		case 8<<3 | varintType:
			get.ReadPendingWrites = value != 0
		case 10<<3 | varintType:
			get.Direct = value != 0
		case 15<<3 | varintType:
			get.DefersStandbyWait = value != 0
		default:
			err = get.UnmarshalVTUnsafe(encoded[offset:end])
		}
		offset = end
	}
	return err
}

func (d *RequestDecoder) decodeCommit(commit *pb.CommitRequest, encoded []byte) (err error) {
	commit.Mutations = d.mutationPointers[:0]
	for offset := 0; offset < len(encoded) && err == nil; {
		tag, value, end := scanField(encoded, offset)
		switch count := len(commit.Mutations); {
		case tag == 6<<3|bytesType && count < reusedMutationCount:
			d.mutations[count], d.usedMutationCount = pb.Mutation{}, max(d.usedMutationCount, count+1)
			commit.Mutations = append(commit.Mutations, &d.mutations[count])
			err = decodeMutation(&d.mutations[count], getPayload(encoded, value, end))
		case tag == 1<<3|bytesType:
			commit.TransactionId = getPayload(encoded, value, end)
		case tag == 2<<3|bytesType:
			err = d.point.decode(&commit.ReadPoint, getPayload(encoded, value, end))
		case tag == 3<<3|bytesType && commit.ReadKeys == nil:
			commit.ReadKeys = [][]byte{getPayload(encoded, value, end)}
		case tag == 5<<3|bytesType && commit.Conditions == nil:
			first := new(firstCondition)
			first.list[0], commit.Conditions = &first.condition, first.list[:]
			err = first.condition.UnmarshalVTUnsafe(getPayload(encoded, value, end))
		case tag == 7<<3|varintType:
			commit.Priority = value
		default:
			err = commit.UnmarshalVTUnsafe(encoded[offset:end])
		}
		offset = end
	}
	return err
}

// firstCondition is a list of one condition in one allocation.
type firstCondition struct {
	list      [1]*pb.Condition
	condition pb.Condition
}

func decodeMutation(mutation *pb.Mutation, encoded []byte) (err error) {
	for offset := 0; offset < len(encoded) && err == nil; {
		tag, value, end := scanField(encoded, offset)
		switch tag {
		case 1<<3 | varintType:
			mutation.Kind = pb.Mutation_Kind(value)
		case 2<<3 | bytesType:
			mutation.Key = getPayload(encoded, value, end)
		case 3<<3 | bytesType:
			mutation.Value = getPayload(encoded, value, end)
		case 4<<3 | varintType:
			mutation.Amount = protowire.DecodeZigZag(value)
		default:
			err = mutation.UnmarshalVTUnsafe(encoded[offset:end])
		}
		offset = end
	}
	return err
}

// decode merges encoded into *field, which it points to m if it is nil.
func (m *readPointMemory) decode(field **pb.ReadPoint, encoded []byte) (err error) {
	point := provideMessage(field, &m.point)
	for offset := 0; offset < len(encoded) && err == nil; {
		tag, value, end := scanField(encoded, offset)
		switch tag {
		case 1<<3 | varintType:
			point.Timestamp = value
		case 2<<3 | fixed64Type:
			point.Timeline = value
		case 8<<3 | bytesType:
			err = provideMessage(&point.Binding, &m.binding).UnmarshalVTUnsafe(getPayload(encoded, value, end))
		default:
			err = point.UnmarshalVTUnsafe(encoded[offset:end])
		}
		offset = end
	}
	return err
}
