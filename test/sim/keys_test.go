package sim

import (
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/node/config"
)

// The models are tiny, so only the keys can fill the disks' share.
func TestKeysThatCannotBeSentPushBack(t *testing.T) {
	simulate(t, 70, 3, func(c *config.Node) { c.Window, c.DiskBytes = time.Minute, 1<<20 }, func(w *world) {
		w.oracle.finish()
		time.Sleep(3 * time.Minute)
		w.cutLink()
		pushback := func() string { return w.edges[0].edge.Load().Status().Pushback }
		for minute := 0; minute < 60 && pushback() == ""; minute++ {
			var spans []*sentSpan
			for n := range 1500 {
				s := spanAt(minute<<16+n, time.Now())
				s.odd = func(s ptrace.Span) {
					s.SetKind(ptrace.SpanKindClient)
					s.SetFlags(1 << 8) // as OpenTelemetry does. A root client that may be Zipkin's has its key in the model
				}
				spans = append(spans, s)
			}
			w.oracle.add(spans...)
			time.Sleep(time.Minute)
		}
		if !strings.Contains(pushback(), "the keys that join calls") {
			w.t.Errorf("the region's push-back: %q", pushback())
		}
		w.center.heal()
		if time.Sleep(3 * time.Minute); pushback() != "" {
			w.t.Errorf("the region still pushes back: %s", pushback())
		}
		w.oracle.checkNow()
	})
}
