package tiers

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// The budget of the upper runs frees deleted rows only as further batches arrive, and takes them for average rows.
// A survey samples how many bytes the deletions hide, and merges where that is worthwhile. See journal/deleted-rows.md.

// SurveyPolicy says which merges a survey starts.
type SurveyPolicy struct {
	// A partition is merged if deleted rows are minPartitionShare of it, and a table
	// is rewritten if it has lost minTableShare to deletions. Either must free minFreedBytes.
	minPartitionShare, minTableShare float64
	minFreedBytes                    int64
	sampleCount                      int
}

var (
	// OngoingDeletion suits a Tree that is about to get further deletions. Its merges write at most twice what they free.
	OngoingDeletion = &SurveyPolicy{minPartitionShare: 1. / 3, minTableShare: 0.75, minFreedBytes: 1 << 20, sampleCount: minSampleCount}
	// FinishedDeletion frees a tenth of a partition, with a margin for the error of the sample.
	FinishedDeletion = &SurveyPolicy{minPartitionShare: 0.07, minTableShare: 0.07, minFreedBytes: 64 << 10, sampleCount: 512}
	lowSpacePolicy   = &SurveyPolicy{minPartitionShare: 0.03, minTableShare: 0.03, minFreedBytes: 1, sampleCount: 128}
)

// minSampleCount suffices for a partition in which it finds no deleted row.
const minSampleCount = 64

// survey is a pass over the partitions. The zero value has ended.
type survey struct {
	policy *SurveyPolicy
	// next is a key of the next partition, unless hasVisitedAll is set.
	next          []byte
	hasVisitedAll bool
}

// StartSurvey makes the following calls of Compact free the space of deleted rows. It must not run beside Compact.
func (tree *Tree) StartSurvey(policy *SurveyPolicy) { tree.survey = survey{policy: policy} }

// IsSurveying reports whether the last survey has yet to end. It must not run beside Compact.
func (tree *Tree) IsSurveying() bool { return tree.survey.policy != nil }

// GetBatchDeletionCount returns the number of deletions in all batches since Open.
func (tree *Tree) GetBatchDeletionCount() int64 { return tree.batchDeletionCount.Load() }

// planMerge continues s up to the next merge that options has space for. The plan has no inputs once s has ended.
func (s *survey) planMerge(version *Version, options *CompactionOptions) (mergePlan, error) {
	if s.policy == nil {
		return mergePlan{}, nil
	}
	minFreedBytes := max(version.tree.environment.ScaleSize(s.policy.minFreedBytes), 1)
	for !s.hasVisitedAll {
		p := &version.partitions[version.findPartition(s.next)]
		s.next, s.hasVisitedAll = p.End, len(p.End) == 0
		if sumBytes(p.runs) < minFreedBytes {
			continue
		}
		sample, err := version.sampleDeletedRows(p, s.policy.sampleCount, options.Poll)
		if err != nil {
			return mergePlan{}, err
		}
		plan := version.planPartitionMerge(p)
		if share := sample.getShare(); share >= s.policy.minPartitionShare && int64(share*float64(plan.inputBytes)) >= minFreedBytes &&
			options.ReserveSpace(sample.estimateLiveBytes(plan.inputBytes)) {
			return plan, nil
		}
	}
	// A table spans several partitions, and stays on disk until all have dropped it.
	for _, f := range version.files {
		freedBytes := min(f.deletedBytes.Load(), f.BlockBytes-version.liveBytes[f])
		if freedBytes >= max(int64(s.policy.minTableShare*float64(f.BlockBytes)), minFreedBytes) && options.ReserveSpace(version.liveBytes[f]) {
			return version.planRewrite(f), nil
		}
	}
	*s = survey{}
	return mergePlan{}, nil
}

// planPartitionMerge returns the full merge of only p, for the sake of its deletions.
func (version *Version) planPartitionMerge(p *partition) mergePlan {
	plan := mergePlan{isFull: true, freesDeletedRows: true, sequence: version.sequence}
	plan.addInput(p, 0, len(p.runs))
	return plan
}

// planRewrite returns the merge that replaces f with a copy of its runs.
func (version *Version) planRewrite(f *file) mergePlan {
	plan := mergePlan{sequence: f.Sequence}
	for _, p := range version.partitions {
		if index := p.findRun(f); index >= 0 {
			plan.addInput(&p, index, index+1)
		}
	}
	return plan
}

// deletionSample counts sampled bytes of a partition, and those of them that belong to a deleted key.
type deletionSample struct {
	totalCount, deletedCount int
	// requestedCount is the sampleCount that it was taken for.
	requestedCount int
}

func (sample deletionSample) getShare() float64 {
	return float64(sample.deletedCount) / float64(max(sample.totalCount, 1))
}

// estimateLiveBytes counts one more live sample, because rows that the sample has missed need space too.
func (sample deletionSample) estimateLiveBytes(partitionBytes int64) int64 {
	return partitionBytes * int64(sample.totalCount-sample.deletedCount+1) / int64(sample.totalCount+1)
}

// sampleDeletedRows samples p by bytes, not by rows, so the result holds for any mix of row sizes. It reads p once per newest run.
func (version *Version) sampleDeletedRows(p *partition, sampleCount int, poll func() error) (deletionSample, error) {
	if !slices.ContainsFunc(p.runs, run.mayHaveDeletions) {
		return deletionSample{}, nil
	}
	cache := p.runs[0].deletionSample
	if cached := cache.Load(); cached != nil && cached.requestedCount >= sampleCount {
		return *cached, nil
	}
	sample, err := version.takeSample(p, minSampleCount, poll)
	if err == nil && sample.deletedCount > 0 && sampleCount > minSampleCount {
		sample, err = version.takeSample(p, sampleCount, poll)
	}
	if sample.requestedCount = sampleCount; err == nil {
		cache.Store(&sample)
	}
	return sample, err
}

func (version *Version) takeSample(p *partition, sampleCount int, poll func() error) (sample deletionSample, _ error) {
	if err := p.load(); err != nil {
		return sample, err
	}
	var candidates [][]byte
	stepBytes := float64(sumBytes(p.runs)) / float64(sampleCount)
	offset := stepBytes / 2
	for _, r := range p.runs {
		for ; offset < float64(r.byteCount); offset += stepBytes {
			key, err := r.SampleKey(p.Range, offset/float64(r.byteCount))
			if err := cmp.Or(err, poll()); err != nil {
				return sample, err
			}
			if !p.Contains(key) {
				continue
			}
			hash := table.HashKey(key)
			if sample.totalCount++; slices.ContainsFunc(p.runs, func(r run) bool { return r.mayHaveDeletions() && r.PassesFilter(hash) }) {
				candidates = append(candidates, key)
			}
		}
		offset -= float64(r.byteCount)
	}
	err := version.Get(candidates, table.RandomAccess, func(_ int, change storage.Change) error {
		if change.Kind == kv.Delete {
			sample.deletedCount++
		}
		return poll()
	})
	return sample, err
}
