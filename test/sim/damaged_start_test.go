package sim

import (
	"strings"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

// Only the first frame of each segment is damaged, in every copy. The last span lies in a sound frame.
func TestARecoveredSegmentWithADamagedStartCountsItsSoundFrames(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "L93", `one span was acknowledged, and its window is .* Spans:0 `)
	quietly(t, 93, func(w *world) {
		last := spanAt(1, time.Now().Add(-2*time.Minute))
		for i := range 20 {
			w.oracle.add(spanAt(2+i, time.Now()))
		}
		w.oracle.add(last)
		crashAll(w.edges...)
		const firstPayload = 17 + 12 // past the headers of the file and of its first frame
		for _, m := range w.edges {
			for _, name := range m.disk.Files() {
				if strings.HasSuffix(name, ".seg") {
					m.disk.Flip(name, firstPayload)
				}
			}
		}
		emptyEtcd(w.edges...)
		w.startEdges()
		time.Sleep(5 * time.Minute)
		w.requireOnce(last)
	})
}
