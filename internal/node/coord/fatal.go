package coord

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// etcdLogger passes on only what stops etcd, unless debug logging is on. This package
// reports the rest in its own terms.
func (n *node) etcdLogger() *zap.Logger {
	from, to := zapcore.DPanicLevel, slog.LevelError
	if slog.Default().Enabled(context.Background(), slog.LevelDebug) {
		from, to = zapcore.WarnLevel, slog.LevelDebug
	}
	out := zapcore.AddSync(slog.NewLogLogger(slog.Default().Handler(), to).Writer())
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "msg", NameKey: "name", ConsoleSeparator: " ",
		EncodeDuration: zapcore.StringDurationEncoder, EncodeTime: zapcore.RFC3339TimeEncoder})
	logger := zap.New(zapcore.NewTee(zapcore.NewCore(encoder, out, from), applyHook{zapcore.NewNopCore(), n})).Named("etcd")
	if n.Restart == nil {
		return logger
	}
	return logger.WithOptions(zap.WithFatalHook(fatalHook{n}), zap.WithPanicHook(fatalHook{n}))
}

// applyHook runs before etcd applies entries of its log, in the same goroutine. etcd has no other hook there
// than this message.
type applyHook struct {
	zapcore.Core
	node *node
}

func (applyHook) Enabled(level zapcore.Level) bool { return level == zapcore.DebugLevel }

func (h applyHook) With([]zapcore.Field) zapcore.Core { return h }

func (h applyHook) Check(entry zapcore.Entry, next *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == "Applying entries" {
		if s := h.node.running(); s != nil {
			debug.SetPanicOnFault(true)
			h.node.remember(s)
			s.commitIfDue()
		}
	}
	return next
}

// commitIfDue stands in for etcd's own timer. A damaged page can make a commit panic, which
// would end the process there, and reaches fatalHook from the goroutine that applies the log.
func (s *server) commitIfDue() {
	if time.Since(s.committed) > commitEvery {
		s.etcd.Server.Backend().ForceCommit()
		s.committed = time.Now()
	}
}

// fatalHook takes the place of the exit with which etcd answers a failed write, or
// data that makes no sense. etcd cannot go on from there, so it never returns.
type fatalHook struct{ *node }

func (n fatalHook) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	// After a failed sync, the log can read back with entries that are not on the disk.
	// Until the disk takes this note, the node goes on as if its etcd were stuck.
	for n.disk.update(func(s *state) { s.Trust = min(s.Trust, suspect) }) != nil {
		time.Sleep(time.Second)
	}
	n.Restart(fmt.Errorf("etcd failed: %s", entry.Message))
}
