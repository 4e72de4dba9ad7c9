package position

import (
	"slices"

	"tracefold/internal/link/spool"
)

// Writers is whose segments some data came from. The center tells by that whether two models may hold the same data.
type Writers struct {
	Names   []string       `json:"names"`
	Stamps  []spool.Stamps `json:"stamps,omitempty"` // by name; releases up to c298602d kept none
	Arrived int64          `json:"arrived"`          // the earliest that any of that data can have arrived
}

// Add joins other to w. The names stay in order.
func (w *Writers) Add(other Writers) {
	if len(other.Names) > 0 && (len(w.Names) == 0 || other.Arrived < w.Arrived) {
		w.Arrived = other.Arrived
	}
	for j, name := range other.Names {
		stamps := spool.StampsAt(other.Stamps, j)
		if i, found := slices.BinarySearch(w.Names, name); found {
			w.Stamps[i] = w.Stamps[i].Join(stamps)
		} else {
			w.Names, w.Stamps = slices.Insert(w.Names, i, name), slices.Insert(w.Stamps, i, stamps)
		}
	}
}

// Replayed says which windows take recovered segments that are too old for the center's coverage, such as those of 1672ed94. The center then guesses
// whether it has counted them, and may keep the whole new model out of earlier windows. So the late data of all other writers waits for a later window.
type Replayed struct {
	Before  int64    `json:"before"` // the first window that takes none
	Writers []string `json:"writers"`
}
