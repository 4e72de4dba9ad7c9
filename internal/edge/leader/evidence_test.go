package leader

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// unwatched has a deadline that nothing enforces, as in a process that wakes to find both an answer and its timeout.
type unwatched struct{ context.Context }

func (unwatched) Deadline() (time.Time, bool) { return time.Now(), true }

// slowReports is a leader and one node, whose reports take some time on their way there and back.
type slowReports struct {
	*testing.T
	*AvailabilityLog
	roster      *roster
	there, back atomic.Int64
	began       time.Time
	positions   []*position.Position
}

func withSlowReports(t *testing.T, scene func(*slowReports)) {
	synctest.Test(t, func(t *testing.T) {
		s := &slowReports{T: t, AvailabilityLog: NewAvailabilityLog(time.Now), began: time.Now()}
		s.positions = []*position.Position{{Proven: s.began.UnixNano()}}
		s.roster = &roster{
			peer: peer.New(peer.NewMem().Host("n"), nil), starts: map[string][]time.Time{},
			cluster: coord.NewMem(1).Join(t.Context(), coord.Member{Name: "n", ID: "n", Addr: "n"}),
		}
		ServeReports(s.roster.peer, func(Poll) Report {
			time.Sleep(time.Duration(s.there.Swap(0)))
			defer time.Sleep(time.Duration(s.back.Swap(0)))
			return Report{Testimony: s.Testify()}
		})
		if err := s.roster.peer.Start(t.Context(), "n"); err != nil {
			t.Fatal(err)
		}
		s.run(10)
		scene(s)
	})
}

func (s *slowReports) position(ctx context.Context) {
	at := time.Now()
	c := &position.Position{Time: at.UnixNano()}
	recordEvidence(c, s.positions[len(s.positions)-1], s.roster.poll(ctx, at, 0).stored, neverJumped)
	s.positions = append(s.positions, c)
}

// run lets seconds pass, each of which ends with an append and a log position.
func (s *slowReports) run(seconds int) {
	for range seconds {
		time.Sleep(time.Second)
		s.Stored()
		s.position(s.Context())
	}
}

// expectDown lets the region run on, and wants evidence for every second but those.
func (s *slowReports) expectDown(want ...int) {
	s.Helper()
	s.run(5)
	var down []int
	for n := range int(time.Since(s.began) / time.Second) {
		from := s.began.Add(time.Duration(n) * time.Second)
		var up time.Duration
		for _, c := range s.positions {
			for _, p := range c.Up {
				up += p.Overlap(position.Period{From: from.UnixNano(), To: from.Add(time.Second).UnixNano()})
			}
		}
		if up < time.Second {
			down = append(down, n)
		}
	}
	if !slices.Equal(down, want) {
		s.Errorf("the seconds without evidence are %v, want %v", down, want)
	}
}

func TestAReportThatIsReadLateDoesNotVouchForTheWait(t *testing.T) {
	withSlowReports(t, func(s *slowReports) {
		s.back.Store(int64(6 * time.Second))
		s.position(unwatched{s.Context()})
		s.there.Store(int64(time.Second)) // it misses a round, so the late report counts again
		s.position(s.Context())
		time.Sleep(time.Second - reportTimeout)
		s.Stored()
		s.expectDown(10, 11, 12, 13, 14, 15, 16)
	})
}

func TestAReportThatIsMadeLateDoesNotShortenAnOutage(t *testing.T) {
	withSlowReports(t, func(s *slowReports) {
		time.Sleep(3 * time.Second)
		time.AfterFunc(2*time.Second, s.Stored)
		s.there.Store(int64(2*time.Second + time.Millisecond))
		s.position(unwatched{s.Context()})
		s.expectDown(10, 11, 12, 13, 14)
	})
}

func TestLateReportsOfANodeThatKeepsStoringLeaveNoGap(t *testing.T) {
	withSlowReports(t, func(s *slowReports) {
		for _, way := range []*atomic.Int64{&s.there, &s.back, &s.back, &s.there} {
			for n := range 4 {
				time.AfterFunc(time.Duration(n+1)*time.Second, s.Stored)
			}
			way.Store(int64(4 * time.Second))
			s.position(unwatched{s.Context()})
		}
		s.expectDown()
	})
}
