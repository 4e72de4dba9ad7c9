package edge

import (
	"errors"
	"testing"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/span/record"
)

var lastPosition = []*position.Position{{}}

func TestOnlyAProfileThatAnEarlyReleaseMayHaveTakenGoesToItsPartition(t *testing.T) {
	for name, c := range map[string]struct {
		receipt string
		end     time.Duration
		want    uint64
	}{
		"committed by 732badbd":     {"", 30 * time.Second, 2},
		"left unsealed by 732badbd": {"", 135 * time.Second, 2},
		"from after the upgrade":    {"", 4 * time.Minute, 1},
		"committed by c298602d":     {"receipt", 30 * time.Second, 1},
	} {
		profiles := []record.Profile{{End: int64(c.end), Route: 1, Unblanked: 2}}
		committed := []*position.Fingerprints{{Receipt: c.receipt, Files: make([]position.FingerprintFile, 1)}}
		if err := routeProfiles(profiles, &position.Snapshot{Positions: lastPosition, Fingerprints: committed}, position.Schedule{Window: time.Minute, Grace: 20 * time.Second}, nil); err != nil || profiles[0].Route != c.want {
			t.Errorf("one %s has the route %d", name, profiles[0].Route)
		}
	}
}

func TestAProfileOfAnEarlyReleasesBacklogGoesToItsPartition(t *testing.T) {
	snap := &position.Snapshot{State: &position.State{UnblankedUntil: int64(5 * time.Minute)}}
	for end, want := range map[time.Duration]uint64{0: 2, 4 * time.Minute: 2, time.Hour: 1} {
		profiles := []record.Profile{{End: int64(end), Route: 1, Unblanked: 2}}
		if err := routeProfiles(profiles, snap, position.Schedule{Window: time.Minute}, nil); err != nil || profiles[0].Route != want {
			t.Errorf("one that ends at %s has the route %d", end, profiles[0].Route)
		}
	}
}

// committedAt returns a window's record, whose one file has a profile and is of its partition alone.
func committedAt(t *testing.T, p record.Profile, receipt string) ([]*position.Fingerprints, lookUp) {
	x := dedup.NewIndex(nil)
	x.Add(shard.ProfileKey(p.Identity, p.End, p.Body), 0)
	content, file := x.Seal(0).Encode("file")
	data, err := content.Bytes()
	if err != nil {
		t.Fatal(err)
	}
	f := position.FingerprintFile{File: file}
	f.Partitions.Add(p.Partition())
	return []*position.Fingerprints{{Receipt: receipt, Files: []position.FingerprintFile{f}}}, func(f *dedup.File, k dedup.Key) (bool, error) {
		return dedup.NewFinder().Has(func(_ string, offset int64, size int) ([]byte, error) { return data[offset:][:size], nil }, f, k)
	}
}

// L87: c298602d has committed the backlog that 732badbd left, or has itself taken a profile just after 732badbd stopped.
func TestAProfileGoesToItsPartitionAcrossTwoUpgrades(t *testing.T) {
	for _, c := range []struct {
		first   uint64
		until   time.Duration
		receipt string
	}{{2, 0, ""}, {2, 0, "receipt"}, {1, 3 * time.Minute, "receipt"}} {
		first := c.first
		p := record.Profile{Identity: 7, End: int64(4 * time.Minute), Route: first}
		committed, has := committedAt(t, p, c.receipt)
		snap := &position.Snapshot{State: &position.State{UnblankedUntil: int64(c.until)}, Positions: lastPosition, Fingerprints: committed}
		p.Route, p.Unblanked = 1, 2
		profiles := []record.Profile{p, p}
		profiles[1].Identity++
		if err := routeProfiles(profiles, snap, position.Schedule{Window: time.Minute}, has); err != nil || profiles[0].Route != first || profiles[1].Route == first {
			t.Errorf("one that first had the route %d now has %d, and a new one %d: %v", first, profiles[0].Route, profiles[1].Route, err)
		}
	}
}

