package recovery

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// TestScripts runs each file in testdata on the replica r1 of node 1. r2 is node 2's
// first replica, and r2b its second. `go test -rewrite` updates the expected output.
//
//	start [suspect] SETTINGS  opens the replica; unless set, it is one of the voters r1 to r3 in term 2
//	set SETTINGS              changes the View
//	tick [after=DURATION]     advances the clock and calls Tick
//	poll [remote-copy]        advances the clock by one survey and calls PollQuorum
//	campaign                  calls MayCampaign for the next term
//
// These commands take one message per input line, in protobuf's text format. A missing nonce is the latest request's.
//
//	report         NODE and a wire.LogReport
//	receive, send  a Raft message type and a wire.Raft
//	join           a wire.JoinRequest
//	order          a wire.Removal from node 4
//	grant          a wire.QuorumRecoveryTerm
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s script
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s.t, s.output = t, nil
			s.runCommand(data)
			if len(s.output) == 0 {
				return "ok"
			}
			return strings.Join(s.output, "\n")
		})
	})
}

// script stands in for the replica.
type script struct {
	t                      *testing.T
	view                   View
	machine                *Machine
	queryNonce, grantNonce uint64
	output                 []string
}

// termLog has the terms of the entries from index 1 on. Zero is a compacted entry.
type termLog []uint64

func (l termLog) Term(index uint64) (uint64, error) {
	switch {
	case index == 0:
		return 0, nil
	case index > uint64(len(l)):
		return 0, raft.ErrUnavailable
	case l[index-1] == 0:
		return 0, raft.ErrCompacted
	}
	return l[index-1], nil
}

var (
	replicaNamePattern = regexp.MustCompile(`\br\db?\b`)
	replicaIDPattern   = regexp.MustCompile(`\d{15,}`)
)

// expandNames replaces the names of replicas by their IDs.
func expandNames(text string) string {
	return replicaNamePattern.ReplaceAllStringFunc(text, func(name string) string {
		return fmt.Sprint(kv.NewReplicaID(kv.NodeID(name[1]-'0'), uint64(len(name)-1)))
	})
}

// addOutput adds line with single spaces, and with names for the IDs of replicas.
func (s *script) addOutput(line string) {
	s.output = append(s.output, replicaIDPattern.ReplaceAllStringFunc(strings.Join(strings.Fields(line), " "), func(digits string) string {
		id := parseNumbers[uint64](s.t, digits)[0]
		return fmt.Sprint("r", kv.NodeOfReplica(id), strings.Repeat("b", int(uint8(id))-1))
	}))
}

func parseNumbers[Number ~uint16 | ~uint32 | ~uint64](t *testing.T, values ...string) (numbers []Number) {
	for _, field := range strings.Fields(expandNames(strings.Join(values, " "))) {
		number, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		numbers = append(numbers, Number(number))
	}
	return numbers
}

func (s *script) parseMessage(text string, message proto.Message) {
	if err := prototext.Unmarshal([]byte(expandNames(text)), message); err != nil {
		s.t.Fatal(err)
	}
}

func newDefaultView(t *testing.T) View {
	return View{
		Site: &Site{Self: 1, Nodes: []kv.NodeID{1, 2, 3}, RemoteNodes: []kv.NodeID{9}, Liveness: &wire.Liveness{}},
		ID:   kv.NewReplicaID(1, 1), Term: 2, Last: EntryID{2, 3}, Log: termLog{1, 2, 2}, LastDurableIndex: 3,
		Applied: &wire.LogPosition{Index: 2, Term: 2, Voters: parseNumbers[uint64](t, "r1 r2 r3")},
	}
}

func (s *script) applySetting(setting datadriven.CmdArg) {
	v, t := &s.view, s.t
	numbers := parseNumbers[uint64](t, setting.Vals...)
	switch setting.Key {
	case "term":
		v.Term = numbers[0]
	case "log":
		v.Log, v.LastDurableIndex = termLog(numbers), uint64(len(numbers))
		v.Last, v.HasPendingWrites = EntryID{numbers[len(numbers)-1], v.LastDurableIndex}, false
	case "unsynced-entry":
		v.Last, v.HasPendingWrites = EntryID{numbers[0], v.Last.Index + 1}, true
	case "applied":
		v.Applied.Index = numbers[0]
		v.Applied.Term, _ = v.Log.Term(numbers[0])
	case "applied-terms":
		v.Applied.Index = 0
		for offset, term := range numbers {
			AdvancePosition(v.Applied, EntryID{term, uint64(offset + 1)})
		}
	case "commit":
		v.CommitIndex = numbers[0]
	case "voters":
		v.Applied.Voters = numbers
	case "learners":
		v.Applied.Learners = numbers
	case "nodes":
		v.Nodes = parseNumbers[kv.NodeID](t, setting.Vals...)
	case "unlisted":
		v.UnlistedNodes = parseNumbers[kv.NodeID](t, setting.Vals...)
	case "removed":
		v.RemovedNodes = parseNumbers[uint32](t, setting.Vals...)
	case "awaits-nodes":
		v.AwaitsCurrentNodes = numbers[0] != 0
	case "dead":
		v.Liveness.Dead = parseNumbers[uint32](t, setting.Vals...)
	case "leaving":
		v.LeavingNodes = parseNumbers[uint32](t, setting.Vals...)
	case "declared-lost":
		v.LostNodes, v.OrderExpiry = parseNumbers[uint32](t, setting.Vals...), v.Now+time.Minute
	case "state-version":
		v.StateVersion = numbers[0]
	case "leader":
		v.IsRaftLeader, v.IsLeading = true, true
	case "live-leader":
		v.LiveLeader = numbers[0]
	case "standby":
		v.IsStandby = true
	case "suspect":
	default:
		t.Fatalf("unknown setting %q", setting.Key)
	}
}

