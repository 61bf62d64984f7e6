// Package arbiter has the rules by which the two sites and the witness agree on one wire.ArbiterRecord.
// It has no state of its own. arbiter.pml is its model, and package failover decides what to propose.
//
// A site replicates one proposal for the successor of its record, which is its vote. Whichever other arbiter
// accepts it has cast the second vote of three, so every record outside a proposal is decided.
//
// Invariants:
//   - An arbiter's record only rises in the order of Compare.
//   - No site acts on a proposal before it has it as its record.
//   - The witness votes and grants leases only while the record names its process, so no disk of it needs to be trusted.
//   - The witness lets only an instance that its record names replace the primary.
//   - A site's vote or lease counts only while the record names the instances of both sites.
//   - Nobody grants a lease for a record that it knows to be outdated.
package arbiter

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Compare orders two records. nil is the lowest. Only sites that have both decided alone can differ in nothing but their claims.
func Compare(left, right *wire.ArbiterRecord) int {
	return cmp.Or(
		cmp.Compare(left.GetTerm(), right.GetTerm()),
		cmp.Compare(left.GetGeneration(), right.GetGeneration()),
		cmp.Compare(left.GetClaimId(), right.GetClaimId()),
	)
}

// Change edits a copy of a record.
type Change func(*wire.ArbiterRecord)

// IsApplied reports whether change would leave record, which must not be nil, as it is.
func (change Change) IsApplied(record *wire.ArbiterRecord) bool {
	changed := record.CloneVT()
	change(changed)
	return proto.Equal(changed, record)
}

// NamesInstance reports whether instanceID is that of the primary or the standby in record.
func NamesInstance(record *wire.ArbiterRecord, instanceID uint64) bool {
	return record.PrimaryInstanceId == instanceID || record.StandbyInstanceId == instanceID
}

// GetLastVote returns the latest record for which the sender of vote has voted. vote may be nil.
func GetLastVote(vote *wire.ArbiterVote) *wire.ArbiterRecord {
	return cmp.Or(vote.GetProposal(), vote.GetRecord())
}

// isVoteCurrent reports whether the sender of vote holds record or a later one. Its proposal counts,
// because the receiver may have accepted that without the sender's knowledge.
func isVoteCurrent(vote *wire.ArbiterVote, record *wire.ArbiterRecord) bool {
	return vote.GetRecord() != nil && vote.ClaimId == vote.Record.ClaimId && Compare(GetLastVote(vote), record) >= 0
}
