package leader

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
	"tracefold/internal/span"
)

func TestALeaderThatCannotCommitGivesWayAndTheNextTriesLonger(t *testing.T) {
	for late, want := range map[int]time.Duration{0: stuckAfter, 70: 70 * time.Second, 3600: mostPatience} {
		synctest.Test(t, func(t *testing.T) {
			l := &leader{Region: Region{Schedule: schedule}, began: time.Now()}
			snap := &position.Snapshot{State: &position.State{Next: second(0)}, Positions: []*position.Position{{Time: second(16 + late)}}}
			l.beginCommit(snap)
			time.Sleep(stuckAfter / 2)
			l.beginCommit(snap) // another attempt is no progress
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if err, took := l.watch(ctx), time.Since(l.began); err == nil || took != want+position.Every {
				t.Errorf("%d s late, it gave %v after %s", late, err, took)
			}
		})
	}
}

func TestTheHorizonWaitsForTheQuotaOnlyWhileThereIsRoom(t *testing.T) {
	kept := func(n int) (list []*position.Fingerprints) {
		for range n {
			list = append(list, &position.Fingerprints{Files: []position.FingerprintFile{{File: dedup.File{Size: 1 << 20}}}})
		}
		return list
	}
	for name, c := range map[string]struct {
		limit, room   int64
		windows, late int
		runs          bool
	}{
		"a quota and room":         {limit: 1, room: 1 << 30, windows: 90},
		"a quota and small disks":  {limit: 1, room: 100 << 20, windows: 90, runs: true},
		"a quota for an hour":      {limit: 1, room: 1 << 40, windows: 360, runs: true},
		"full disks":               {windows: 90, runs: true},
		"commits that are overdue": {windows: 90, late: 600},
	} {
		now := second(c.late)
		obs := observation{schedule: schedule, live: 3, snap: &position.Snapshot{State: &position.State{Next: second(0)}, Fingerprints: kept(c.windows)}}
		obs.room = c.room
		if runs := horizonRuns(obs, &position.Position{Limit: c.limit}, &position.Position{Time: now, Proven: now, Refused: 1}); runs != c.runs {
			t.Errorf("with %s, that the horizon runs is %v", name, runs)
		}
	}
}

func TestALossMarksTheWindowsOfEarlySpans(t *testing.T) {
	for name, lose := range map[string]func(*script){
		"a tail":    func(s *script) { s.segment("a", segment.State{Closed: true, Lost: true, Away: true}) },
		"a segment": func(s *script) { s.result.Skipped = []shard.Skip{{Segment: "a", Since: second(3)}} },
		"a profile": func(s *script) { s.result.Unreadable = 1 },
		"aside file": func(s *script) {
			s.snap.State.Deferred, s.result.Lost = []position.Deferred{{Name: "a", Arrivals: []int64{second(3)}}}, []string{"a"}
		},
	} {
		play(t, name, func(s *script) {
			lose(s)
			if s.pass(16); s.marks[0].Notes[0].To.UnixNano() < second(3)+int64(span.MaxEarly) {
				s.Errorf("the note is %+v", s.marks[0].Notes[0])
			}
		})
	}
}

// The Repairer of a new leader knows only what is left of a lost segment, and so does not call it Away.
func TestWhatIsLeftOfALostSegmentIsReadAndTheMarksEnd(t *testing.T) {
	for name, from := range map[string]int64{"some is unread": 0, "none is": 100} {
		play(t, name, func(s *script) {
			s.segment("a", segment.State{Length: 200, Current: true})
			s.result.Skipped = []shard.Skip{{Segment: "a", From: from, Since: second(1)}}
			s.pass(2)
			s.segment("a", segment.State{Closed: true, Lost: true})
			s.pass(16)
			if again := s.ranges("a"); from == 0 && (len(again) != 1 || again[0].From != 0 || again[0].To != 100) {
				s.Errorf("it is cut again as %+v", again)
			}
			s.pass(50)
			if last := s.marks[len(s.marks)-1]; len(s.segments) > 0 || len(last.Notes) > 0 || !last.Unread.IsZero() {
				s.Errorf("%d segments are left, and the last model has %+v", len(s.segments), last)
			}
		})
	}
}
