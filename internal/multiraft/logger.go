package multiraft

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// raftLogger implements raft.Logger. The library logs every election step as
// information, which for hundreds of groups is only useful when debugging.
type raftLogger struct {
	env   actor.Env
	group kv.ShardID
}

func (l raftLogger) logf(level slog.Level, format string, args ...any) {
	if logger := l.env.Logger(); logger.Enabled(context.Background(), level) {
		logger.Log(context.Background(), level, fmt.Sprintf(format, args...), "group", l.group)
	}
}

func (l raftLogger) Debug(...any)                        {}
func (l raftLogger) Debugf(string, ...any)               {}
func (l raftLogger) Info(args ...any)                    { l.Infof("%s", fmt.Sprint(args...)) }
func (l raftLogger) Infof(format string, args ...any)    { l.logf(slog.LevelDebug, format, args...) }
func (l raftLogger) Warning(args ...any)                 { l.Warningf("%s", fmt.Sprint(args...)) }
func (l raftLogger) Warningf(format string, args ...any) { l.logf(slog.LevelWarn, format, args...) }
func (l raftLogger) Error(args ...any)                   { l.Errorf("%s", fmt.Sprint(args...)) }
func (l raftLogger) Errorf(format string, args ...any)   { l.logf(slog.LevelError, format, args...) }
func (l raftLogger) Fatal(args ...any)                   { l.Panic(args...) }
func (l raftLogger) Fatalf(format string, args ...any)   { l.Panicf(format, args...) }
func (l raftLogger) Panic(args ...any)                   { l.Panicf("%s", fmt.Sprint(args...)) }

func (l raftLogger) Panicf(format string, args ...any) {
	l.env.Fail(fmt.Errorf("raft invariant violated in group %d: %s", l.group, fmt.Sprintf(format, args...)))
}
