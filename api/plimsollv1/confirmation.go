package plimsollv1

import "slices"

// IsConfirmedBy reports whether response, which answers a direct read of shard, is valid.
// Each of reports must have been current at some time after the read began.
func (response *GetResponse) IsConfirmedBy(shard int, reports []*ReplicaTerms) bool {
	count := 0
	for _, voter := range response.Voters {
		if voter == response.Leader || slices.ContainsFunc(reports, func(report *ReplicaTerms) bool {
			return shard < min(len(report.GetReplicaIds()), len(report.GetTerms())) && report.ReplicaIds[shard] == voter && report.Terms[shard] <= response.Term
		}) {
			count++
		}
	}
	return count > len(response.Voters)/2
}

// IsProvenBy reports whether response, a relayed copy, has committed values. copies are those with its ID, including itself.
func (response *GetResponse) IsProvenBy(copies []*GetResponse) bool {
	copyCount := 0
	for _, voter := range response.Voters {
		if slices.ContainsFunc(copies, func(other *GetResponse) bool {
			return other.Relay.Voter == voter && other.Term == response.Term && other.Relay.Index == response.Relay.Index
		}) {
			copyCount++
		}
	}
	return 2*copyCount > len(response.Voters)
}
