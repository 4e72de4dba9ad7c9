package shard

import (
	"testing"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

func TestRecordsThatWaitedADayKeepTheirWindowWhenSetAside(t *testing.T) {
	const end = -30 * 3600
	earlier := dedup.NewIndex(nil)
	earlier.Add(dedup.SpanKey(epoch+end*second, span.Fingerprint{}), 0)
	data, file := encoded(earlier.Seal(0), "earlier")
	file.Until = time.Hour
	r, away := newRig(t), true
	r.a.index = dedup.NewIndex(func(_ string, offset int64, size int) ([]byte, error) {
		if away {
			return nil, dedup.ErrLater
		}
		return data[offset:][:size], nil
	})
	r.a.index.SetFiles(epoch, []dedup.File{file})
	r.at(1)
	r.a.since = epoch + end*second // its frame has no time of arrival
	r.feed([]sent{{1, 1, 0, end}})
	r.at(30)
	aside, _ := r.a.deferred.take()
	away = false
	r.a.index.SetFiles(epoch, []dedup.File{file})
	if err := r.a.resume(aside, record.AllPartitions()); err != nil || len(r.spans) != 1 || r.spans[0].End != epoch+end*second {
		t.Errorf("it counted %+v, %v", r.spans, err)
	}
}
