package adminclient

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

// ListAuditRecords returns the newest limit records per role of all endpoints that answer, the oldest first, and the errors of the others.
func ListAuditRecords(ctx context.Context, config client.Config, limit uint32) (records []*plimsollv1.AuditRecord, failures []error) {
	responses := make([]*plimsollv1.ListAuditRecordsResponse, len(config.Endpoints))
	failures = callAllEndpoints(ctx, config, func(ctx context.Context, index int, connection *Connection) (err error) {
		responses[index], err = connection.ListAuditRecords(ctx, &plimsollv1.ListAuditRecordsRequest{Limit: limit})
		return err
	})
	for _, response := range responses {
		records = append(records, response.GetRecords()...)
	}
	return selectNewestAuditRecords(records, int(limit)), failures
}

// selectNewestAuditRecords returns the newest limit records of each role, the oldest first, so that no role hides another. It modifies records.
func selectNewestAuditRecords(records []*plimsollv1.AuditRecord, limit int) []*plimsollv1.AuditRecord {
	slices.SortFunc(records, func(left, right *plimsollv1.AuditRecord) int { return cmp.Compare(right.UnixNs, left.UnixNs) })
	selected, countByRole := records[:0], map[string]int{}
	for _, record := range records {
		if countByRole[record.Role]++; countByRole[record.Role] <= limit {
			selected = append(selected, record)
		}
	}
	slices.Reverse(selected)
	return selected
}

// RecordCommand adds a command that runs in this process to the audit log of one node.
// It does nothing if only nodes of the first release answer, which have none.
func RecordCommand(ctx context.Context, config client.Config, command, arguments string) error {
	replies := FetchAllStatuses(ctx, config)
	if !slices.ContainsFunc(replies, func(reply Reply) bool { return reply.Err == nil }) {
		return replies[0].Err
	}
	var failures []error
	for _, reply := range replies {
		if reply.Status.GetDeploymentVersion() == 0 {
			continue
		}
		config.Endpoints = []string{reply.Endpoint}
		failure := callAllEndpoints(ctx, config, func(ctx context.Context, _ int, connection *Connection) error {
			_, err := connection.RecordCommand(ctx, &plimsollv1.RecordCommandRequest{Command: command, Arguments: arguments})
			return err
		})
		if failures = append(failures, failure...); len(failure) == 0 {
			return nil
		}
	}
	return errors.Join(failures...)
}
