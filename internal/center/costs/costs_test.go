package costs

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"tracefold/internal/center/query"
)

func TestARangeThatNoRingCanHoldIsRefused(t *testing.T) {
	now := time.Now()
	for name, f := range map[string]query.Filter{
		"empty":                   {From: now, To: now},
		"in the future":           {From: now.Add(time.Hour)},
		"before the year 0":       {To: time.Unix(-1e11, 0)},
		"2^64 nanoseconds before": {To: now.Add(-1 << 63).Add(-1 << 63)},
	} {
		if _, err := AtIntake(nil)(new(http.Request), f); !errors.Is(err, query.ErrInvalid) {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
