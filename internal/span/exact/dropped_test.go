package exact_test

import (
	"testing"
	"time"
)

// During a cut the sample waits on two nodes, so a rolling restart hands it on.
func TestAKeyThatIsDroppedDuringACutStaysOutOfTheWaitingSample(t *testing.T) {
	o := usual
	o.oneIn, o.dropKeys = 1, new([]string)
	simulate(t, o, func(w *world) {
		r := w.regions["r1"]
		r.wan.Cut()
		ids := w.play(10*time.Second, 2, 20, w.randomID)
		*o.dropKeys = []string{"payload"}
		for _, name := range r.Names {
			time.Sleep(10 * time.Second)
			r.Crash(name, 0)
			r.Start(name)
		}
		r.wan.Heal()
		time.Sleep(2 * time.Minute)
		roots := 0
		for _, id := range ids {
			trace, err := w.archive().Stored(w.t.Context(), id)
			for i := 0; err == nil && i < len(trace.Parts); i++ {
				if part := trace.Parts[i]; part.Region == "r1" {
					roots++
					if _, has := part.Traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Attributes().Get("payload"); has {
						w.t.Errorf("trace %s has the key", id)
					}
				}
			}
		}
		if roots == 0 {
			w.t.Error("none of the sample outlived the restarts, so this shows nothing")
		}
	})
}
