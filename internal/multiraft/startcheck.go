package multiraft

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wal"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	logQueryInterval = 50 * time.Millisecond
	// logReportTimeout is how long a replica that has a majority of reports waits for the rest.
	logReportTimeout = 300 * time.Millisecond
	// checkRestartTimeout is when an unfinished check discards its reports. Their disks may have been replaced since.
	checkRestartTimeout = 2 * time.Second
	// maxSkippedTermCount is far below orderedTermGap, and the distance between two granted terms.
	maxSkippedTermCount = 1 << 14
)

// startupCheck keeps a replica whose disk was rolled back from breaking the
// promises that it has forgotten.
//
// A forgotten vote went to a voter that still has that term, and a forgotten
// entry, if committed, is in the log of another voter. So the replica collects
// the others' terms and log ends, moves to the highest term, and from then on
// votes only in higher terms and for candidates at least as current as every
// report, until its own log is that current too.
//
// A disk that is known to be suspect needs reports from all voters. Otherwise a
// majority suffices, since one dead node must not block a restart. A rollback
// that only unreachable nodes could notice therefore goes unnoticed.
//
// A sole voter is a majority by itself, so no voter that it knows remembers
// whether the group has grown since. It asks every node of the site instead.
type startupCheck struct {
	nonce     uint64
	isSuspect bool
	startedAt time.Duration
	nextQuery time.Duration
	// membership is the newest that the replica or a report has applied.
	membership *wire.LogPosition
	reports    []logReport
	// answeredNodes have answered, possibly that they have no replica.
	answeredNodes []kv.NodeID
	// term is the highest reported. The replica may have voted in it.
	term uint64
	// mustEndTerm is the term of a leader that remembers forgotten entries, or zero.
	mustEndTerm uint64
	// hasReports is set once enough reports have arrived to act as a follower.
	hasReports bool
	// hasSeenLeader means that one of those reports came from a leader.
	hasSeenLeader bool
}

type logReport struct {
	from uint64
	end  logEnd
}

// logEnd identifies a log's last entry.
type logEnd struct{ term, index uint64 }

func getLogEnd(position *wire.LogPosition) logEnd {
	return logEnd{position.GetTerm(), position.GetIndex()}
}

func (e logEnd) isBefore(other logEnd) bool {
	return e.term < other.term || e.term == other.term && e.index < other.index
}

func formatSuspectKey(group kv.ShardID) string { return fmt.Sprintf("raft/suspect/%d", group) }

// MarkSuspect returns the metadata that makes the replica of group distrust its disk until it has caught up.
func MarkSuspect(group kv.ShardID) wal.Metadata {
	return wal.Metadata{Key: formatSuspectKey(group), Value: []byte{1}}
}

// MarkRestored is MarkSuspect for every replica in log. The batch must be durable before the replicas open.
func MarkRestored(log wal.Log) wal.Batch {
	var batch wal.Batch
	for _, group := range log.GetGroups() {
		batch.Metadata = append(batch.Metadata, MarkSuspect(group.Group))
	}
	return batch
}

func (r *Replica) startCheck() {
	env := r.host.env
	r.check = &startupCheck{
		nonce: env.Random(), startedAt: env.Now(), membership: r.AppliedPosition(),
		isSuspect: r.host.log.GetMetadata(formatSuspectKey(r.group)) != nil,
	}
}

// suspectDisk reacts to proof, from the leader of leaderTerm, that this replica has forgotten entries.
func (r *Replica) suspectDisk(leaderTerm, acknowledgedIndex uint64) {
	r.host.env.Logger().Warn("the log is older than what this replica acknowledged; it does not vote until it has caught up",
		"group", r.group, "last_index", r.lastIndex, "acknowledged_index", acknowledgedIndex)
	r.host.log.Append(wal.Batch{Metadata: []wal.Metadata{MarkSuspect(r.group)}}, nil)
	if r.check == nil || r.check.hasReports {
		r.startCheck()
	}
	r.check.isSuspect, r.check.mustEndTerm = true, max(r.check.mustEndTerm, leaderTerm)
}

// MayAnswer reports whether the replica may vouch for its term.
func (r *Replica) MayAnswer() bool { return r.check == nil || r.check.hasReports }

func (r *Replica) isSuspect() bool { return r.check != nil && r.check.isSuspect }

func (r *Replica) mayVoteFor(term uint64, end logEnd) bool {
	return r.check == nil || r.check.hasReports && term > r.check.term && r.isCurrent(end)
}

// isCurrent reports whether a log that ends at end has every committed entry that the reports vouch for.
func (r *Replica) isCurrent(end logEnd) bool {
	return !slices.ContainsFunc(r.check.reports, func(report logReport) bool {
		// A learner can be ahead of every voter, and never campaigns.
		mayCampaign := slices.Contains(r.check.membership.Voters, report.from) && !r.host.IsDead(NodeOfReplica(report.from))
		return end.isBefore(report.end) && (r.check.isSuspect || mayCampaign)
	})
}

