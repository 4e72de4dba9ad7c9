package edge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestQuotaAdmitsItsRateAndForgetsDebtsWhenLifted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q quota
		const limit, size, seconds = 100_000, 7000, 20
		taken := 0
		for range seconds * 100 {
			if time.Sleep(10 * time.Millisecond); q.allows(limit) {
				q.spend(size)
				taken += size
			}
		}
		if taken < limit*(seconds-1) || taken > limit*(seconds+1) {
			t.Errorf("took %d bytes in %d s", taken, seconds)
		}
		if q.spend(100 * limit); q.allows(limit) || !q.allows(0) || !q.allows(limit) {
			t.Error("a debt must hold under a limit, and end with it")
		}
	})
}
