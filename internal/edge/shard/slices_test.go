package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/span/record"
)

func TestRangeIsSplitOnceForOwnersThatDriftApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mostSplitBytes = 32 << 20
		const owners, size = 8, mostSplitBytes / 4
		s, built := splits{kept: map[rangeKey]*split{}, most: mostSplitBytes}, 0
		held := func() int64 {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.bytes
		}
		ask := func(owner int, position uint64) bool {
			req := sliceRequest{Range: rangeKey{"s", int64(position) * size, int64(position+1) * size}, Position: position}
			for p := owner; p < record.Partitions; p += owners {
				req.Partitions.Add(p)
			}
			sp := s.take(req, func() (*record.Range, error) { built++; return nil, nil })
			if sp != nil {
				_, _ = sp.get()
			}
			return sp != nil
		}
		for owner := range owners {
			time.Sleep(time.Second)
			for position := range uint64(4) {
				ask(owner, 10+position)
			}
		}
		if built != 4 || held() != 0 {
			t.Errorf("4 ranges were split %d times, and %d bytes are kept after all owners asked", built, held())
		}

		for position := range uint64(4) {
			ask(0, 20+position)
		}
		if ask(1, 3) || !ask(0, 24) || held() > mostSplitBytes {
			t.Errorf("when full, only a later cut may take room; %d bytes are kept", held())
		}
		time.Sleep(2 * keepSplit)
		if held() > 0 {
			t.Error("ranges that nobody asks for are kept")
		}
	})
}

func TestThoseWhoReplayShareASplitOfTheirPartitions(t *testing.T) {
	s, built := splits{kept: map[rangeKey]*split{}, most: 2000}, 0
	ask := func(own, other int) bool {
		req := sliceRequest{Range: rangeKey{"s", 0, 1000 * record.Partitions}, Ahead: record.AllPartitions()}
		req.Partitions.Add(own)
		req.Ahead.Remove(other)
		sp := s.take(req, func() (*record.Range, error) { built++; return nil, nil })
		if sp != nil {
			_, _ = sp.get()
		}
		return sp != nil
	}
	if !ask(1, 2) {
		t.Error("a split of two partitions must take only their room")
	}
	if ask(3, 1) {
		t.Error("a replay after another death got a split that lacks its partition")
	}
	if !ask(2, 1) || built != 1 || s.bytes != 0 {
		t.Errorf("the range was split %d times, and %d bytes are kept after both asked", built, s.bytes)
	}
}

// If the second waited on a mutex, the simulated clock would stop, and this test would time out.
func TestTimePassesWhileTwoOwnersWaitForASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, built := splits{kept: map[rangeKey]*split{}}, 0
		sp := s.take(sliceRequest{}, func() (*record.Range, error) { built++; time.Sleep(time.Second); return nil, nil })
		var owners sync.WaitGroup
		for range 2 {
			owners.Go(func() { _, _ = sp.get() })
		}
		if owners.Wait(); built != 1 {
			t.Errorf("it was built %d times", built)
		}
	})
}