func TestAProfileWaitsWhileItsPartitionCannotBeKnown(t *testing.T) {
	p := record.Profile{Identity: 7, End: int64(4 * time.Minute), Route: 1, Unblanked: 2}
	committed, _ := committedAt(t, p, "receipt")
	away := func(*dedup.File, dedup.Key) (bool, error) { return false, errRouteAway }
	snap := &position.Snapshot{Positions: lastPosition, Fingerprints: committed}
	if err := routeProfiles([]record.Profile{p}, snap, position.Schedule{Window: time.Minute}, away); !errors.Is(err, errRouteAway) {
		t.Errorf("with its file away: %v", err)
	}
	const stopped = 3 * time.Minute // 732badbd did
	for since, want := range map[time.Duration]error{stopped: nil, stopped + time.Minute: errRoutePending} {
		restart := &position.Position{Since: int64(since), Time: int64(since + 30*time.Second)}
		snap := &position.Snapshot{State: &position.State{UnblankedUntil: int64(stopped)}, Positions: []*position.Position{restart}}
		if err := routeProfiles([]record.Profile{p}, snap, position.Schedule{Window: time.Minute}, nil); !errors.Is(err, want) {
			t.Errorf("after a stop at %s: %v", since, err)
		}
	}
}

// Y141: a sender that says no time is in every file. Its look-up ran out of time, so it was refused at every try.
func TestAProfileWithNoTimeIsRoutedWithFewReads(t *testing.T) {
	p := record.Profile{Identity: 7, Route: 1, Unblanked: 2}
	one, _ := committedAt(t, p, "receipt")
	for upgraded, most := range map[bool]int{false: 0, true: 3 * sureDigestFiles} {
		snap := &position.Snapshot{Positions: []*position.Position{{Accepting: 72 * time.Hour}}}
		for minute := range 2 * 24 * 60 {
			f := *one[0]
			if f.Window = int64(minute) * int64(time.Minute); !upgraded || minute > 1000 {
				f.Seal = position.Point{Term: 1, Time: 1}
			}
			snap.Fingerprints = append(snap.Fingerprints, &f)
		}
		asked := 0
		err := routeProfiles([]record.Profile{p}, snap, position.Schedule{Window: time.Minute}, func(*dedup.File, dedup.Key) (bool, error) { asked++; return false, nil })
		if err != nil || asked > most || upgraded && asked == 0 {
			t.Errorf("in a region that was upgraded (%v), it took %d look-ups: %v", upgraded, asked, err)
		}
	}
}

// A random clock puts every time into every file.
func TestAProfileIsSoughtFirstInTheOldFilesOfItsOwnTime(t *testing.T) {
	p := record.Profile{Identity: 7, End: int64(1000 * time.Minute), Route: 2}
	first, has := committedAt(t, p, "receipt")
	other, _ := committedAt(t, record.Profile{Identity: 8, End: p.End, Route: 2}, "receipt")
	snap := &position.Snapshot{Positions: []*position.Position{{Accepting: 72 * time.Hour}}}
	for minute := range int64(2000) {
		f := *other[0]
		if minute == 1003 {
			f = *first[0]
		}
		f.Window = minute * int64(time.Minute)
		snap.Fingerprints = append(snap.Fingerprints, &f)
	}
	p.Route, p.Unblanked = 1, 2
	profiles := []record.Profile{p}
	err := routeProfiles(profiles, snap, position.Schedule{Window: time.Minute}, func(f *dedup.File, k dedup.Key) (bool, error) {
		if f != &first[0].Files[0].File {
			return false, nil
		}
		return has(f, k)
	})
	if err != nil || profiles[0].Route != 2 {
		t.Errorf("it has the route %d: %v", profiles[0].Route, err)
	}
}

// L1028: 0ab53f81 chose the partition by the name that was left after dropping.
func TestAProfileOfAnExecutableGoesToThePartitionThatCountedIt(t *testing.T) {
	p := record.Profile{Service: "unknown_service", Identity: 7, End: int64(4 * time.Minute)}
	committed, has := committedAt(t, p, "receipt")
	for identity, want := range map[uint64]int{7: p.Partition(), 8: record.Profile{Route: 1}.Partition()} {
		profiles := []record.Profile{{Service: p.Service, Identity: identity, End: p.End, Route: 1}}
		if err := routeExecutables(profiles, &position.Snapshot{Positions: lastPosition, Fingerprints: committed}, has); err != nil || profiles[0].Partition() != want {
			t.Errorf("profile %d goes to partition %d, want %d: %v", identity, profiles[0].Partition(), want, err)
		}
	}
}
