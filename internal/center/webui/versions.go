package webui

import (
	"maps"
	"slices"

	"tracefold/internal/span"
)

// The smallest sums tell versions apart. So a canary is judged by its own series, however little it moves its service.

// versionReading is the reading of one of the versions that a subject has in a window.
type versionReading struct {
	version                 string
	count, errors, received float32
}

// versionsOf adds a point to the readings of its subject and window.
func versionsOf(all []versionReading, p *point) []versionReading {
	version := p.Dimensions.Value(span.DimVersion)
	i := slices.IndexFunc(all, func(r versionReading) bool { return r.version == version })
	if i < 0 {
		i, all = len(all), append(all, versionReading{version: version})
	}
	r := &all[i]
	r.count, r.errors, r.received = r.count+float32(p.Count), r.errors+float32(p.Errors), r.received+float32(p.received)
	return all
}

// addVersions takes the readings of one of a track's windows.
func (t *track) addVersions(window int, readings []versionReading) {
	for _, r := range readings {
		if t.versions == nil {
			t.versions = map[string]samples{}
		}
		if r.version != "" && r.received > 0 {
			t.versions[r.version] = append(t.versions[r.version], sample{window: window, value: float64(r.errors / max(r.count, 1)), weight: float64(r.received)})
		}
	}
}

// blameVersions adds a finding for each version that has begun to fail, at a time for which the track has no rise in errors.
func (t *track) blameVersions() {
	if len(t.versions) == 0 {
		return
	}
	errors := &measures[0]
	usual, _ := errors.samples(t).mean()
	for _, version := range slices.Sorted(maps.Keys(t.versions)) {
		own := t.versions[version]
		from, to := above(own, moreErrors.ratio*usual+moreErrors.difference)
		if from == to {
			continue
		}
		high, _ := own[from:to].mean()
		from, to = above(own, (usual+high)/2)
		if high, weight := own[from:to].mean(); (high-usual)*weight < leastEvidence*t.burstSize(0) {
			continue
		}
		guess := finding{track: t, measure: errors, first: own[from].window}
		guess.lastsThrough(own[to-1].window)
		known := func(f finding) bool { return f.Measure == errorShare && f.overlaps(guess) }
		if !slices.ContainsFunc(t.found, known) && guess.blame(cause{span.DimVersion, version}, own) {
			t.adopt(guess)
		}
	}
}
