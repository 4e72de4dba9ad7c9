package sim

import (
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/node/config"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// The models are tiny, so only the keys can fill the disks' share.
// These spans may be Zipkin's, so their keys are in the models. The center then expires history to make room for them.
func TestKeysThatCannotBeSentPushBack(t *testing.T) {
	testenv.KnownRace(t, "D45", `State:expired .* was shown with more before`)
	pushBackKeys(t, 0, 1<<20)
}

func TestKeysInModelsTakeTheKeysRoom(t *testing.T) { pushBackKeys(t, 0, 1<<30) }

// OpenTelemetry's spans say whether their parent is remote, so their keys stay in the reserves.
func TestReservesThatCannotBeSentPushBack(t *testing.T) { pushBackKeys(t, 1<<8, 1<<20) }

// pushBackKeys sends root clients with some flags to a region whose link is cut.
func pushBackKeys(t *testing.T, flags uint32, centerDisk config.Bytes) {
	simulate(t, 70, 3, func(c *config.Node) { c.Window, c.DiskBytes = time.Minute, 1<<20 }, func(w *world) {
		if w.center.cfg.DiskBytes != centerDisk {
			w.center.crash()
			w.center.cfg.DiskBytes = centerDisk
			w.center.start()
		}
		w.oracle.finish()
		time.Sleep(3 * time.Minute)
		w.cutLink()
		pushback := func() string { return w.edges[0].edge.Load().Status().Pushback }
		var foretold []time.Time // when status says that the spool will be full
		for minute := 0; minute < 60 && pushback() == ""; minute++ {
			if left := w.edges[0].edge.Load().Status().SpoolSeconds; minute > 2 {
				foretold = append(foretold, time.Now().Add(time.Duration(*left)*time.Second))
			}
			var spans []*sentSpan
			for n := range 1500 {
				s := spanAt(minute<<16+n, time.Now())
				s.odd = func(s ptrace.Span) {
					s.SetKind(ptrace.SpanKindClient)
					s.SetFlags(flags)
				}
				spans = append(spans, s)
			}
			w.oracle.add(spans...)
			time.Sleep(time.Minute)
		}
		if !strings.Contains(pushback(), "the keys that join calls") {
			w.t.Errorf("the region's push-back: %q", pushback())
		}
		for _, full := range foretold {
			if time.Until(full).Abs() > 3*time.Minute {
				w.t.Errorf("it pushed back at %v, and status foretold %v", time.Now(), full)
			}
		}
		w.center.heal()
		if time.Sleep(3 * time.Minute); pushback() != "" {
			w.t.Errorf("the region still pushes back: %s", pushback())
		}
		w.oracle.checkNow()
	})
}

// The keys of spans that call nothing fill the disks' share in under 15 minutes, while the spool has room for hours.
func TestSpareKeysDoNotShortenTheSpool(t *testing.T) { outlastACut(t, nil) }

func TestServersOfOlderSDKsDoNotShortenTheSpool(t *testing.T) {
	outlastACut(t, func(s ptrace.Span) {
		s.SetKind(ptrace.SpanKindServer)
		s.Attributes().PutStr(span.KeyScopeName, "http")
	})
}

// Zipkin's tracers give a root the low half of its trace's id.
func TestZipkinsRootsDoNotShortenTheSpool(t *testing.T) {
	outlastACut(t, func(s ptrace.Span) {
		trace := s.TraceID()
		s.SetKind(ptrace.SpanKindServer)
		s.SetSpanID([8]byte(trace[8:]))
	})
}

// These have no scope, as Zipkin's have none, and another id than their trace. So their keys are in the models.
func TestServersWithoutSpanFlagsDoNotShortenTheSpool(t *testing.T) {
	testenv.KnownBug(t, "W134", `the region pushes back: the keys that join calls`)
	outlastACut(t, func(s ptrace.Span) { s.SetKind(ptrace.SpanKindServer) })
}

// outlastACut sends lone spans, which odd may change, to a region whose link is cut.
func outlastACut(t *testing.T, odd func(ptrace.Span)) {
	simulate(t, 70, 3, func(c *config.Node) { c.Window, c.DiskBytes = time.Minute, 1<<20 }, func(w *world) {
		w.oracle.finish()
		time.Sleep(3 * time.Minute)
		w.cutLink()
		for minute := range 25 {
			var spans []*sentSpan
			for n := range 1500 {
				spans = append(spans, spanAt(minute<<16+n, time.Now()))
				spans[n].odd = odd
			}
			w.oracle.add(spans...)
			time.Sleep(time.Minute)
			if why := w.edges[0].edge.Load().Status().Pushback; why != "" {
				w.t.Errorf("after %d minutes the region pushes back: %s", minute, why)
				break
			}
		}
		w.center.heal()
	})
}
