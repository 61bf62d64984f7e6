package grpccodec

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	// maxBlockLength bounds the responses that share an allocation.
	maxBlockLength = 32
	// usualVoterCount is the number of voters that need no allocation.
	usualVoterCount = 3
)

// BatchResponseDecoder is a BatchResponse for RecvMsg that can be received many times. It reuses only
// itself and the list Responses. The responses of a message share allocations, and stay valid.
type BatchResponseDecoder struct {
	pb.BatchResponse
	commits []commitResponseMemory
	gets    []getResponseMemory
}

type commitResponseMemory struct {
	response pb.Response
	commit   pb.CommitResponse
}

// getResponseMemory has all parts of the response to a read of one key.
type getResponseMemory struct {
	response pb.Response
	get      pb.GetResponse
	value    pb.Value
	values   [1]*pb.Value
	point    readPointMemory
	voters   [usualVoterCount]uint64
}

// UnmarshalVTUnsafe replaces the message by one that aliases encoded.
func (d *BatchResponseDecoder) UnmarshalVTUnsafe(encoded []byte) (err error) {
	clear(d.Responses)
	d.BatchResponse = pb.BatchResponse{Responses: d.Responses[:0]}
	getCount, commitCount := countResponses(encoded)
	for offset := 0; offset < len(encoded) && err == nil; {
		tag, value, end := scanField(encoded, offset)
		if tag != 1<<3|bytesType {
			err, offset = d.BatchResponse.UnmarshalVTUnsafe(encoded[offset:end]), end
			continue
		}
		var response *pb.Response
		payload := getPayload(encoded, value, end)
		switch id, tag, body := splitResponse(payload); tag {
		case getResponseTag:
			m := takeElement(&d.gets, &getCount)
			response, m.response.Id, m.response.Get, err = &m.response, id, &m.get, m.decode(body)
		case commitResponseTag:
			m := takeElement(&d.commits, &commitCount)
			response, m.response.Id, m.response.Commit, err = &m.response, id, &m.commit, m.commit.UnmarshalVTUnsafe(body)
		default:
			response = new(pb.Response)
			err = response.UnmarshalVTUnsafe(payload)
		}
		d.Responses, offset = append(d.Responses, response), end
	}
	d.gets, d.commits = nil, nil
	return err
}

const (
	getResponseTag    = 3<<3 | bytesType
	commitResponseTag = 5<<3 | bytesType
)

// splitResponse returns the ID of a Response, and the tag and payload of its only other field. The tag is zero for any other encoding.
func splitResponse(encoded []byte) (id, tag uint64, body []byte) {
	if len(encoded) == 0 {
		return 0, 0, nil
	}
	tag, id, offset := scanField(encoded, 0)
	if tag != 1<<3|varintType || offset == len(encoded) {
		return 0, 0, nil
	}
	tag, length, end := scanField(encoded, offset)
	if tag&7 != bytesType || end != len(encoded) {
		return 0, 0, nil
	}
	return id, tag, getPayload(encoded, length, end)
}

// countResponses counts the elements of a BatchResponse for which splitResponse returns getResponseTag and commitResponseTag.
func countResponses(encoded []byte) (getCount, commitCount int) {
	for offset := 0; offset < len(encoded); {
		tag, length, end := scanField(encoded, offset)
		if offset = end; tag != 1<<3|bytesType {
			continue
		}
		switch _, tag, _ = splitResponse(getPayload(encoded, length, end)); tag {
		case getResponseTag:
			getCount++
		case commitResponseTag:
			commitCount++
		}
	}
	return getCount, commitCount
}

// takeElement returns a zero element of block, which it refills for up to remainingCount elements. It decrements that count.
func takeElement[Element any](block *[]Element, remainingCount *int) *Element {
	if len(*block) == 0 {
		*block = make([]Element, min(*remainingCount, maxBlockLength))
	}
	element := &(*block)[0]
	*block, *remainingCount = (*block)[1:], *remainingCount-1
	return element
}

func (m *getResponseMemory) decode(encoded []byte) (err error) {
	get := &m.get
	for offset := 0; offset < len(encoded) && err == nil; {
		tag, value, end := scanField(encoded, offset)
		switch {
		case tag == 1<<3|bytesType && get.Values == nil:
			m.values[0], get.Values = &m.value, m.values[:]
			err = m.value.UnmarshalVTUnsafe(getPayload(encoded, value, end))
		case tag == 2<<3|bytesType:
			err = m.point.decode(&get.ReadPoint, getPayload(encoded, value, end))
		case tag == 4<<3|bytesType && get.Voters == nil:
			get.Voters, err = appendVarints(m.voters[:0], getPayload(encoded, value, end))
		case tag == 5<<3|varintType:
			get.Leader = value
		case tag == 6<<3|varintType:
			get.Term = value
		default:
			err = get.UnmarshalVTUnsafe(encoded[offset:end])
		}
		offset = end
	}
	return err
}

// appendVarints decodes a packed list.
func appendVarints(values []uint64, encoded []byte) ([]uint64, error) {
	for len(encoded) > 0 {
		value, length := protowire.ConsumeVarint(encoded)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		values, encoded = append(values, value), encoded[length:]
	}
	return values, nil
}
