package sim

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// forgetFingerprints returns once the region has lost the fingerprints of all that it has been sent, for lack of disk.
func (w *world) forgetFingerprints() {
	time.Sleep(spool.Horizon + 3*time.Minute)
	w.crowdDisks(3 * time.Minute)
}

// stillClock returns a span that the oracle expects to count now, and that is sent without its times.
func (o *oracle) stillClock() []*sentSpan {
	spans := o.newSpans(1)
	spans[0].odd = func(out ptrace.Span) { out.SetStartTimestamp(0); out.SetEndTimestamp(0) }
	return spans
}

func TestTheSameRequestCountsOnceWithAnyClockAfterItsFingerprintsHadToGo(t *testing.T) {
	testenv.Long(t)
	simulate(t, 76, 3, minuteWindows, func(w *world) {
		o := w.oracle
		o.finish()
		time.Sleep(2 * time.Minute)
		withoutIDs := o.newSpans(1)
		withoutIDs[0].odd = func(out ptrace.Span) { out.SetSpanID(pcommon.SpanID{}) }
		// The third is too early only at first.
		requests := [][]*sentSpan{o.newSpans(40), o.badClocks(year, -year), o.badClocks(20 * time.Minute), o.stillClock(), withoutIDs}
		for _, request := range requests {
			o.resend(request)
		}
		w.forgetFingerprints()
		crashAll(w.edges...)
		w.edges[1].start()
		w.edges[2].start()
		time.Sleep(time.Minute)
		for _, request := range requests {
			o.resend(request)
		}
		if windows := w.settle(); marked(windows, "twice") > 0 {
			w.t.Error(windows)
		}
	})
}

// Each late request has the latest end of the first one, so it is looked for among the same digests.
func TestALateRequestIsNotTakenForAResendOfOneLikeIt(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	quietly(t, 77, func(w *world) {
		now := time.Now()
		first := []*sentSpan{spanAt(1, now), spanAt(2, now)}
		w.oracle.add(first...)
		w.forgetFingerprints()
		w.oracle.add(spanAt(3, now), spanAt(4, now))
		sharesIDs := []*sentSpan{spanAt(1, now), spanAt(2, now)}
		for _, s := range sharesIDs {
			s.odd = func(out ptrace.Span) { out.SetKind(ptrace.SpanKindServer) }
		}
		w.oracle.add(sharesIDs...)
		w.oracle.resend([]*sentSpan{first[1], first[0]})
		time.Sleep(3 * time.Minute)
		if win := w.windowAt(now); win.Spans != 6 {
			w.t.Errorf("six spans came for %+v", win)
		}
	})
}

func TestAResendInAnotherBatchIsMarkedWhateverItsClock(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const early = 20 * time.Minute
	cases := map[string]struct {
		first func(*oracle) []*sentSpan
		again func(first *sentSpan) time.Time // when its second copy counts
	}{
		"it stands still":       {(*oracle).stillClock, nil},
		"it is only one span's": {func(o *oracle) []*sentSpan { return o.badClocks(-year) }, nil},
		"it was too early at first": {func(o *oracle) []*sentSpan { return o.badClocks(early) },
			func(s *sentSpan) time.Time { return s.end.Add(early) }},
		"it was not too late at first": {func(*oracle) []*sentSpan { return []*sentSpan{spanAt(1000, time.Now().Add(early-span.MaxLate))} }, nil},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			quietly(t, 78, func(w *world) {
				first := c.first(w.oracle)
				w.oracle.resend(first)
				w.forgetFingerprints()
				time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(90 * time.Second)))
				counts := time.Now()
				if c.again != nil {
					counts = c.again(first[0])
				}
				w.oracle.resend(append(w.oracle.newSpans(1), first...))
				time.Sleep(4 * time.Minute)
				if windows := w.windowsNow(); !w.windowAt(counts).marked("twice") || marked(windows, "twice") != 1 {
					w.t.Errorf("the second copy counts at %v: %v", counts, windows)
				}
			})
		})
	}
}

