package dedup

import (
	"math/rand/v2"
	"testing"

	"tracefold/internal/span"
)

// Some of them lie on each side of a block's end.
func TestFingerprintsWithOneHashStayApart(t *testing.T) {
	for name, keyOf := range map[string]func(hash uint64, check uint16) Key{
		"spans":    func(hash uint64, check uint16) Key { return SpanKey(0, span.Fingerprint{Hash: hash, Check: check}) },
		"profiles": func(hash uint64, check uint16) Key { return ProfileKey(0, uint64(check), hash) },
	} {
		for _, mostProfiles := range []int{0, 1 << 20} {
			d := disk{}
			x := NewIndex(d.read)
			expect := func(want Verdict, checks ...uint16) {
				t.Helper()
				for hash := range uint64(blockEntries) {
					for _, check := range checks {
						if got := x.Add(keyOf(hash+1, check), 0); got != want {
							t.Fatalf("%s: hash %d with check %d is %v", name, hash+1, check, got)
						}
					}
				}
			}
			expect(New, 1, 2, 3)
			expect(Duplicate, 1, 2, 3)
			sealed := x.Seal(0)
			sealed.MostProfiles = mostProfiles
			x.SetFiles(1, []File{d.save(sealed)})
			expect(Duplicate, 1, 2, 3)
			expect(New, 4)
		}
	}
}

// oldFiles returns an index with a file for each of so many minutes, all past their horizon at an arrival of 1.
func oldFiles(minutes int64, keys func(minute int64) []Key) (x *Index, reads *int) {
	d, reads := disk{}, new(int)
	var files []File
	for minute := range minutes {
		x = NewIndex(nil)
		for _, k := range keys(minute) {
			x.Add(k, 0)
		}
		files = append(files, d.save(x.Seal(minute)))
		files[minute].Old = true
	}
	x = NewIndex(func(name string, offset int64, size int) ([]byte, error) { *reads++; return d.read(name, offset, size) })
	x.SetFiles(minutes, files)
	return x, reads
}

func TestADayOfFilesCostsReadsOnlyForLateData(t *testing.T) {
	const day = 24 * 60
	keys := func(minute int64) (list []Key) {
		for end := minute * 60e9; end < (minute+1)*60e9; end += 1e9 {
			list = append(list, key(TickOf(end), uint64(end)), key(TickOf(end-1000*3600e9), uint64(end)), ProfileKey(end, 0, uint64(end)))
		}
		return list
	}
	x, reads := oldFiles(day, keys)
	for _, k := range keys(day + 1) {
		if x.Add(k, 1) != New || *reads > 0 {
			t.Fatalf("fresh data cost %d reads", *reads)
		}
	}
	for _, k := range keys(3) {
		if x.Add(k, 1) != Duplicate {
			t.Fatalf("%v is forgotten", k)
		}
	}
	if doubts := x.Seal(day).Doubts; *reads > 50 || doubts.Failure != nil {
		t.Errorf("a minute of resends cost %d reads, and left %+v", *reads, doubts)
	}
}

func TestADuplicateIsFoundAnywhereInADayOfLateSpans(t *testing.T) {
	const day = 24 * 60
	x, _ := oldFiles(day, func(minute int64) []Key { return []Key{key(7, uint64(minute+1))} })
	for minute := range uint64(day) {
		if x.Add(key(7, minute+1), 1) != Duplicate {
			t.Fatalf("that of minute %d is forgotten", minute)
		}
	}
	if x.Add(key(7, 2*day), 1) != New || x.Seal(day).Failure != nil {
		t.Error("a late span that comes once is in doubt")
	}
}

func TestAClockThatStandsStillCostsBoundedReads(t *testing.T) {
	const files = 3 * cachedBlocks
	x, reads := oldFiles(files, func(minute int64) []Key { return []Key{key(7, uint64(minute+1))} })
	if x.Add(key(7, 2*files), 1) != New || *reads > 2*files {
		t.Errorf("the first cost %d reads, which is more than each directory and block", *reads)
	}
	*reads = 0
	for hash := range uint64(files) {
		if x.Add(key(7, 2*files+1+hash), 1) != New || *reads > 0 {
			t.Fatalf("the next cost %d reads", *reads)
		}
	}
	for minute := range uint64(files) {
		if *reads = 0; x.Add(key(7, minute+1), 1) != Duplicate || *reads > 1 {
			t.Fatalf("that of minute %d is forgotten, or cost %d reads", minute, *reads)
		}
	}
}

func TestTicksKeepAllThatWereAdded(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var ticks Ticks
	var added []Tick
	for range 2000 {
		added = append(added, Tick(rng.Uint32()>>rng.IntN(32)))
		ticks = ticks.add(added[len(added)-1])
		for _, tick := range added {
			if _, found := ticks.find(tick); !found || len(ticks) > 16 {
				t.Fatalf("%d in %v", tick, ticks)
			}
		}
	}
}
