package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestSilenceCoversOnlyTheRecordedOtherSite(t *testing.T) {
	record := &wire.ArbiterRecord{PrimaryInstanceId: 1, StandbyInstanceId: 2}
	for name, c := range map[string]struct {
		heardSite       string
		heardInstanceID uint64
		otherSite       string
		expected        time.Duration
	}{
		"the primary":                         {"east", 1, "east", 0},
		"a node of it without an instance":    {"east", 0, "east", 0},
		"a replaced site":                     {"west", 0, "east", 5 * time.Second},
		"a replaced site with its name":       {"east", 3, "east", 5 * time.Second},
		"any site, for a request of 4ec7aff2": {"west", 0, "", 0},
	} {
		var table contactTable
		var silence time.Duration
		for now := time.Second; now <= 6*time.Second; now += time.Second {
			table.recordContact(c.heardSite, c.heardInstanceID, now)
			silence = table.recordRequest(&wire.ArbiterRequest{Site: "north", InstanceId: 2, OtherSite: c.otherSite}, record, now)
		}
		require.Equal(t, c.expected, silence, name)
	}
}

func TestEvictedContactEndsSilence(t *testing.T) {
	var table contactTable
	request := &wire.ArbiterRequest{Site: "west", OtherSite: "east"}
	table.recordRequest(request, nil, time.Second)
	table.recordContact("east", 1, 2*time.Second)
	table.recordRequest(request, nil, 2*time.Second)
	for index := range maxContactCount - 1 {
		table.recordContact(fmt.Sprint(index), 0, 2*time.Second)
	}
	require.Len(t, table.contacts, maxContactCount)
	require.Equal(t, time.Second, table.recordRequest(request, nil, 3*time.Second))
}
