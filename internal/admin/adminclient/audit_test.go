package adminclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestRecordsOfOneRoleDoNotHideAnothers(t *testing.T) {
	records := []*plimsollv1.AuditRecord{{UnixNs: 4, Role: "read"}, {UnixNs: 1, Role: "admin"}, {UnixNs: 2, Role: "read"}, {UnixNs: 3, Role: "read"}}
	var times []int64
	for _, record := range selectNewestAuditRecords(records, 2) {
		times = append(times, record.UnixNs)
	}
	require.Equal(t, []int64{1, 3, 4}, times)
}
