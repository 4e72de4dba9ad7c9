package search

import (
	"math"
	"slices"
	"time"

	"tracefold/internal/span/cost"
	"tracefold/internal/span/exact"
)

// Task is one thing that the center asks of a region for a search. A region does nothing between tasks, so a search
// ends when the center stops asking. It is sent in exact.Asks, and answered by a Report on RouteReport.
type Task struct {
	Estimate *Sought `json:",omitempty"` // how common is each of its sets?
	Step     *Step   `json:",omitempty"`
	Fetch    *Fetch  `json:",omitempty"`
	Count    *Count  `json:",omitempty"`

	Weigh *cost.Weighing `json:",omitempty"`
}

// RouteReport is the call on the link's lane that carries a Report and its pieces.
const RouteReport = "real/report"

// Step asks a region to go on with a search, or to begin it.
type Step struct {
	Sought
	Search uint64        // the same in all its steps
	Leads  Sets          // the same in all its steps and regions
	Want   int           // the step ends once it has so many traces
	Within time.Duration // or after about this long
}

// Fetch asks a region for its spans of some traces.
type Fetch struct {
	Search   uint64
	IDs      []byte // 16 bytes each, at most MaxFetch
	From, To int64  // of their arrival
}

// FetchOf returns the fetch for the traces of some hits. It looks as far from them as an exemplar is followed.
func (s Step) FetchOf(hits []exact.Piece) Fetch {
	f := Fetch{Search: s.Search, From: math.MaxInt64}
	for _, hit := range hits {
		f.IDs = append(f.IDs, hit.Trace[:]...)
		f.From, f.To = min(f.From, hit.Arrived-int64(exact.FollowFor)), max(f.To, hit.Arrived+int64(exact.FollowFor))
	}
	return f
}

// TooLarge returns the gap for a hit whose trace does not match with those of its spans that could be fetched.
func TooLarge(hit exact.Piece) exact.Gap {
	return exact.Gap{From: hit.Arrived, To: hit.Arrived, Why: "trace " + hit.Trace.String() + " may match, but is too large to check"}
}

// maxDoubts is how many gaps AddDoubts lets a list have. The last then stands for all others.
const maxDoubts = 16

// AddDoubts adds to a list those of some gaps in which spans of a hit's trace may have arrived. It is for
// a hit that was found not to match. Each reason is listed once, for the time of all the hits that it concerns.
func AddDoubts(list []exact.Gap, hit exact.Piece, gaps ...exact.Gap) []exact.Gap {
	for _, l := range gaps {
		if !l.Touches(hit.Arrived-int64(exact.Lag), hit.Arrived) {
			continue
		}
		i := slices.IndexFunc(list, func(other exact.Gap) bool { return other.Why == l.Why })
		if i < 0 && len(list) < maxDoubts {
			i, list = len(list), append(list, exact.Gap{From: hit.Arrived, To: hit.Arrived, Why: l.Why})
		} else if i < 0 {
			i, list[len(list)-1].Why = len(list)-1, "more traces may match, but could not be checked"
		}
		list[i].From, list[i].To = min(list[i].From, hit.Arrived), max(list[i].To, hit.Arrived)
	}
	return list
}

// Searched is a time of arrival, after Since and up to Until, of which every request has been searched.
// A region searches back from Settled, and apart from that the few seconds after it.
type Searched struct{ Since, Settled, Until int64 }

// Lacks shortens the time, as something that arrived then has yet to be searched.
func (s *Searched) Lacks(arrival int64) {
	if arrival > s.Settled {
		s.Until = s.Settled
	} else {
		s.Since = max(s.Since, arrival)
	}
}

// MaxFetch is the most traces in a Fetch, and in the Report of a Step.
const MaxFetch = 128

// Report heads the answer to a Task. After a Step, each piece stands for one trace, and has the span that led to it unless that is very large.
type Report struct {
	Number uint64 // of the task
	// Gaps are the times of arrival that were not searched. The first starts at zero, and ends at the reach of the region's rings.
	Gaps []exact.Gap `json:"Lapses"`

	Common []int64 `json:",omitempty"` // for each set, about how many requests have a span in it

	Sure     int      `json:",omitempty"` // the traces of the first so many pieces match; the others may, with other regions' spans
	Searched Searched `json:",omitzero"`  // and reported
	Done     bool     `json:",omitempty"` // there is no more to search
	Dropped  []string `json:",omitempty"` // as in Program
	Failure  string   `json:",omitempty"` // why the task was not done
}
