package sim

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/leader"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

func TestVotersThatRestartWithClocksAheadAreNotFollowed(t *testing.T) {
	t.Parallel()
	quietly(t, 69, func(w *world) {
		crashAll(w.edges...)
		for _, m := range w.edges {
			m.skew.Store(int64(time.Hour))
			m.start()
		}
		time.Sleep(time.Minute)
		if ahead := time.Until(w.edges[0].edge.Load().Status().Time); ahead.Abs() > 15*time.Second {
			w.t.Errorf("the region is %v ahead of the center", ahead)
		}
	})
}

// The span's fingerprint and its request's digest are whole on every disk.
func TestAnOldResendCountsOnceAfterALossOfEtcdsData(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	quietly(t, 84, func(w *world) {
		w.oracle.lossy = true
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		time.Sleep(25 * time.Minute)
		w.everyFewSeconds(2 * time.Minute)
		w.loseEtcd()
		time.Sleep(time.Minute)
		w.oracle.resend([]*sentSpan{s})
		time.Sleep(3 * time.Minute)
		w.requireOnce(s)
	})
}

// The profile has no label that is dropped. It goes to the one edge that does not drop any yet.
func TestAnEdgeThatLacksADroppedKeyCostsNoOtherDetail(t *testing.T) {
	t.Parallel()
	simulateNow(t, 68, 3, func(c *config.Node) { minuteWindows(c); c.DropKeys = []string{"version"} }, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		time.Sleep(time.Minute)
		m := w.edges[0]
		if m == w.holder("shipper") {
			m = w.edges[1]
		}
		m.crash()
		m.cfg.DropKeys = nil
		m.start()
		time.Sleep(2 * time.Minute)
		url, answer := fmt.Sprintf("/ingest?name=billing%%7Bservice.version=v2%%7D&format=folded&until=%d", time.Now().UnixNano()), httptest.NewRecorder()
		intake.New(intake.Config{}, m.edge.Load()).Handler().
			ServeHTTP(answer, httptest.NewRequestWithContext(w.t.Context(), http.MethodPost, url, strings.NewReader("main;charge 7\n")))
		time.Sleep(3 * time.Minute)
		packed, err := w.oracle.fetch("profile?service=billing&version=v2")
		w.must(err)
		found, err := profile.ParseData(packed)
		if w.must(err); len(found.Sample) == 0 {
			w.t.Errorf("a profile that got %d is not under its version", answer.Code)
		}
	})
}

func TestASegmentThatIsOlderThanTheFingerprintsCounts(t *testing.T) {
	returnWithAnOldSegment(t, false)
}

func TestAnOldSegmentThatNoReceiptKnowsCounts(t *testing.T) {
	returnWithAnOldSegment(t, true)
}

// The span is in no model. Its holders return after the region has lost the fingerprints of that time.
func returnWithAnOldSegment(t *testing.T, noReceipt bool) {
	exactly(t, 6, nil, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		refuseWrites("segments/", stay...)
		time.Sleep(40 * time.Second)
		w.oracle.add(spanAt(1, time.Now()))
		crashAll(gone...)
		mendDisks(stay...)
		w.everyFewSeconds(time.Minute)
		time.Sleep(30 * time.Second)
		w.deleteStoredFiles(stay...)
		if noReceipt {
			crashAll(stay...)
			emptyEtcd(w.edges...)
			w.startAllBut(gone...)
			w.everyFewSeconds(time.Minute)
			time.Sleep(30 * time.Second)
			w.deleteStoredFiles(stay...)
		}
		w.everyFewSeconds(time.Minute)
		crashAll(stay...)
		emptyEtcd(w.edges...)
		w.startAllBut(gone...)
		time.Sleep(time.Minute)
		if noReceipt {
			_, err := leader.DeclareLost(w.t.Context(), stay[0].peer, w.holder(leader.Role).cfg.Peer)
			w.must(err)
			time.Sleep(3 * time.Minute)
		}
		w.startAllBut()
	})
}
