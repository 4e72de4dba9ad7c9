package ledger

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/node/coord"
)

func FuzzRecord(f *testing.F) {
	f.Add(kindWindow, []byte(`{"Start":"2000-01-01T00:00:00Z","End":"2000-01-01T00:01:00Z","Length":60000000000,"Packed":"AAQ="}`))
	f.Add(kindNotes, []byte(`[{"Reason":"r"}]`))
	f.Add(kindHead, []byte(`{"Epoch":1}`))
	f.Fuzz(func(t *testing.T, kind string, body []byte) {
		damaged := emptyView(Config{}).with([]coord.Entry{{Key: key("r", kind, "1-1"), Value: body[:min(len(body), 8)]}}, Config{})
		if damaged.err == nil && body != nil {
			t.Error("a record without a checksum was taken")
		}
		v := emptyView(Config{}).with([]coord.Entry{{Key: key("r", kind, "1-1"), Value: format.Wrap(nil, body)}}, Config{})
		for _, rec := range v.Regions[0].Records {
			for share := range rec.Shares(time.Time{}, time.Now()) {
				if share.Window.After(time.Now()) {
					t.Errorf("a share of %s", share.Window)
				}
			}
		}
	})
}

func TestANewHeadLeavesEarlierViewsAlone(t *testing.T) {
	head := func(restarts ...time.Time) []coord.Entry {
		return []coord.Entry{{Key: key("r1", kindHead, ""), Value: format.WrapJSON(Head{Epoch: 2, Restarts: restarts})}}
	}
	first, second := time.Unix(600, 0).UTC(), time.Unix(6000, 0).UTC()
	earlier := emptyView(Config{}).with(head(first), Config{})
	newer := earlier.with(head(second), Config{})
	if got := earlier.Region("r1").Restarts; !slices.Equal(got, []time.Time{first}) {
		t.Errorf("the earlier view's restarts became %v", got)
	}
	if got := newer.Region("r1").Restarts; !slices.Equal(got, []time.Time{second}) {
		t.Errorf("the newer view's restarts are %v", got)
	}
}
