package spool_test

import (
	"bytes"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/pki"
)

var first = time.Unix(1_700_000_040, 0)

func TestTheChainSurvivesPowerLossAndAnEmptySpool(t *testing.T) {
	windows := querytest.NewTraffic(t, 1, first, time.Minute, 4, 2).Windows
	synctest.Test(t, func(t *testing.T) {
		region := linktest.Region{Group: linktest.NewWorld(t).NewGroup(pki.Identity{Role: pki.Edge, Region: "r1", Name: "edge"}, 3, func(n *linktest.Node) {
			sp := spool.New(n.Cluster, n.Store, "r1", time.Minute)
			n.Value = sp
			n.Tasks.Go(func() { _ = sp.Run(n.Ctx) })
		})}
		if !region.Seal(windows[:2]...) || region.Seal(windows[3]) || region.Seal(windows[1]) {
			t.Fatal("only the next windows may be spooled")
		}
		region.Stop()
		region.Wipe(region.Names[0])
		for _, name := range region.Names {
			region.Start(name)
		}
		synctest.Wait() // until the nodes listen
		sp := region.Up(region.Names[0]).Value.(*spool.Spool)
		items, _ := sp.After(t.Context(), time.Time{}, 10)
		for i, it := range items {
			if file, err := sp.Model(t.Context(), it); !bytes.Equal(file, windows[i].Model) || (it.File == "") != it.Oldest.IsZero() {
				t.Errorf("window %d: %v", i, err)
			}
		}
		if size, n := sp.Usage(); n != 2 || size != int64(len(windows[0].Model)+len(windows[1].Model)+2*spool.EntryCost) {
			t.Errorf("%d windows of %d bytes", n, size)
		}
		if err := sp.Confirm(t.Context(), items); err != nil {
			t.Fatal(err)
		}
		region.Drain(time.Second)
		region.Seal(windows[2])
		next, _ := sp.After(t.Context(), time.Time{}, 10)
		if !next[0].Follows(items[1].Sealer, items[1].End()) {
			t.Errorf("%+v does not name the run that sealed %+v", next, items)
		}
		if _, to, known := next[0].Reach.Since(first); !known || !to.Equal(items[1].End()) {
			t.Errorf("%+v does not give the reach of %+v", next, items)
		}
		if items[1].Prev != items[0].Hash() || len(next) != 1 || next[0].Prev != items[1].Hash() || !next[0].First.Equal(first) {
			t.Errorf("%+v does not follow %+v", next, items)
		}
	})
}

// The two ends hash an entry after different numbers of trips through JSON.
func FuzzEntry(f *testing.F) {
	f.Add([]byte(`{"Start":"2026-03-02T10:00:00+02:00","Notes":[{"ID":"a","Reason":"\ud800"}],"Resolved":[]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var e, again spool.Entry
		if json.Unmarshal(text, &e) != nil {
			return
		}
		if text, err := json.Marshal(e); err == nil && (json.Unmarshal(text, &again) != nil || again.Hash() != e.Hash()) {
			t.Errorf("%+v came back as %+v", e, again)
		}
	})
}

func TestAnEntryOfVersionOneKeepsItsHash(t *testing.T) {
	const text = `{"Start":"2026-03-02T10:00:00Z","Length":60000000000,"Prev":"p","ModelHash":"m",
		"Notes":[{"ID":"away/a","Reason":"r","From":"2026-03-02T10:00:00Z","To":"2026-03-02T10:01:00Z"}],"Resolved":["away/b"]}`
	var e spool.Entry
	if err := json.Unmarshal([]byte(text), &e); err != nil || e.Hash() != "ba46e4c0037cf93b0832d7c447cc6eea" {
		t.Errorf("%s, %v", e.Hash(), err)
	}
}
