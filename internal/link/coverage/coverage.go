// Package coverage describes which bytes of a region's log a model has counted.
//
// A region that is restored, or that loses etcd's data, cannot know what the center has of its segments. And a model has no
// span ids, so the center cannot take duplicates out of one. So every model comes with a Record, and the center counts no two
// models that may share a span. The region asks for those records, and reads the rest of its segments.
// See docs/internals/recovery.md.
package coverage

import (
	"crypto/rand"
	"encoding/json"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
)

// ID names one attempt at a commit, and so one model.
type ID string

// NewID returns one with 100 random bits.
func NewID() ID { return ID(rand.Text()[:20]) }

// Record is what one model has of the log. It never changes.
type Record struct {
	ID ID `json:"id"`
	// Took has every span and profile that the model counted, set aside, or dropped as a duplicate. The same frames may have others too.
	Took Ranges `json:"took,omitempty"`
	// Whole is the ranges of which it left nothing, apart from what the Skipped models have.
	Whole Ranges `json:"whole,omitempty"`
	// Skipped has the models whose spans it passed over, each with the part of Whole in which it did.
	Skipped map[ID]Ranges `json:"skipped,omitempty"`
	// Leaned has the models whose fingerprints may have made it drop a span. It lists only those that might not count.
	Leaned []ID `json:"leaned,omitempty"`
	// Detail tells a shard exactly which runs of those frames the model has. The center only keeps it.
	Detail json.RawMessage `json:"detail,omitempty"`
}

// Conflicts reports whether two models may share a span: they took from the same frames, and neither passed over the other.
func (r *Record) Conflicts(other *Record) bool {
	_, skipped := r.Skipped[other.ID]
	_, wasSkipped := other.Skipped[r.ID]
	return r.ID != other.ID && !skipped && !wasSkipped && r.Took.Overlaps(other.Took)
}

// settles returns the ranges of which r shows that every span is counted, provided that r is.
func (r *Record) settles(counts func(ID) bool) Ranges {
	for _, id := range r.Leaned {
		if !counts(id) {
			return nil
		}
	}
	whole := r.Whole
	for id, ranges := range r.Skipped {
		if !counts(id) {
			whole = whole.Without(ranges)
		}
	}
	return whole
}

var (
	format           = codec.Format{Name: "record of a model's coverage", Magic: "TFCV", Version: 1}
	encoder, decoder = codec.ZstdWith(zstd.SpeedBetterCompression, 1<<16, 64<<20, words)
)

// words is a dictionary for zstd, since a quiet window's record would otherwise be larger than its sums. It is part of the format, and must not follow the fields.
const words = `{"id":"","took":[{"segment":"","from":0,"to":}],"whole":[{"segment":"","from":0,"to":}],"skipped":{"":[{"segment":"}]},"leaned":["` +
	`"detail":[{"id":"","window":0000000000,"end":0000000000,"skipped":[""],"whole":[{"segment":"","from":0,"to":}],"partly":[{"segment":"","from":0,"to":},{"segment":"` +
	`}],"tenures":[{"partitions":[18446744073709551615,2097151,0,0],"choice":{"left":[null,null],"taken":null}},` +
	`{"partitions":[0,18446744073707454464,4398046511103,0],"choice":{"left":[null,null],"taken":null}},` +
	`{"partitions":[0,0,18446739675663040512,18446744073709551615],"choice":{"left":[null,null],"taken":null}}]},{"id":"`

// Encode returns the form in which r is stored and shipped.
func (r *Record) Encode() []byte {
	text, _ := json.Marshal(r) // its Detail is valid
	return format.Wrap(nil, encoder.EncodeAll(text, nil))
}

// Decode reads what Encode wrote.
func Decode(b []byte) (*Record, error) {
	text, err := format.Unwrap(b)
	if err == nil {
		text, err = decoder.DecodeAll(text, nil)
	}
	if err != nil {
		return nil, err
	}
	r := new(Record)
	if err := json.Unmarshal(text, r); err != nil {
		return nil, err
	}
	return r, nil
}

// Question is what a region asks the center when it cannot be sure what is counted.
type Question struct {
	Ranges Ranges `json:"ranges"` // that it may yet read
	Models []ID   `json:"models"` // that it relies on, and that have left its spool
	Have   []ID   `json:"have"`   // the records that it passes over already
}

// Standing is what the center has made of a model.
type Standing string

// The standings.
const (
	Unknown Standing = ""        // the center does not have the model
	Counted Standing = "counted" // it adds to every answer
	Refused Standing = "refused" // it conflicts with a model that counts
	Settled Standing = "settled" // it does not count, but other models have all its spans
)

// MostAnswerBytes is the size of Detail at which an Answer takes no more records.
const MostAnswerBytes = 8 << 20

// Answer is the center's reply to a Question.
type Answer struct {
	// Recovering means that the center has stored models that it has yet to apply, so a later answer may list more.
	Recovering bool `json:"recovering,omitempty"`
	// More means that Records had no room for all. The region learns these, and asks again.
	More bool `json:"more,omitempty"`
	// Since is the time from which the answer is complete. Data that arrived earlier may be in models that have no record.
	Since     time.Time       `json:"since,omitzero"`
	Standings map[ID]Standing `json:"standings,omitempty"`
	// Records has the other models that count, and took any of the ranges.
	Records []*Record `json:"records,omitempty"`
}
