package intake

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

func TestARefusalOfTheWholeRegionIsHeld(t *testing.T) {
	t.Parallel()
	sink := newMemorySink()
	sink.admit = func() error { return RegionWide("behind") }
	e, body := start(t, Config{}, sink), asProtobuf(traces(10, 100))
	inParallel(100, 100, func(i int) {
		began := time.Now()
		var err error
		if i%2 == 0 {
			if s := status.Convert(e.export(t.Context(), body)); s.Code() != codes.Unavailable || s.Message() != "behind" {
				err = errors.New(s.String())
			}
		} else if r := e.post(tracesPath, typeProtobuf, body); r.code != http.StatusServiceUnavailable {
			err = errors.New(http.StatusText(r.code))
		}
		if took := time.Since(began); err != nil || took < 900*time.Millisecond {
			t.Errorf("request %d was refused after %v: %v", i, took, err)
		}
	})
}

// D14+.
func TestOnlyAFloodOfRefusalsIsHeldForLonger(t *testing.T) {
	h, now := newHolds(refusalsPerCore), time.Now()
	for _, phase := range []struct {
		perSecond int
		want      time.Duration
	}{{refusalsPerCore / 2, leastHold}, {10 * refusalsPerCore, mostHold}, {refusalsPerCore / 2, leastHold}} {
		var held time.Duration
		for range 10 * phase.perSecond {
			now = now.Add(time.Second / time.Duration(phase.perSecond))
			held = h.next(now)
		}
		if held.Round(time.Second/10) != phase.want {
			t.Errorf("%d refusals a second are each held for %v", phase.perSecond, held)
		}
	}
}

// Y60: Go's SDK waits for up to 7.5 s before its second try, and gives up after 10.
func TestABriefFloodOfRefusalsLeavesSDKsTimeToRetry(t *testing.T) {
	h, now := newHolds(refusalsPerCore), time.Now()
	for range 2 {
		for began := now; now.Sub(began) < 9*time.Second; now = now.Add(time.Second / (10 * refusalsPerCore)) {
			if held := h.next(now); held != leastHold {
				t.Fatalf("after %v, a refusal is held for %v", now.Sub(began), held)
			}
		}
		now = now.Add(5 * time.Second)
	}
}

// D1512.
func TestOnlyALongFloodOfRefusedBodiesIsAskedToWaitForLonger(t *testing.T) {
	const size = wastePerCore / 16
	w, now := newWaste(wastePerCore), time.Now()
	for _, phase := range []struct {
		seconds, perSecond int
		least, most        float64 // the share that is asked to
	}{{100, 15, 0, 0}, {8, 160, 0, 0}, {2, 160, 0, 1}, {100, 160, 0.89, 0.91}, {40, 15, 0, 0.01}, {8, 160, 0, 0}} {
		var long float64
		all := phase.seconds * phase.perSecond
		for range all {
			if now = now.Add(time.Second / time.Duration(phase.perSecond)); w.tooMuch(now, size) {
				long++
			}
		}
		if share := long / float64(all); share < phase.least || share > phase.most {
			t.Errorf("%+v: it was %.2f", phase, share)
		}
	}
}

// D1512.
func TestOnlyAFloodedRegionAsksForTheLongPause(t *testing.T) {
	t.Parallel()
	for slim, want := range map[bool]time.Duration{false: retryAfter, true: longPause} {
		sink := newMemorySink()
		sink.admit = func() error { return RegionWide("behind") }
		s := New(Config{Slim: func() bool { return slim }}, sink)
		synctest.Test(t, func(t *testing.T) {
			var answer *httptest.ResponseRecorder
			s.waste = newWaste(1)
			s.waste.allowed.SetLimit(0)
			for began := time.Now(); time.Since(began) < 2*leastFlood; {
				r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, tracesPath, bytes.NewReader(asProtobuf(traces(1, 1))))
				r.Header.Set("Content-Type", typeProtobuf)
				answer = httptest.NewRecorder()
				s.Handler().ServeHTTP(answer, r)
			}
			var body spb.Status
			must(0, proto.Unmarshal(answer.Body.Bytes(), &body))
			hint := status.FromProto(&body).Details()[0].(*errdetails.RetryInfo).GetRetryDelay().AsDuration()
			if header := answer.Header().Get("Retry-After"); answer.Code != http.StatusServiceUnavailable || header+"s" != want.String() || hint != want {
				t.Errorf("slim is %t, and the answer is %d with a pause of %s s and %v", slim, answer.Code, header, hint)
			}
		})
	}
}

// Bursts that never last are no long flood, however often they come.
func TestBriefBurstsOfRefusedBodiesAreNotAskedToWaitForLonger(t *testing.T) {
	w, now := newWaste(wastePerCore), time.Now()
	for burst := range 5 {
		for range 64 {
			if now = now.Add(time.Millisecond); w.tooMuch(now, wastePerCore/16) {
				t.Fatalf("burst %d was", burst)
			}
		}
		now = now.Add(10 * time.Second)
	}
}
