package server

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// THROTTLED and UNAVAILABLE advise a new attempt, which is wrong for a repeatable commit that an earlier call has
// committed. A node that has no resources to decode a commit therefore scans it in constant memory for the field
// that makes it repeatable. The order of fields is arbitrary, so only a complete scan proves that field absent.

const (
	requestCommitField       = 5
	commitTransactionIDField = 1
	commitRepeatableField    = 40

	// maxCommitScanCount bounds the scans of commits that have no call slot.
	maxCommitScanCount = 1024
	// maxJSONIDNameBytes is the length of "transaction_id" with every character escaped.
	maxJSONIDNameBytes = len(`\u0000`) * len("transaction_id")
)

// convertRefusal returns the answer to a repeatable commit that the node has not passed to the gateway.
func convertRefusal(refusal *pb.Error) *pb.Error {
	if refusal.Code != pb.Error_THROTTLED && refusal.Code != pb.Error_UNAVAILABLE {
		return refusal
	}
	return &pb.Error{
		Code: pb.Error_OUTCOME_UNKNOWN, NodeOverloaded: refusal.Code == pb.Error_THROTTLED,
		Message: refusal.Message + "; an earlier call may have committed the request, so send it again",
	}
}

// adaptRefusal converts refusal if request is a repeatable commit.
func adaptRefusal(request *pb.Request, refusal *pb.Error) *pb.Error {
	if request.Commit.GetRepeatable() {
		return convertRefusal(refusal)
	}
	return refusal
}

// convertRefusalStatus is convertRefusal for a gRPC status error.
func convertRefusalStatus(err error) error {
	for _, detail := range status.Convert(err).Details() {
		if refusal, isError := detail.(*pb.Error); isError {
			return convertError(convertRefusal(refusal))
		}
	}
	return err
}

// findField discards a message of byteCount bytes up to the payload of the first field
// with number and a value other than the default. remainingBytes includes that payload.
func findField(reader *bufio.Reader, byteCount int, number protowire.Number) (isFound bool, remainingBytes int, err error) {
	for byteCount > 0 {
		field, err := readFieldHeader(reader, byteCount)
		if err != nil {
			return false, 0, err
		}
		if byteCount -= len(field.encoded); field.number == number && (field.value != 0 || field.payloadBytes > 0) {
			return true, byteCount, nil
		}
		if _, err := reader.Discard(field.payloadBytes); err != nil {
			return false, 0, err
		}
		byteCount -= field.payloadBytes
	}
	return false, 0, nil
}

// refuseUnaryCommit returns refusal, converted unless the CommitRequest of length bytes in source has no transaction_id.
func refuseUnaryCommit(source io.Reader, length int, refusal error) error {
	hasID, _, err := findField(bufio.NewReaderSize(source, min(length, progressChunkBytes)), length, commitTransactionIDField)
	if hasID || err != nil {
		return convertRefusalStatus(refusal)
	}
	return refusal
}

// refuseUnreadCommit is refuseUnaryCommit for the message whose length s has just read.
func (s *limitedStream) refuseUnreadCommit(length int, refusal error) error {
	body := s.openBody(length)
	defer body.close()
	return refuseUnaryCommit(&body, length, refusal)
}

// refuseCommitCall returns the status of a Commit call that has no call slot. writeStatus ends a scan that takes too long.
func (r registrar) refuseCommitCall(stream *limitedStream, holder quotaHolder, writeStatus func(*status.Status) error, refusal error) error {
	converted := convertRefusalStatus(refusal)
	if !r.commitScans.tryAcquire(holder) {
		return converted
	}
	defer r.commitScans.release(holder)
	timer := time.AfterFunc(timing.CommitScanTimeout, func() {
		_ = writeStatus(status.Convert(converted)) // A failure means that the connection has ended.
	})
	defer timer.Stop()
	length, err := stream.readLength()
	if err != nil {
		return converted
	}
	return stream.refuseUnreadCommit(length, refusal)
}

// readJSONCommit is readJSONBody for the method Commit. It converts a refusal unless the body has no transaction ID.
func readJSONCommit(writer http.ResponseWriter, request *http.Request) ([]byte, error) {
	scanner, scannedRequest := &jsonCommitScanner{ReadCloser: request.Body}, *request
	scannedRequest.Body = scanner
	body, err := readJSONBody(writer, &scannedRequest)
	if err != nil && (scanner.hasID || !scanner.isComplete) {
		return nil, convertRefusalStatus(err)
	}
	return body, err
}

// jsonCommitScanner is the body of an HTTP request to Commit. It finds a transaction ID in the bytes that are read.
type jsonCommitScanner struct {
	io.ReadCloser
	// text holds up to maxJSONIDNameBytes of the current string.
	text                  []byte
	isInString, isEscaped bool
	// followsIDName means that the previous string was a name of the field transaction_id.
	followsIDName, hasID, isComplete bool
}

// Read implements io.Reader.
func (s *jsonCommitScanner) Read(buffer []byte) (int, error) {
	count, err := s.ReadCloser.Read(buffer)
	for index := 0; index < count && !s.hasID; index++ {
		switch character := buffer[index]; {
		case character == '"' && !s.isEscaped:
			if s.isInString = !s.isInString; !s.isInString {
				s.hasID, s.followsIDName = s.followsIDName && len(s.text) > 0, isJSONIDName(s.text)
				s.text = s.text[:0]
			}
		case s.isInString:
			if s.isEscaped = character == '\\' && !s.isEscaped; len(s.text) < maxJSONIDNameBytes {
				s.text = append(s.text, character)
			}
		case character == ',':
			s.followsIDName = false
		}
	}
	s.isComplete = s.isComplete || errors.Is(err, io.EOF)
	return count, err
}

// isJSONIDName takes a JSON string without its quotes.
func isJSONIDName(text []byte) bool {
	if bytes.IndexByte(text, '\\') >= 0 {
		var unescaped string
		_ = json.Unmarshal([]byte(`"`+string(text)+`"`), &unescaped) // An invalid or truncated string is no name.
		text = []byte(unescaped)
	}
	return string(text) == "transaction_id" || string(text) == "transactionId"
}
