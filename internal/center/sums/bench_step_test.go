package sums

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/model/stitch"
	"tracefold/internal/testenv"
)

var endsDir = flag.String("ends", "", "the directory in which BenchmarkJoins of package ledger has run, for two regions at the full rate")

// rekeyed returns a list in which only the keys of a share, from 0 to 10, still match anything.
func rekeyed(b *testing.B, list []byte, share uint64) []byte {
	w := new(listWriter)
	l, err := openList(int64(len(list)), InMemory(list))
	if err != nil || w.copy(l) != nil {
		b.Fatal("a list cannot be read: ", err)
	}
	for i, e := range w.keyed {
		if e.key.Prefix()%11 != share {
			w.keyed[i].key ^= stitch.Key(stitch.Mix(share+1) >> (64 - stitch.PrefixBits) << (stitch.KeyBits - stitch.PrefixBits))
		}
	}
	return w.finish()
}

// BenchmarkStepAmongTwelveRegions takes one region's step of the joins, among the 48 minutes of twelve full regions that it may look at. They are made of
// two real minutes of two regions. The second region's matching ends are assigned out to eleven, and the ends of the older minutes match nothing.
func BenchmarkStepAmongTwelveRegions(b *testing.B) {
	if *endsDir == "" {
		b.Skip("give -ends")
	}
	load := func(region, minute int, share uint64) (lists [][]byte) {
		encoded, err := os.ReadFile(filepath.Join(*endsDir, fmt.Sprintf("joins-500000-%d-of-2-%d.ends", min(region, 1), minute)))
		if err != nil || json.Unmarshal(encoded, &lists) != nil {
			b.Fatal("the lists cannot be read: ", err)
		}
		for i := 0; i < len(lists) && region > 0; i++ {
			lists[i] = rekeyed(b, lists[i], share)
		}
		return lists
	}
	var parties []*Party
	var read atomic.Int64
	old := [...][][]byte{load(1, 1, 11), load(1, 1, 12)}
	for region := range 12 {
		for minute := -46; minute <= 1; minute++ {
			lists := old[min(region, 1)]
			p := &Party{Start: time.Unix(int64(3600+60*minute), 0), Reach: stitch.Reach + time.Minute, FirstNew: 2, LastAnswer: 1}
			if minute >= 0 {
				lists, p.FirstNew, p.LastAnswer = load(region, minute, uint64(region-1)), uint32(2-2*minute), 2
			}
			if region > 0 {
				p.Region = fmt.Sprintf("r%02d", region)
			}
			p.Keep, p.Claimed = func(time.Time) bool { return true }, func(*Claims) error { return nil }
			p.Open = func() (c Boundaries, err error) {
				open := make([]*Ends, len(lists))
				for i := 0; i < len(lists) && err == nil; i++ {
					open[i], err = openList(int64(len(lists[i])), func(offset, n int64) ([]byte, error) {
						read.Add(n)
						return slices.Clone(lists[i][offset : offset+n]), nil
					})
				}
				return Boundaries{open[0], open[1], open[2:], []uint32{1, p.LastAnswer}[4-len(open):]}, err
			}
			parties = append(parties, p)
		}
	}
	cpu := testenv.CPUTime()
	joins, err := Join(parties)
	if err == nil {
		_, _, err = joins.Finish(time.Unix(3660, 0), File{})
	}
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric((testenv.CPUTime() - cpu).Seconds(), "CPU-s")
	b.ReportMetric(float64(read.Load())/1e6, "MB-read")
	b.ReportMetric(float64(len(joins.calls)), "rows")
}
