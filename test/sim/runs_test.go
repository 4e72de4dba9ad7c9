package sim

import (
	"bytes"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// scratchFingerprints returns the names of an edge's scratch files that begin with a block of fingerprints.
func (w *world) scratchFingerprints(m *machine) (names []string) {
	files, _ := m.disk.List("scratch") // there may be no such directory
	for _, f := range files {
		data, err := vfs.ReadFile(m.disk, "scratch/"+f.Name)
		if w.must(err); bytes.HasPrefix(data, []byte("TFFB")) {
			names = append(names, "scratch/"+f.Name)
		}
	}
	return names
}

// The first copies' fingerprints have moved to the scratch files by the time that the resends come, within one window.
// The disks fail only for a moment, so the seal can read everything back, and a wrong verdict would be committed.
func TestAResendCountsOnceThoughItsRunOfFingerprintsCannotBeRead(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	simulateNow(t, 80, 3, func(c *config.Node) { c.Window, c.MemoryBytes = 2*time.Minute, 8<<20 }, func(w *world) {
		w.oracle.finish()
		time.Sleep(time.Until(time.Now().Truncate(2 * time.Minute).Add(4 * time.Minute)))
		var some []*sentSpan
		for range 50 {
			spans := w.oracle.newSpans(1500)
			w.oracle.resend(spans)
			some = append(some, spans[:3]...)
			time.Sleep(time.Second)
		}
		var failed atomic.Int64
		for _, m := range w.edges {
			runs := w.scratchFingerprints(m)
			m.disk.SetFault(func(op vfs.Op, name string) error {
				if op == vfs.OpRead && slices.Contains(runs, name) {
					failed.Add(1)
					return syscall.EIO
				}
				return nil
			})
		}
		for batch := range slices.Chunk(some, 60) {
			w.oracle.resend(batch)
		}
		time.Sleep(15 * time.Second)
		for _, m := range w.edges {
			m.disk.SetFault(nil)
		}
		if windows := w.settle(); failed.Load() == 0 || marked(windows, "twice") > 0 {
			w.t.Errorf("after %d failed reads: %v", failed.Load(), windows)
		}
	})
}
