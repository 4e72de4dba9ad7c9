package coord

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

// BenchmarkUpkeep measures a whole group, in one process, under one 4 KiB write a
// second. Use -benchtime 30x for 30 s.
func BenchmarkUpkeep(b *testing.B) {
	defer func(d time.Duration) { history = d }(history)
	history = defaultHistory
	for _, size := range []int{3, 80} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			g, names := newGroup(b, "a", "b", "c"), []string{"a", "b", "c"}
			for len(names) < size {
				names = append(names, fmt.Sprint("n", len(names)))
			}
			g.start(names...)
			time.Sleep(3 * time.Second)
			began, before := time.Now(), testenv.CPUTime()
			for b.Loop() {
				g.put("a", "cut", string(make([]byte, 4096)))
				time.Sleep(time.Second)
			}
			b.ReportMetric(100*float64(testenv.CPUTime()-before)/float64(time.Since(began)), "%core")
		})
	}
}

// BenchmarkDiskUse reports a voter's largest size on disk, in each quarter of a run
// whose writes and compactions both come 100 times as often as in a region.
func BenchmarkDiskUse(b *testing.B) {
	defer func(d time.Duration) { history = d }(history)
	history = defaultHistory / 100
	g := newGroup(b, "a")
	g.start("a")
	var sizes []int64
	for tick := time.Tick(10 * time.Millisecond); b.Loop(); <-tick {
		g.put("a", "cut", string(make([]byte, 4096)))
		var size int64
		_ = filepath.Walk(g.dataDir("a"), func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				size += info.Size()
			}
			return nil
		})
		sizes = append(sizes, size)
	}
	var peaks [4]int64
	for i, size := range sizes {
		peaks[4*i/len(sizes)] = max(peaks[4*i/len(sizes)], size)
	}
	for i, peak := range peaks {
		b.ReportMetric(float64(peak)/(1<<20), fmt.Sprintf("q%d-MiB", i+1))
	}
}

// BenchmarkRejoin times a voter's restart in a group that names 100,000 files.
func BenchmarkRejoin(b *testing.B) {
	g := newGroup(b, "a", "b", "c")
	g.start("a", "b", "c")
	for i := range 1000 {
		ops := make([]Op, 100)
		for j := range ops {
			ops[j] = Put(fmt.Sprintf("store/file/models/region-%d-%d-ABCDEFGHIJKL", i, j), make([]byte, 90))
		}
		must(g.node("a").Txn(b.Context(), nil, ops...))
	}
	for b.Loop() {
		b.StopTimer()
		g.stop("c")
		b.StartTimer()
		g.start("c")
	}
	began := time.Now()
	must(g.node("c").List(b.Context(), "store/"))
	b.ReportMetric(time.Since(began).Seconds(), "list-s")
	b.ReportMetric(float64(g.server("c").etcd.Server.Backend().Size())/(1<<20), "db-MiB")
}
