package model

import (
	"fmt"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

// AddProfile adds a body made by stacks.Compact, in the window of end (Unix nanoseconds).
func (f *Fitter) AddProfile(body []byte, end int64) error { return f.AddLabelledProfile(body, end, 0) }

// versionLabelsAt is the bit of a service's marks from which they have the stacks.VersionLabels of its profiles.
const versionLabelsAt = 13

// AddLabelledProfile is AddProfile for a caller that knows which label gave the profile its version. Without then spares
// the service's versions if only another such label is dropped. With no labels, any of them may have given it.
func (f *Fitter) AddLabelledProfile(body []byte, end int64, labels stacks.VersionLabels) error {
	return f.addProfile(body, end, labels, false)
}

// CountProfile is AddLabelledProfile for a profile of which only the totals are kept.
func (f *Fitter) CountProfile(body []byte, end int64, labels stacks.VersionLabels) error {
	return f.addProfile(body, end, labels, true)
}

func (f *Fitter) addProfile(body []byte, end int64, labels stacks.VersionLabels, totalsOnly bool) error {
	service, err := stacks.ServiceOf(body)
	if err == nil {
		op := span.NewOp(service, "", 0)
		owner := f.names.Owner(op)
		if f.atHand = op.ServiceHash; labels == 0 && stacks.HasVersion(body) {
			labels = stacks.AnyVersionLabel
		}
		owner.Marks |= uint16(labels) << versionLabelsAt
		if f.stacks.TotalsOnly = isCountsOnly(f.CountsOnly, op.ServiceHash); f.stacks.TotalsOnly {
			owner.Marks |= markCountsOnly
		} else if f.stacks.TotalsOnly = totalsOnly; totalsOnly {
			owner.Marks |= markTotals
		}
		err = f.stacks.Add(owner.Name, windowOf(end, f.cfg.Window), body)
		f.atHand = 0
	}
	if err != nil {
		return fmt.Errorf("add a profile: %w", err)
	}
	return nil
}

// Profiles calls fn for each series of profiles of a service, or of all services if it is empty. fn may keep it.
func (m *Model) Profiles(service string, fn func(service string, window time.Time, series *stacks.Series)) error {
	return m.eachSeries(service, (*Service).profiles, fn)
}

// ProfileTotals is Profiles without the stacks, which is much quicker.
func (m *Model) ProfileTotals(service string, fn func(service string, window time.Time, series *stacks.Series)) error {
	return m.eachSeries(service, func(s *Service) ([]*stacks.Series, error) {
		data, err := m.load(s.stackBlob)
		if err != nil {
			return nil, err
		}
		return stacks.Totals(data)
	}, fn)
}

// ProfiledServices returns the names of the services that have profiles. It reads none of those.
func (m *Model) ProfiledServices() (names []string, _ error) {
	for s, err := range m.services("") {
		if err != nil {
			return nil, err
		} else if s.stackBlob.size > 0 {
			names = append(names, s.Name)
		}
	}
	return names, nil
}

func (m *Model) eachSeries(service string, read func(*Service) ([]*stacks.Series, error), fn func(string, time.Time, *stacks.Series)) error {
	for s, err := range m.services(service) {
		var series []*stacks.Series
		if err == nil && s.stackBlob.size > 0 {
			series, err = read(s)
		}
		if err != nil {
			return err
		}
		for _, one := range series {
			fn(s.Shown(), m.Start(one.Window), SeriesWithout(m.hidden.dropped, m.hidden.start, one))
		}
	}
	return nil
}

// largeProfile is the size of a service's coded stacks from which the query index has
// them too. Busy services, whose stacks are whole, are above it.
const largeProfile = 4 << 10

func (s *Service) profiles() ([]*stacks.Series, error) {
	m := s.model
	if s.stackBlob.size < largeProfile || m.bare == m.size || m.usage != nil {
		return s.decodeProfiles()
	}
	x, err := m.openQueryIndex()
	if err != nil {
		return nil, err
	}
	at, ok := x.profiles[s.Name]
	if !ok {
		return s.decodeProfiles()
	}
	b, err := x.load(at)
	if err != nil {
		return nil, err
	}
	var all []*stacks.Series
	in := codec.NewReader(b)
	for in.Len() > 0 {
		all = append(all, stacks.ReadSeries(in))
	}
	return all, in.Err()
}

// quickProfiles is a service's series as the query index holds them.
type quickProfiles struct {
	service string
	series  []byte
}

func (m *Model) largeProfiles() (all []quickProfiles, _ error) {
	for s, err := range m.services("") {
		if err != nil {
			return nil, err
		}
		if s.stackBlob.size < largeProfile {
			continue
		}
		series, err := s.decodeProfiles()
		if err != nil {
			continue // only queries for these profiles should fail
		}
		p := quickProfiles{service: s.Name}
		for _, one := range series {
			p.series = stacks.AppendSeries(p.series, one)
		}
		all = append(all, p)
	}
	return all, nil
}

func (s *Service) decodeProfiles() ([]*stacks.Series, error) {
	symbols, err := s.model.load(s.symbolBlob)
	if err != nil {
		return nil, err
	}
	data, err := s.model.load(s.stackBlob)
	if err != nil {
		return nil, err
	}
	return stacks.Decode(symbols, data, s.model.usage)
}

// PrepareProfiles does the seal's work on the profiles of a share of the services, from 0 to 1, and passes over
// those that earlier calls took. It changes no result. Call it about once a second: while profiles still come, it waits, as its work would be lost.
func (f *Fitter) PrepareProfiles(share float64) {
	if !f.stacks.Settled() {
		return
	}
	for all := f.names.Services; float64(f.prepared) < min(share, 1)*float64(len(all)); f.prepared++ {
		f.atHand = all[f.prepared].Hash
		f.stacks.Prepare(all[f.prepared].Name)
	}
	f.atHand = 0
}