func (s *script) runCommand(data *datadriven.TestData) {
	v := &s.view
	switch data.Cmd {
	case "start", "set":
		if data.Cmd == "start" {
			*v = newDefaultView(s.t)
			defer s.startMachine(data.HasArg("suspect"))
		}
		for _, setting := range data.CmdArgs {
			s.applySetting(setting)
		}
		return
	}
	previousPhase := s.getPhase()
	switch data.Cmd {
	case "tick":
		var duration time.Duration
		data.MaybeScanArgs(s.t, "after", &duration)
		v.Now += duration
		s.applyEffects(s.machine.Tick(v))
	case "poll":
		v.Now += timing.LogSurveyInterval
		shouldRecover, effects := s.machine.PollQuorum(v, data.HasArg("remote-copy"))
		if s.applyEffects(effects); shouldRecover {
			term, changes := s.machine.PlanQuorumRecovery(v)
			s.addOutput(fmt.Sprintf("recover in term %d: %v", term, changes))
		}
	case "campaign":
		s.addVerdict(s.machine.MayCampaign(v, v.Term+1))
	default:
		for line := range strings.Lines(data.Input) {
			s.passMessage(data.Cmd, strings.TrimSpace(line))
		}
	}
	if phase := s.getPhase(); phase != previousPhase {
		s.addOutput("startup check: " + phase)
	}
}

// startMachine uses the random values 101, 103 and so on.
func (s *script) startMachine(isSuspect bool) {
	random := uint64(99)
	s.machine = NewMachine(&s.view, isSuspect, func() uint64 {
		random += 2
		return random
	})
}

func (s *script) getPhase() string {
	switch {
	case s.machine.check == nil:
		return "finished"
	case s.machine.MayAnswer():
		return "has reports"
	}
	return "waits for reports"
}

func (s *script) passMessage(command, line string) {
	v := &s.view
	head, fields, _ := strings.Cut(line, " ")
	switch command {
	case "report":
		report := &wire.LogReport{}
		s.parseMessage(fields, report)
		report.Nonce = cmp.Or(report.Nonce, s.queryNonce)
		s.applyEffects(s.machine.ReceiveLogReport(v, parseNumbers[kv.NodeID](s.t, head)[0], report))
	case "receive", "send":
		s.filterRaftMessage(command == "send", head, fields)
	case "join":
		request := &wire.JoinRequest{}
		s.parseMessage(line, request)
		isValid, effects := s.machine.VerifyJoinRequest(v, request)
		s.addVerdict(isValid)
		s.applyEffects(effects)
	case "order":
		order := &wire.Removal{}
		s.parseMessage(line, order)
		_, effects := s.machine.ReceiveRebuildOrder(v, 4, order)
		s.applyEffects(effects)
		s.addOutput(fmt.Sprint("has diverged: ", s.machine.HasDiverged()))
	case "grant":
		answer := &wire.QuorumRecoveryTerm{}
		s.parseMessage(line, answer)
		answer.Nonce = cmp.Or(answer.Nonce, s.grantNonce)
		s.machine.ReceiveTermGrant(answer)
	default:
		s.t.Fatalf("unknown command %q", command)
	}
}

func (s *script) filterRaftMessage(isOutgoing bool, kind, fields string) {
	message := &wire.Raft{}
	s.parseMessage(fields, message)
	if message.Type = uint32(raftpb.MessageType_value[kind]); message.Type == 0 {
		s.t.Fatalf("unknown message type %q", kind)
	}
	original := message.CloneVT()
	if isOutgoing {
		s.addVerdict(FilterOutgoing(&s.view, message))
	} else {
		isAdmitted, effects := s.machine.FilterIncoming(&s.view, message)
		s.addVerdict(isAdmitted)
		s.applyEffects(effects)
	}
	if !proto.Equal(message, original) {
		message.Type = 0
		s.addOutput(fmt.Sprint("rewritten to ", message))
	}
}

func (s *script) addVerdict(isAllowed bool) {
	s.addOutput(map[bool]string{true: "allowed", false: "refused"}[isAllowed])
}

func (s *script) applyEffects(effects Effects) {
	if effects.ForgottenIndex != 0 {
		s.addOutput(fmt.Sprint("mark the disk as suspect: it lacks index ", effects.ForgottenIndex))
	}
	if effects.Term != 0 {
		s.view.Term, s.view.IsRaftLeader, s.view.IsLeading = effects.Term, false, false
		s.addOutput(fmt.Sprint("adopt term ", effects.Term))
	}
	if effects.ClearsSuspicion {
		s.addOutput("clear the disk's mark")
	}
	if effects.YieldsToMajority {
		s.addOutput("yield to the majority")
	}
	if effects.KeepsHistory {
		s.addOutput("keep the history")
	}
	for _, envelope := range effects.Messages {
		switch message := envelope.Message.(type) {
		case *wire.LogQuery:
			s.queryNonce = message.Nonce
		case *wire.QuorumRecoveryTermRequest:
			s.grantNonce = message.Nonce
		}
		s.addOutput(fmt.Sprintf("to node %d: %T %[2]v", envelope.To, envelope.Message))
	}
}
