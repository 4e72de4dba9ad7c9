package position

import "tracefold/internal/span/record"

// Deferred is a stored file of records that no model has yet, since they could not be
// checked for duplicates. The shards read it once they can.
type Deferred struct {
	Name       string              `json:"name"`
	Partitions record.PartitionSet `json:"partitions"`        // whose records are still to be counted
	Arrivals   []int64             `json:"arrivals"`          // the earliest of the records', in each window
	Awaits     []string            `json:"awaits"`            // the fingerprint files that were away
	Writers    []string            `json:"writers,omitempty"` // of the segments that the records came from; releases up to 732badbd named none
	// Dropped is the keys that intake dropped from all of the records.
	Dropped []string `json:"dropped,omitempty"`
}

// Replayed says which windows hold recovered segments for which the region may lack the fingerprints. The center counts
// no late spans of such a model, since it may have counted them before. So the shards set the late spans of all other
// writers aside, for a model that replays nothing. It binds the assignments that are issued with it or later.
type Replayed struct {
	Before  int64    `json:"before"`  // the first window that has none of those segments
	Writers []string `json:"writers"` // theirs, in order
}

// CountsOnly names the services that keep only counts and percentiles, as the model's code
// failed on their data. It binds the assignments that are issued with it or later.
type CountsOnly struct {
	Window   int64    `json:"window"`             // the last to which it applies
	Services []uint64 `json:"services,omitempty"` // their hashes; none stands for all
	Round    int      `json:"round,omitempty"`    // how many times assignments were replaced for it
	Whole    bool     `json:"whole,omitempty"`    // in every assignment, all services are counts-only
}
