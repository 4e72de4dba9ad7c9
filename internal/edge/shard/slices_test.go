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
		const owners, size = 8, mostSplitBytes / 4
		s, built := splits{kept: map[rangeKey]*split{}}, 0
		held := func() int64 {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.bytes
		}
		ask := func(owner int, cut uint64) bool {
			req := sliceRequest{Range: rangeKey{"s", int64(cut) * size, int64(cut+1) * size}, Position: cut}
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
			for cut := range uint64(4) {
				ask(owner, 10+cut)
			}
		}
		if built != 4 || held() != 0 {
			t.Errorf("4 ranges were split %d times, and %d bytes are kept after all owners asked", built, held())
		}

		for cut := range uint64(4) {
			ask(0, 20+cut)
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
