package position

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/segment"
	"tracefold/internal/link/coverage"
)

// Records of version 1 are converted as they are read. The first leader
// stores the converted State when it gives out the partitions.

func (s *State) decode(value []byte) error {
	record := struct {
		*State
		Doubts map[segment.ID]struct {
			From   int64  `json:"from"`
			Unread *int64 `json:"unread"`
		} `json:"doubts"`
	}{State: s}
	if err := format.UnwrapJSON(value, &record); err != nil || codec.VersionOf(value) > 1 {
		return err
	}
	s.Forgotten, s.Skipped = s.Next-int64(KeepFingerprints), map[segment.ID]UnreadRange{}
	for id, d := range record.Doubts {
		if d.Unread != nil { // any other is UnknownLength in the log positions, or is about to be read
			s.Skipped[id] = UnreadRange{From: *d.Unread, Since: d.From}
		}
	}
	return nil
}

func (c *Position) decode(value []byte) error {
	record := struct {
		*Position
		Down time.Duration `json:"down"`
	}{Position: c}
	c.unblanked, c.firstBlanked, c.unversioned = codec.VersionOf(value) <= 3, codec.VersionOf(value) == 4, codec.VersionOf(value) <= lastUnversioned
	if err := format.UnwrapJSON(value, &record); err != nil || codec.VersionOf(value) > 1 {
		return err
	}
	c.Up, c.Proven = []Period{{c.Since + int64(record.Down), c.Time}}, c.Time
	return nil
}

// UnblankedUntil returns the time of the last cut that a release up to 732badbd made, or 0. Those blanked no credentials.
func (s *Snapshot) UnblankedUntil() (last int64) {
	if s.State != nil {
		last = s.State.UnblankedUntil
	}
	for _, c := range s.Positions {
		if c.unblanked {
			last = c.Time
		}
	}
	return last
}

// HasFirstBlanked reports whether any log position that is not committed was made by c298602d, the first release to blank credentials.
func (s *Snapshot) HasFirstBlanked() bool {
	return slices.ContainsFunc(s.Positions, func(c *Position) bool { return c.firstBlanked })
}

// lastUnversioned is the version of the records of 0ab53f81, the last release without a group version.
const lastUnversioned = 6

// Unversioned reports whether a release up to 0ab53f81 made c.
func (c *Position) Unversioned() bool { return c.unversioned }

// FollowsUnversioned reports whether a release up to 0ab53f81 ran the region within the duplicate horizon.
func (s *Snapshot) FollowsUnversioned() bool {
	return slices.ContainsFunc(s.Positions, (*Position).Unversioned) || slices.ContainsFunc(s.Recent(), func(f *Fingerprints) bool { return f.Unversioned })
}

func (f *Fingerprints) decode(value []byte) error {
	err := format.UnwrapJSON(value, f)
	f.Newest, f.undated = max(f.Newest, f.Window), codec.VersionOf(value) == 1
	f.Unversioned = f.Unversioned || codec.VersionOf(value) <= lastUnversioned
	return err
}

// legacyID begins the ID of a Consumed from a release up to 1672ed94, which gave them none.
const legacyID = "window "

// Legacy reports whether such a release made c. The center has no record of its model's coverage.
func (c *Consumed) Legacy() bool { return strings.HasPrefix(string(c.ID), legacyID) }

func (c *Consumed) decode(value []byte) error {
	if err := format.UnwrapJSON(value, c); err != nil || c.ID != "" {
		return err
	}
	c.ID = coverage.ID(fmt.Sprint(legacyID, c.Window))
	for i := range c.Tenures { // it does not say whether a choice was left out
		c.Tenures[i].Vague = true
	}
	return nil
}
