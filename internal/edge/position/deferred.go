package position

import (
	"tracefold/internal/link/coverage"
	"tracefold/internal/span/record"
)

// AsideDir begins the names of Aside files.
const AsideDir = "aside/"

// Deferred is a stored file of records that no model has yet, since they could not be
// checked for duplicates. The shards read it once they can.
type Deferred struct {
	Name       string              `json:"name"`
	Partitions record.PartitionSet `json:"partitions"` // whose records are still to be counted
	Arrivals   []int64             `json:"arrivals"`   // the earliest of the records', in each window
	Awaits     []string            `json:"awaits"`     // the fingerprint files that were away
	// Dropped is the keys that intake dropped from all of the records.
	Dropped []string `json:"dropped,omitempty"`
	Writers Writers  `json:"writers,omitzero"` // releases up to c298602d named none
	// Window and Coverage are of the model that set the records aside. Releases up to 1672ed94 have neither.
	Window   int64       `json:"window,omitempty"`
	Coverage coverage.ID `json:"coverage,omitempty"`
}

// Covered returns the range that stands for some partitions of f in a coverage.Record.
func (f *Deferred) Covered(partitions record.PartitionSet) coverage.Ranges {
	var all []coverage.Range
	for p := range record.Partitions {
		if partitions.Has(p) && f.Partitions.Has(p) {
			all = append(all, coverage.Range{Segment: f.Name, From: int64(p), To: int64(p + 1)})
		}
	}
	return coverage.Union(all)
}

// CountsOnly names the services that keep only counts and percentiles, as the model's code
// failed on their data. It binds the assignments that are issued with it or later.
type CountsOnly struct {
	Window   int64    `json:"window"`             // the last to which it applies
	Services []uint64 `json:"services,omitempty"` // their hashes; none stands for all
	Round    int      `json:"round,omitempty"`    // how many times assignments were replaced for it
	Whole    bool     `json:"whole,omitempty"`    // in every assignment, all services are counts-only
}
