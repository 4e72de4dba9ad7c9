package position

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/link/coverage"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// FingerprintsDir begins the names of stored fingerprint files, and of their receipts.
const FingerprintsDir = "fingerprints/"

// Fingerprints lists the files of the duplicate index for one committed window.
//
// They are young for the duplicate horizon, and are then kept whatever it costs. Old ones are kept while there is room.
type Fingerprints struct {
	Window    int64             `json:"window"`
	Accepting time.Duration     `json:"accepting"` // at the seal
	Newest    int64             `json:"newest"`    // the last window that the model has data for
	Files     []FingerprintFile `json:"files"`
	BadClocks []Reading         `json:"bad_clocks,omitempty"`
	// Reach is how long before Accepting the oldest data arrived, if the window
	// counted any that had waited.
	Reach time.Duration `json:"reach,omitempty"`
	// Receipt names the stored file from which this record can be made again, if etcd loses it.
	Receipt      string `json:"receipt,omitempty"`
	ReceiptBytes int64  `json:"receipt_bytes,omitempty"`
	// Coverage is the model's. Releases up to 1672ed94 have none.
	Coverage coverage.ID `json:"coverage,omitempty"`
	// Seal is the cut that sealed the window.
	Seal Point `json:"seal,omitzero"`
	// Original is the window, if the record was taken over from another history. Window is then only its place.
	Original int64 `json:"original,omitempty"`
	// Unversioned means that the window may have data that a release up to 0ab53f81 took.
	Unversioned bool `json:"unversioned,omitempty"`

	undated bool // the record is of version 1, which had neither Newest nor BadClocks
}

// FingerprintFile is one assignment's file.
type FingerprintFile struct {
	dedup.File
	Partitions record.PartitionSet `json:"partitions"`
}

// Of returns the window whose model has the data.
func (f *Fingerprints) Of() int64 { return cmp.Or(f.Original, f.Window) }

// Until is the last Accepting at which f is recent.
func (f *Fingerprints) Until() time.Duration { return f.Accepting + KeepFingerprints }

// Old reports whether f is past the duplicate horizon at a log position.
func (f *Fingerprints) Old(c *Position) bool { return c.Accepting > f.Until() }

// Legacy reports whether an earlier release wrote the files. Those answer only while they are young.
func (f *Fingerprints) Legacy() bool {
	return len(f.Files) > 0 && !slices.ContainsFunc(f.Files, func(file FingerprintFile) bool { return !file.Legacy() })
}

// Bytes is the size of the files, each counted once.
func (f *Fingerprints) Bytes() (n int64) {
	for i := range f.Files {
		n += f.Files[i].Size
	}
	return n + f.ReceiptBytes
}

// LatestEnd returns a time after which nothing in the files ends, of all that could be resent with a good clock while they are recent.
func (f *Fingerprints) LatestEnd(s Schedule) int64 {
	latest, good := s.End(f.Newest), s.End(f.Window)+int64(s.Grace+KeepFingerprints+span.MaxEarly)
	if f.undated {
		return good
	}
	for _, r := range f.BadClocks {
		if r.Ends.From <= good {
			latest = max(latest, r.Ends.To)
		}
	}
	return latest
}

// Recent returns the last of s.Fingerprints, which are within the duplicate horizon.
func (s *Snapshot) Recent() []*Fingerprints {
	all := s.Fingerprints
	return all[sort.Search(len(all), func(i int) bool { return s.Last() == nil || !all[i].Old(s.Last()) }):]
}

// OldBytes is the size of the other fingerprints, each counted once. They give way to whatever needs the room.
func (s *Snapshot) OldBytes() (n int64) {
	for _, f := range s.Fingerprints[:len(s.Fingerprints)-len(s.Recent())] {
		n += f.Bytes()
	}
	return n
}
