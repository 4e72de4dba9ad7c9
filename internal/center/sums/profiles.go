package sums

import (
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

// Profile is the sum of some of a service's profiles of one type and version.
type Profile struct {
	Service  string
	From, To time.Time // the outermost windows
	*stacks.Series
}

// ProfileSum adds up profiles by service, type and version.
type ProfileSum map[profileKey]*profileAccumulator

type profileKey struct{ service, typ, version string }

type profileAccumulator struct {
	*stacks.Merger
	from, to int64 // in Unix milliseconds
}

// Add adds a profile, and does not change it.
func (sum ProfileSum) Add(p Profile) {
	key, from, to := profileKey{p.Service, p.Type, p.Version}, p.From.UnixMilli(), p.To.UnixMilli()
	accumulator := sum[key]
	if accumulator == nil {
		accumulator = &profileAccumulator{stacks.NewMerger(), from, to}
		sum[key] = accumulator
	}
	accumulator.Add(p.Service, p.Series)
	accumulator.from = min(accumulator.from, from)
	accumulator.to = max(accumulator.to, to)
}

// AddModel adds a model's profiles of a service, or of all if that is empty, in the windows that are to be kept.
func (sum ProfileSum) AddModel(m *model.Model, service string, keep func(window time.Time) bool) error {
	return m.Profiles(service, func(service string, window time.Time, s *stacks.Series) {
		if keep(window) {
			sum.Add(Profile{service, window, window.Add(m.Summary().Window), s})
		}
	})
}

// AddRows adds what Unpack made of a service's block in the table Profiles, without the versions that have been dropped.
func (sum ProfileSum) AddRows(service string, rows []byte, dropped span.Dropped) error {
	in := codec.NewReader(rows)
	for in.Len() > 0 {
		if p := (Profile{service, time.UnixMilli(in.Varint()), time.UnixMilli(in.Varint()), stacks.ReadSeries(in)}); p.Series != nil {
			p.Series = model.SeriesWithout(dropped, p.From, p.Series)
			sum.Add(p)
		}
	}
	return in.Err()
}

// Bytes is about the memory that the sum takes.
func (sum ProfileSum) Bytes() (n int64) {
	for _, accumulator := range sum {
		n += accumulator.Bytes()
	}
	return n
}

// Finish returns a few profiles that add up to all that was added.
func (sum ProfileSum) Finish() (all []Profile) {
	for _, accumulator := range sum {
		accumulator.Sums(func(service string, s *stacks.Series) {
			all = append(all, Profile{service, time.UnixMilli(accumulator.from).UTC(), time.UnixMilli(accumulator.to).UTC(), s})
		})
	}
	return all
}
