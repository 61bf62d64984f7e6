package jsonl

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/jinhai-freight/plimsoll/client"
)

var operationNames = map[client.MutationKind]string{client.MutationPut: "put", client.MutationDelete: "delete", client.MutationAdd: "add"}

// transactionEncoder builds the lines of a feed's transactions without reflection, which is slower than
// a deployment commits. The fields have the names that they have in the reconciliation log.
type transactionEncoder struct {
	lines []byte
}

func (e *transactionEncoder) encodeTransactions(batch client.ChangeBatch) {
	e.lines = e.lines[:0]
	timeline, commitTime := formatTimeline(batch.Timeline), ""
	for index, transaction := range batch.Transactions {
		if index == 0 || !transaction.Time.Equal(batch.Transactions[index-1].Time) {
			commitTime = formatTime(transaction.Time)
		}
		e.appendRaw(`{"type":"transaction","transaction_id":"`, transaction.ID.String(), `","timeline":"`, timeline, `","commit_timestamp":"`)
		e.lines = strconv.AppendUint(e.lines, uint64(transaction.Timestamp), 10)
		e.appendRaw(`","commit_time":"`, commitTime, `","mutations":[`)
		for mutationIndex := range transaction.Mutations {
			if mutationIndex > 0 {
				e.appendRaw(",")
			}
			e.appendMutation(&transaction.Mutations[mutationIndex])
		}
		e.appendRaw(`],"token":"`, batch.TokenAfter(index).String(), "\"}\n")
	}
}

func (e *transactionEncoder) appendRaw(texts ...string) {
	for _, text := range texts {
		e.lines = append(e.lines, text...)
	}
}

func (e *transactionEncoder) appendMutation(mutation *client.Mutation) {
	e.appendRaw(`{"operation":"`, operationNames[mutation.Kind], `"`)
	e.appendField("key", mutation.Key)
	switch mutation.Kind {
	case client.MutationPut:
		e.appendField("value", mutation.Value)
	case client.MutationAdd:
		e.appendRaw(`,"amount":"`)
		e.lines = append(strconv.AppendInt(e.lines, mutation.Amount, 10), '"')
	case client.MutationDelete:
	}
	e.appendRaw("}")
}

// appendField appends a comma, and data as a Record has it.
func (e *transactionEncoder) appendField(name string, data []byte) {
	switch e.appendRaw(`,"`, name); {
	case !slices.ContainsFunc(data, mayNeedEscape):
		e.appendRaw(`":"`)
		e.lines = append(append(e.lines, data...), '"')
	case utf8.Valid(data):
		e.appendRaw(`":`)
		buffer := bytes.NewBuffer(e.lines)
		_ = newEncoder(buffer).Encode(string(data)) // Neither a string nor a bytes.Buffer can fail.
		e.lines = bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
	default:
		e.appendRaw(`_base64":"`)
		e.lines = append(base64.StdEncoding.AppendEncode(e.lines, data), '"')
	}
}

func mayNeedEscape(character byte) bool {
	return character < ' ' || character >= utf8.RuneSelf || character == '"' || character == '\\'
}
