package ledger

import (
	"maps"
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/span"
)

func TestTheTimesThatC298602dNotedAreTakenOverAndCoverEarlySpans(t *testing.T) {
	at := func(minute int) time.Time { return time.Unix(1_800_000_000+60*int64(minute), 0) }
	r := &Region{
		Head:      Head{First: at(0), WritersFrom: at(0), Next: at(60)},
		Records:   []*Record{{Start: at(19), End: at(20), Length: time.Minute, Oldest: at(19), Newest: at(25)}},
		Heartbeat: &Heartbeat{Status: link.Status{DropKeys: []string{"always", "later", "now"}}, Dropped: span.Dropped{"always": {}, "later": at(20)}},
	}
	want := span.Dropped{"always": {}, "later": at(26), "now": at(60)}
	for range 2 { // before and after the first delivery
		if got := r.findDropped(); !maps.EqualFunc(got, want, time.Time.Equal) {
			t.Errorf("the keys are hidden until %v", got)
		}
		a, b := &arrival{record: &Record{End: at(61), Oldest: at(60)}}, &transaction{before: r, head: r.Head}
		a.Lacks = r.heardKeys()
		b.noteLacks(a)
		r.Head, r.Heartbeat.Dropped = b.head, nil
	}
}
