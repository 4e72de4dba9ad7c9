package position

import (
	"testing"
	"time"

	"tracefold/internal/base/codec"
)

func TestTheLatestEndOfAReleasesFingerprints(t *testing.T) {
	const minute = int64(time.Minute)
	early := func(at int64) []Reading { return []Reading{{Ends: Period{at * minute, at * minute}}} }
	for name, c := range map[string]struct {
		version byte
		stored  Fingerprints
		minutes int64
	}{
		"good clocks":            {2, Fingerprints{}, 1},
		"a fast clock":           {2, Fingerprints{Newest: 5 * minute}, 6},
		"one that is too fast":   {2, Fingerprints{BadClocks: early(20)}, 20},
		"one that stays bad":     {2, Fingerprints{BadClocks: early(600)}, 1},
		"a record that has none": {1, Fingerprints{}, 27},
	} {
		var f Fingerprints
		err := f.decode(codec.Format{Magic: format.Magic, Version: c.version}.WrapJSON(c.stored))
		if got := f.LatestEnd(Schedule{Window: time.Minute}); err != nil || got != c.minutes*minute {
			t.Errorf("%s: %v, %v", name, time.Duration(got), err)
		}
	}
}
