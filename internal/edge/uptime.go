package edge

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
)

// A node that hears no cut goes on acknowledging for leader.Silence. Only a cut can record that, and a node often
// restarts or joins its group again before the next one. So while cuts are overdue, it keeps its evidence in a file.

const uptimeFile = "uptime"

var uptimeFormat = codec.Format{Name: "uptime", Magic: "TFUP", Version: 1, Oldest: 1}

// keptUptime is that file.
type keptUptime struct {
	Up []position.Period `json:"up"` // in the region's time
}

// testify adds what an earlier run of the node has kept to the evidence of this one.
func (e *Edge) testify() leader.Testimony {
	t := e.availability.Testify()
	if kept := e.keptUptime.Load(); kept != nil {
		t.Kept = kept.Up
	}
	return t
}

// keepUptime reads the file, and then keeps it current until ctx ends. Without it, a window is at worst marked though it lacks nothing.
func (e *Edge) keepUptime(ctx context.Context) {
	var kept keptUptime
	data, err := vfs.ReadFile(e.env.FS, uptimeFile)
	exists := !errors.Is(err, fs.ErrNotExist)
	if err == nil {
		err = uptimeFormat.UnwrapJSON(data, &kept)
	}
	if err == nil {
		e.keptUptime.Store(&kept)
	} else if exists {
		slog.Warn("Cannot read when this node last took data, so those seconds may be marked as an outage", "error", err)
	}
	var written time.Time // when the file was last current
	for running := true; running; {
		running = clock.Sleep(ctx, position.Every/2) // a node that leaves its group writes once more
		snap := e.view.Current()
		switch overdue := time.Since(snap.Heard) > position.Every*3/2; {
		case snap.Heard.IsZero() || e.availability.MayHaveSlept(): // it cannot tell the region's time
		case overdue && e.availability.Idle() < time.Since(written):
			written, exists = time.Now(), true
			if err := vfs.WriteAtomic(e.env.FS, uptimeFile, uptimeFormat.WrapJSON(e.unrecordedUptime(snap))); err != nil {
				slog.Debug("Cannot note when this node last took data", "error", err)
			}
		case !overdue && exists && snap.Last().Proves(): // cuts take no evidence from before their newest
			e.keptUptime.Store(nil)
			err := e.env.FS.Remove(uptimeFile)
			exists = err != nil && !errors.Is(err, fs.ErrNotExist)
		}
	}
}

// unrecordedUptime returns the node's evidence that goes past that of the last cut.
func (e *Edge) unrecordedUptime(snap *position.Snapshot) (kept keptUptime) {
	now, t := snap.Now(), e.testify()
	kept.Up = slices.Clone(t.Kept)
	for _, run := range t.Stored {
		kept.Up = append(kept.Up, position.Period{From: now - int64(run.First), To: now - int64(run.Last)})
	}
	kept.Up = slices.DeleteFunc(kept.Up, func(p position.Period) bool { return p.To <= snap.Last().Proven })
	return kept
}