func TestTheSameProfileCountsOnceAfterItsFingerprintHadToGo(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	quietly(t, 80, func(w *world) {
		end := time.Now()
		send := func(m *machine, stacks string) {
			w.t.Helper()
			answer, url := httptest.NewRecorder(), fmt.Sprintf("/ingest?name=shop&format=folded&until=%d", end.UnixNano())
			intake.New(intake.Config{}, m.edge.Load()).Handler().ServeHTTP(answer, httptest.NewRequestWithContext(w.t.Context(), http.MethodPost, url, strings.NewReader(stacks)))
			if answer.Code != http.StatusOK {
				w.t.Fatal(answer.Body)
			}
		}
		const first = "main;work 7\nmain;rest;wait 2\nother 1\n"
		send(w.edges[0], first)
		w.forgetFingerprints()
		send(w.edges[1], first)
		w.awaitAdmission()
		send(w.edges[1], "main;work 100\n")
		time.Sleep(3 * time.Minute)
		body, err := w.oracle.fetch("profile?" + w.oracle.rangeOf(w.windowAt(end)))
		w.must(err)
		merged, err := profile.ParseData(body)
		w.must(err)
		column, samples := slices.IndexFunc(merged.SampleType, func(t *profile.ValueType) bool { return t.Unit == "count" }), int64(0)
		for _, s := range merged.Sample {
			samples += s.Value[column]
		}
		if samples != 110 {
			w.t.Errorf("110 samples count as %d", samples)
		}
	})
}

func TestAnOldRequestWaitsWhileOnlyAbsentNodesKnowIt(t *testing.T) {
	testenv.Long(t)
	simulate(t, 81, 6, minuteWindows, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		w.oracle.finish()
		refuseWrites("store/", stay...)
		time.Sleep(2 * time.Minute)
		request := w.oracle.newSpans(5)
		w.oracle.resend(request)
		w.forgetFingerprints()
		crashAll(gone...)
		mendDisks(stay...)
		time.Sleep(time.Minute)
		if w.oracle.offer(w.t.Context(), stay[0], request) {
			w.t.Error("the resend was taken unchecked")
		}
		w.oracle.resend(w.oracle.newSpans(1))
		for _, m := range gone {
			m.start()
		}
		w.oracle.resend(request)
		w.settle()
	})
}

func TestTheSameRequestCountsOnceAfterItsRegionLostEveryDisk(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	quietly(t, 93, func(w *world) {
		now := time.Now()
		first := spanAt(1, now)
		w.oracle.add(first)
		for range 2 { // the second time, the region has only heard of the request from the center
			time.Sleep(4 * time.Minute)
			w.refound()
			w.edges[2].replaceDisk(vfs.NewMem())
			w.edges[2].start()
			w.oracle.resend([]*sentSpan{first}) // as soon as an edge takes it
			time.Sleep(30 * time.Second)
			w.oracle.resend([]*sentSpan{first})
		}
		shipper := w.holder("shipper")
		crashAll(shipper, w.center)
		shipper.start()
		w.center.start()
		w.oracle.resend([]*sentSpan{first})
		shipper = w.holder("shipper") // so that the next has not fetched the file
		shipper.crash()
		shipper.start()
		w.cutLink()
		time.Sleep(45 * time.Second)
		if !w.oracle.offer(w.t.Context(), w.edges[1], []*sentSpan{spanAt(2, now)}) {
			w.t.Error("a late request of that time was refused while the link was cut")
		}
		w.center.heal()
		if time.Sleep(4 * time.Minute); w.windowAt(now).Spans != 2 {
			w.t.Errorf("two spans came for %+v", w.windowAt(now))
		}
	})
}

// The center has the request's window, but one of its spans was set aside, and goes with the region.
func TestTheResendOfARequestThatWasNeverCountedWholeCountsAfterARebuild(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		w.setALateSpanAside()
		time.Sleep(time.Minute)
		crashAll(w.edges...)
		emptyEtcd(w.edges...)
		for _, m := range w.edges {
			m.replaceDisk(vfs.NewMem())
		}
		w.startAllBut()
		time.Sleep(30 * time.Second)
		w.oracle.resend(w.oracle.spans[1:])
	})
}
