package wire

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// MarkReadsUncheckable changes kv.ConditionalOnWrittenKeys to kv.Conditional in batch, which follows a gap in an export.
// Its commits may have read a write from the gap and replaced it, which leaves no entry that `reconcile apply` could check.
func (batch *ChangeBatch) MarkReadsUncheckable(scratch *Scratch) error {
	commits, err := batch.DecodeCommits()
	if err != nil || len(commits) == 0 {
		return err
	}
	var encoded []byte
	for _, commit := range commits {
		if list := commit.Participants; list.Dependency() == kv.ConditionalOnWrittenKeys {
			commit.Participants = list[:len(list)-1].WithDependency(nil, kv.Conditional)
		}
		encoded = kv.AppendCommit(encoded, commit)
	}
	batch.Commits = scratch.Compress(nil, encoded)
	return nil
}
