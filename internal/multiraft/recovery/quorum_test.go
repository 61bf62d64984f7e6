package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The control group records only a formation above the recorded one.
func TestFounderReusesFormationTermOnlyOnce(t *testing.T) {
	const formationTerm = 100
	id := kv.NewReplicaID(1, 1)
	planTerm := func(appliedTerm uint64) uint64 {
		term, _ := new(Machine).PlanQuorumRecovery(&View{
			Site: &Site{}, ID: id, Term: appliedTerm, Applied: &wire.LogPosition{Term: appliedTerm}, Formation: &wire.Formation{Term: formationTerm, Founder: id},
		})
		return term
	}
	require.EqualValues(t, formationTerm, planTerm(2))
	require.Greater(t, planTerm(formationTerm), uint64(formationTerm))
}
