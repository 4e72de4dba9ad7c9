package sim

import (
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/testenv"
)

// After the rebuild only the center remembers the request, and the link is cut when it comes again.
func TestAResendThatOnlyTheCenterRemembersCountsOnceDuringACut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	testenv.KnownBug(t, "C8+", `one span was acknowledged, and its window is .*Spans:2`)
	quietly(t, 93, func(w *world) {
		first := spanAt(1, time.Now())
		w.oracle.add(first)
		time.Sleep(4 * time.Minute)
		w.refound()
		w.edges[2].replaceDisk(vfs.NewMem())
		w.edges[2].start()
		time.Sleep(2 * time.Minute)
		w.cutLink()
		time.Sleep(45 * time.Second)
		w.oracle.offer(w.t.Context(), w.edges[1], []*sentSpan{first})
		time.Sleep(2 * time.Minute)
		w.center.heal()
		time.Sleep(4 * time.Minute)
		w.requireOnce(first)
	})
}
