package intake

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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