// admitMessage reports whether the library may see message.
func (r *Replica) admitMessage(message *wire.Raft) bool {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		// A pre-vote for a term that is not new binds nobody. Either answer
		// brings the candidate to the current term.
		isStalePreVote := raftpb.MessageType(message.Type) == raftpb.MsgPreVote && message.Term <= r.Term()
		return r.mayVoteFor(message.Term, logEnd{message.LogTerm, message.Index}) || r.MayAnswer() && isStalePreVote
	case raftpb.MsgTimeoutNow:
		return r.mayVoteFor(message.Term+1, logEnd{r.lastTerm, r.lastIndex})
	case raftpb.MsgHeartbeat:
		// A heartbeat's commit index is at most what this replica acknowledged.
		if r.MayAnswer() && message.Term >= r.Term() && message.Commit > r.lastIndex {
			r.suspectDisk(message.Term, message.Commit)
		}
		if message.Term >= r.acknowledged.term {
			r.acknowledged = logEnd{message.Term, message.Commit}
		}
		// A rolled-back disk may hold entries that this leader has overwritten. Only
		// an entry of the leader's own term proves that the log is a prefix of its log.
		if r.lastTerm != message.Term {
			message.Commit = 0
		}
	case raftpb.MsgApp:
		if r.MayAnswer() && r.contradictsAcknowledgment(message) {
			r.suspectDisk(message.Term, r.acknowledged.index)
		}
	case raftpb.MsgAppResp:
		return r.MayAnswer() && r.verifyAcknowledgment(message)
	default:
	}
	return r.MayAnswer()
}

// contradictsAcknowledgment reports whether the entry before those of message is
// one that the leader counts as acknowledged, and has another term in this log.
func (r *Replica) contradictsAcknowledgment(message *wire.Raft) bool {
	if message.Term != r.Term() || message.Term != r.acknowledged.term || message.Index > r.acknowledged.index {
		return false
	}
	term, err := r.log.Term(message.Index)
	return err == nil && term != message.LogTerm
}

func (r *Replica) tickCheck() {
	check, now := r.check, r.host.env.Now()
	if check == nil {
		return
	}
	r.maybeAcceptReports()
	if !check.hasReports && now-check.startedAt > checkRestartTimeout {
		r.startCheck()
		r.check.nonce, r.check.isSuspect, r.check.mustEndTerm = check.nonce, check.isSuspect, check.mustEndTerm
		return
	}
	if check.hasReports && len(r.writes) == 0 && r.hasCaughtUp() {
		if check.isSuspect {
			check.isSuspect = false
			r.host.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: formatSuspectKey(r.group)}}}, nil)
		}
		if r.Term() > check.term {
			r.check = nil
		}
		return
	}
	if now < check.nextQuery || check.hasReports && r.hasCaughtUp() {
		return
	}
	// Queries continue until the replica has caught up, because a reported
	// entry that was not durable or not committed may disappear.
	check.nextQuery = now + logQueryInterval
	query := &wire.LogQuery{Shard: uint32(r.group), From: r.id, Nonce: check.nonce}
	isMembershipStale := !check.hasReports && now-check.startedAt > logReportTimeout
	nodes := r.listPeerNodes(check.membership.Voters, isMembershipStale)
	if r.isSoleVoter(check.membership) {
		nodes = r.listUnansweredNodes()
	}
	for _, node := range nodes {
		r.host.env.Send(node, query)
	}
}

func (r *Replica) isSoleVoter(membership *wire.LogPosition) bool {
	return slices.Equal(membership.GetVoters(), []uint64{r.id})
}

func (r *Replica) listUnansweredNodes() []kv.NodeID {
	return slices.DeleteFunc(r.listPeerNodes(nil, true), func(node kv.NodeID) bool { return slices.Contains(r.check.answeredNodes, node) })
}

// hasSiteAnswered reports whether a sole voter may conclude that its group has no other voter.
func (r *Replica) hasSiteAnswered() bool {
	now := r.host.env.Now()
	// The list of nodes is as old as the disk until the nodes that have joined since make contact.
	if now-r.host.startedAt < logReportTimeout {
		return false
	}
	return !slices.ContainsFunc(r.listUnansweredNodes(), func(node kv.NodeID) bool {
		return r.check.isSuspect || !r.host.IsDead(node) && now-r.check.startedAt < 2*logReportTimeout
	})
}

func (r *Replica) hasCaughtUp() bool {
	return !slices.ContainsFunc(r.check.reports, func(report logReport) bool { return logEnd{r.lastTerm, r.lastIndex}.isBefore(report.end) })
}

func (r *Replica) buildLogReport() *wire.LogReport {
	return &wire.LogReport{
		Shard: uint32(r.group), From: r.id, Term: r.Term(), LastTerm: r.lastTerm, LastIndex: r.lastIndex,
		Applied: r.AppliedPosition(), IsLeader: r.isRaftLeader(), IsSuspect: r.isSuspect(),
	}
}

