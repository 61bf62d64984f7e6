package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// With several generators, the first (the leader) publishes numbered commands
// through the store, and each of the others (the followers) publishes a reply to
// each. They need no common clock, file system or further connection.

const generatorProtocolVersion = 1

// replyTimeout ends the leader's wait for a follower that has died.
const replyTimeout = 5 * time.Minute

// greeting announces that a generator has loaded its shards. All must be equal.
type greeting struct {
	ProtocolVersion int
	Workload        workload.Config
	GeneratorCount  int
}

// command asks the followers to run Stage, to exit with Report or, with SendHistory, to send their History.
type command struct {
	Stage       *Stage
	SendHistory bool
	Report      *Report
}

type reply struct {
	Measurement    Measurement
	History        *workload.History
	Violations     []string
	ViolationCount int
}

func publishMessage[Message greeting | command | reply](ctx context.Context, s *Session, name string, message Message) error {
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(message); err != nil {
		return fmt.Errorf("encode message %s: %w", name, err)
	}
	return s.workload.PublishMessage(ctx, name, data.Bytes())
}

func receiveMessage[Message greeting | command | reply](ctx context.Context, s *Session, name string) (message Message, err error) {
	data, err := s.workload.ReceiveMessage(ctx, name)
	if err != nil {
		return message, err
	}
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&message); err != nil {
		return message, fmt.Errorf("decode message %s: %w", name, err)
	}
	return message, nil
}

func formatGreetingName(generatorIndex int) string { return fmt.Sprintf("greeting-%d", generatorIndex) }

func (s *Session) formatCommandName() string { return fmt.Sprintf("command-%d", s.commandCount) }

func (s *Session) formatReplyName(generatorIndex int) string {
	return fmt.Sprintf("reply-%d-%d", s.commandCount, generatorIndex)
}

// waitForAllLoads returns once every generator has loaded its shards.
func (s *Session) waitForAllLoads(ctx context.Context) error {
	if s.options.GeneratorCount == 1 {
		return nil
	}
	own := greeting{ProtocolVersion: generatorProtocolVersion, Workload: s.options.Workload, GeneratorCount: s.options.GeneratorCount}
	if err := publishMessage(ctx, s, formatGreetingName(s.options.GeneratorIndex), own); err != nil {
		return err
	}
	s.printProgress("load: waiting for all %d generators", s.options.GeneratorCount)
	for index := range s.options.GeneratorCount {
		other, err := receiveMessage[greeting](ctx, s, formatGreetingName(index))
		if err != nil {
			return err
		}
		if other != own {
			return fmt.Errorf("generator %d has the settings %+v, expected %+v", index, other, own)
		}
	}
	return nil
}

func (s *Session) sendCommand(ctx context.Context, next command) error {
	if s.options.GeneratorCount == 1 {
		return nil
	}
	s.commandCount++
	return publishMessage(ctx, s, s.formatCommandName(), next)
}

// collectReplies returns the followers' replies to the last command, in generator order.
func (s *Session) collectReplies(ctx context.Context) ([]reply, error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	replies := make([]reply, s.options.GeneratorCount-1)
	for index := range replies {
		group.Go(func() (err error) {
			replies[index], err = receiveMessage[reply](ctx, s, s.formatReplyName(index+1))
			return err
		})
	}
	return replies, group.Wait()
}

func (s *Session) collectHistories(ctx context.Context) ([]reply, error) {
	if err := s.sendCommand(ctx, command{SendHistory: true}); err != nil {
		return nil, err
	}
	return s.collectReplies(ctx)
}

// followLeader executes the leader's commands until it receives the report.
func (s *Session) followLeader(ctx context.Context) (Report, error) {
	for {
		s.commandCount++
		next, err := receiveMessage[command](ctx, s, s.formatCommandName())
		if err != nil {
			return Report{}, err
		}
		var answer reply
		switch {
		case next.Report != nil:
			return *next.Report, nil
		case next.Stage != nil:
			answer.Measurement = s.Start(ctx, *next.Stage).Wait()
		case next.SendHistory:
			answer.History = s.history
			answer.Violations, answer.ViolationCount = s.workload.Violations()
		}
		if err := publishMessage(ctx, s, s.formatReplyName(s.options.GeneratorIndex), answer); err != nil {
			return Report{}, err
		}
	}
}
