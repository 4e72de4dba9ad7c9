package exact_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/search"
)

// Both services are busy, but front calls back only once in 10 s. Nearly all of back's 2,000 traces have a request of their own, so gathering them takes 4,000 reads.
func TestARareCallIsFoundWithoutGatheringTheOtherTraces(t *testing.T) {
	o := usual
	o.oneIn = -1
	simulate(t, o, func(w *world) {
		t := w.t
		var rare, remote []string
		for second := range 100 {
			front := []exacttest.Span{{Trace: w.randomID(), ID: 1, Name: "root", End: time.Now()}}
			var back []exacttest.Span
			for i := range 20 {
				root := exacttest.Span{Trace: w.randomID(), ID: 1, Name: "root", End: time.Now()}
				switch back = append(back, exacttest.Span{Trace: root.Trace, ID: 2, Parent: 1, Name: "leaf", End: root.End}); {
				case i == 0 && second%10 == 0:
					front, rare = append(front, root), append(rare, root.Trace.String())
				case i == 1 && second%25 == 0:
					w.send("r2", "front", root)
					remote = append(remote, root.Trace.String())
				default:
					w.send("r1", fmt.Sprint("other", i), root)
				}
			}
			w.send("r1", "front", front...)
			w.send("r1", "back", back...)
			time.Sleep(time.Second)
		}
		time.Sleep(5 * time.Minute) // so that nothing else reads the rings
		q := search.Join(search.Spans(search.Is(search.Service, "front")), search.Descendant, search.Spans(search.Is(search.Service, "back")))
		reads := w.slowDisks(0)
		slices.Sort(rare)
		if _, ids := w.search(archive.RingQuery{Query: q, Regions: []string{"r1"}, Limit: len(rare)}); !slices.Equal(ids, rare) || reads.Load() > 3000 {
			t.Errorf("it finds %d of %d traces with %d reads", len(ids), len(rare), reads.Load())
		}
		all := slices.Sorted(slices.Values(append(rare, remote...)))
		if found, ids := w.search(archive.RingQuery{Query: q}); !slices.Equal(ids, all) || !found.Complete {
			t.Errorf("with the calls from the other region it finds %d of %d traces, and says %q", len(ids), len(all), found.Notes)
		}
	})
}