func (r *Replica) answerLogQuery(query *wire.LogQuery) {
	report := r.buildLogReport()
	if report.Nonce = query.Nonce; report.IsLeader {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == query.From {
				report.AcknowledgedIndex = progress.Match
			}
		})
	}
	r.host.env.Send(NodeOfReplica(query.From), report)
}

func (r *Replica) receiveLogReport(from kv.NodeID, report *wire.LogReport) {
	check := r.check
	if check == nil || report.Nonce != check.nonce {
		return
	}
	if !slices.Contains(check.answeredNodes, from) {
		check.answeredNodes = append(check.answeredNodes, from)
	}
	if !check.isSuspect {
		// A replica that its node has lost or replaced can neither lead nor be caught up with.
		check.reports = slices.DeleteFunc(check.reports, func(old logReport) bool { return old.from != report.From && NodeOfReplica(old.from) == from })
	}
	// Terms come first, because a re-formed group may have a shorter log.
	hasNewerMembership := getLogEnd(check.membership).isBefore(getLogEnd(report.Applied))
	showsOtherVoters := hasNewerMembership && !r.isSoleVoter(report.Applied)
	if report.From == 0 || r.isSoleVoter(check.membership) && (check.hasReports || !showsOtherVoters) {
		if !check.hasReports && r.isSoleVoter(report.Applied) {
			// This replica's own learner may have entries of a term that the disk has forgotten.
			check.term = max(check.term, report.Term)
		}
		r.maybeAcceptReports()
		return
	}
	end := logEnd{report.LastTerm, report.LastIndex}
	if i := slices.IndexFunc(check.reports, func(old logReport) bool { return old.from == report.From }); i >= 0 {
		// Every report has all entries that were committed before this start.
		if end.isBefore(check.reports[i].end) {
			check.reports[i].end = end
		}
	} else {
		check.reports = append(check.reports, logReport{report.From, end})
	}
	if check.hasReports {
		return
	}
	check.term, check.hasSeenLeader = max(check.term, report.Term), check.hasSeenLeader || report.IsLeader
	if hasNewerMembership {
		check.membership = report.Applied
	}
	// An old log can be longer than the leader's, which sends no append to a follower that has acknowledged all of it.
	lacksAcknowledgedEnd := report.IsLeader && report.AcknowledgedIndex == report.LastIndex && logEnd{r.lastTerm, r.lastIndex}.isBefore(end)
	if (report.AcknowledgedIndex > r.lastIndex || lacksAcknowledgedEnd) && report.Term >= r.Term() {
		if !check.isSuspect {
			r.suspectDisk(report.Term, report.AcknowledgedIndex)
		}
		// A leader never lowers its record of a follower, so its term has to end.
		check.mustEndTerm = max(check.mustEndTerm, report.Term)
	}
	r.maybeAcceptReports()
}

func (r *Replica) maybeAcceptReports() {
	check := r.check
	if check.hasReports {
		return
	}
	if getLogEnd(check.membership).isBefore(getLogEnd(r.applied)) {
		check.membership = r.AppliedPosition()
	}
	voters := check.membership.Voters
	if len(voters) == 0 {
		// An empty log may be the old disk of a replica that has become a voter since.
		return
	}
	if r.isMember(r.id) && !hasMember(check.membership, r.id) {
		// The group was re-formed without this replica, or has removed it. Its old voters must not elect a rival leader.
		return
	}
	if r.isSoleVoter(check.membership) && !r.hasSiteAnswered() {
		return
	}
	reportedCount, expectsMoreReports := 0, false
	for _, voter := range voters {
		// A voter on this node with another ID was lost with the disk that this one has replaced.
		if NodeOfReplica(voter) == r.host.self || slices.ContainsFunc(check.reports, func(report logReport) bool { return report.from == voter }) {
			reportedCount++
		} else if !r.host.IsDead(NodeOfReplica(voter)) {
			expectsMoreReports = r.host.env.Now()-check.startedAt < logReportTimeout
		}
	}
	if reportedCount < len(voters) && (check.isSuspect || expectsMoreReports || reportedCount <= len(voters)/2) {
		return
	}
	check.hasReports = true
	// If a majority was rolled back, no report has the terms that it went on to. A second leader in one of
	// them would write other entries than the first, and Raft could not tell a disk that has those from its own.
	if !check.hasSeenLeader && slices.Contains(voters, r.id) && r.lastTerm != initialTerm {
		check.term = max(check.term, r.Term()) + r.host.env.Random()%maxSkippedTermCount
	}
	term := check.term
	if check.mustEndTerm != 0 {
		term = max(term, check.mustEndTerm+1)
	}
	if term > r.Term() {
		// Any message with a higher term makes the library adopt that term.
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
		r.refreshStatus()
	}
}
