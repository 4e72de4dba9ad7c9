package sums

import (
	"encoding/binary"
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
	pile := sum[key]
	if pile == nil {
		pile = &profileAccumulator{stacks.NewMerger(), from, to}
		sum[key] = pile
	}
	pile.Add(p.Service, p.Series)
	pile.from = min(pile.from, from)
	pile.to = max(pile.to, to)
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
	for _, pile := range sum {
		n += pile.Bytes()
	}
	return n
}

// Finish returns a few profiles that add up to all that was added.
func (sum ProfileSum) Finish() (all []Profile) {
	for _, pile := range sum {
		pile.Sums(func(service string, s *stacks.Series) {
			all = append(all, Profile{service, time.UnixMilli(pile.from).UTC(), time.UnixMilli(pile.to).UTC(), s})
		})
	}
	return all
}

// RollUpProfiles is RollUp for the table Profiles alone. A source is a model, or an earlier roll-up of profiles.
func RollUpProfiles(sources []Source, start time.Time) (File, error) {
	adders := map[string][]func(ProfileSum) error{} // by service
	for _, s := range sources {
		if err := s.profiles(func(service string, add func(ProfileSum) error) { adders[service] = append(adders[service], add) }); err != nil {
			return File{}, err
		}
	}
	w := newWriter(start)
	for service, adders := range adders {
		sum := ProfileSum{}
		for _, add := range adders {
			if err := add(sum); err != nil {
				return File{}, err
			}
		}
		for _, p := range sum.Finish() {
			rows := &w.rowsOf(service)[Profiles]
			*rows = stacks.AppendSeries(binary.AppendVarint(binary.AppendVarint(*rows, p.From.UnixMilli()), p.To.UnixMilli()), p.Series)
		}
	}
	return w.finish(), nil
}

// profiles calls found once for each service that the source has profiles of.
func (s Source) profiles(found func(service string, add func(ProfileSum) error)) error {
	if s.Model != nil {
		seen := map[string]bool{}
		return s.Model.ProfileTotals("", func(service string, window time.Time, _ *stacks.Series) {
			if s.Keep(window) && !seen[service] {
				seen[service] = true
				found(service, func(sum ProfileSum) error { return sum.AddModel(s.Model, service, s.Keep) })
			}
		})
	}
	x, err := s.index()
	for i := 0; err == nil && i < x.Len(); i++ {
		var rows []byte
		rows, err = Unpack(s.Data[x.Offset(Profiles, i):x.Offset(Profiles, i+1)])
		found(x.Service(i), func(sum ProfileSum) error { return sum.AddRows(x.Service(i), rows, nil) })
	}
	return err
}
