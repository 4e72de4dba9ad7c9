package clock

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestAWatchLogsAWrongClockOnceAndItsReturn(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	var w Watch
	for _, ahead := range []time.Duration{time.Second, -5 * time.Minute, -5 * time.Minute, 0, 0} {
		w.Compare("This clock", "that one", ahead)
	}
	if lines := strings.Split(strings.TrimSpace(log.String()), "\n"); len(lines) != 2 || !strings.Contains(lines[0], "ahead_by=-5m0s") || !strings.Contains(lines[1], "agrees") {
		t.Errorf("it logged %q", lines)
	}
}
