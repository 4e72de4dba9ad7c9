package shard

import (
	"cmp"
	"encoding/binary"
	"flag"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/reuse"
	"tracefold/internal/edge/position"
	"tracefold/internal/model"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

var (
	slicesFlag  = flag.String("slices", "", "a file in which BenchmarkWindow keeps its input for the next run")
	profileFlag = flag.String("window-profile", "", "where BenchmarkWindow writes a CPU profile of the window that it times")
	variantFlag = flag.String("variant", string(workload.Reference), "the workload of BenchmarkWindow")
)

const benchRate, benchWriters = 500_000, 3

// benchSlices opens a file of what one of the three shards of a region reads: a slice for each second and writer, each after its length.
func benchSlices(b *testing.B, seconds int) *os.File {
	name := cmp.Or(*slicesFlag, filepath.Join(b.TempDir(), "slices"))
	if f, err := os.Open(name); err == nil {
		return f
	}
	f, err := os.Create(name)
	check(b, err)
	parser, from := record.NewParser(nil), time.Unix(0, epoch)
	encoders := [benchWriters]*record.Encoder{record.NewEncoder(), record.NewEncoder(), record.NewEncoder()}
	var enc workload.Encoder
	var frames [benchWriters][][]byte
	var request []byte
	var third record.PartitionSet
	for p := range record.Partitions / benchWriters {
		third.Add(p)
	}
	requests, written := 0, 0
	for batch := range workload.New(workload.Config{Seed: 1, Variant: workload.Variant(*variantFlag), SpansPerSecond: benchRate}).Batches(0, from, from.Add(time.Duration(seconds)*time.Second)) {
		for ; batch.Due.After(from.Add(time.Duration(written+1) * time.Second)); written++ {
			for w := range frames {
				slice, err := record.AppendSlice(nil, func(yield func([]byte, error) bool) {
					_ = slices.ContainsFunc(frames[w], func(f []byte) bool { return !yield(f, nil) })
				}, third, nil)
				check(b, err)
				_, err = f.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(slice))), slice...))
				check(b, err)
				frames[w] = nil
			}
		}
		request, requests = enc.Append(request[:0], batch), requests+1
		parsed, err := parser.Traces(request)
		check(b, err)
		w := requests % benchWriters
		frames[w] = append(frames[w], encoders[w].Append(nil, parsed, false))
		parsed.Release()
	}
	return f
}

// readSlice reads the next of benchSlices into buf.
func readSlice(b *testing.B, r io.Reader, buf []byte) []byte {
	var size uint32
	check(b, binary.Read(r, binary.LittleEndian, &size))
	buf = reuse.Resize(buf, int(size))
	_, err := io.ReadFull(r, buf)
	check(b, err)
	return buf
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// BenchmarkWindow takes a shard's CPU time from slices to chunks and a file of fingerprints, over its second window.
// It then merges those chunks, as if the region had no other shard, and logs a hash of the result.
// Run it with -benchtime 1x.
func BenchmarkWindow(b *testing.B) {
	const from, to = 80, 140 // the seconds of two seals
	file := benchSlices(b, to+1)
	defer file.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for b.Loop() {
		a := &newRig(nil).a
		f := newFit(Config{Schedule: a.schedule, Model: model.Config{CrossRegion: true, Withhold: true, MemoryBytes: 1 << 30}}, &position.State{Next: epoch}, benchWriters, func() {})
		a.out = f
		decoders := [benchWriters]*record.Decoder{record.NewDecoder(), record.NewDecoder(), record.NewDecoder()}
		spent, last := map[string]time.Duration{}, testenv.ThreadTime()
		lap := func(step string) {
			now := testenv.ThreadTime()
			spent[step], spent["all"], last = spent[step]+now-last, spent["all"]+now-last, now
		}
		var spans, bytes float64
		var made [][]*chunk
		var before, after runtime.MemStats
		input, slice := io.NewSectionReader(file, 0, math.MaxInt64), []byte(nil)
		for i := range to {
			if i == from {
				clear(spent)
				runtime.ReadMemStats(&before)
				if file, err := os.Create(*profileFlag); err == nil {
					check(b, pprof.StartCPUProfile(file))
					defer pprof.StopCPUProfile()
				}
			}
			a.begin(&position.Position{Time: epoch + int64(i+1)*second})
			a.since = a.now - second
			for _, d := range decoders {
				slice, last = readSlice(b, input, slice), testenv.ThreadTime()
				check(b, a.read(d, slice))
				lap("gather")
			}
			a.passIdle()
			f.drain(0)
			lap("pass")
			if !a.schedule.Seals(a.now, a.window) {
				continue
			}
			a.finish()
			a.batch.Prune(f.fitter.Values())
			spans, bytes = float64(f.result.Taken.Spans), 0
			lap("pass")
			choice := a.takeChoice()
			b.ReportMetric(float64(choice.Bytes()), "choice-B")
			lap("choice")
			made = f.chunks
			f.seal(func([][]*chunk, []int) {})
			for _, c := range slices.Concat(made...) {
				bytes += float64(c.data.Len())
			}
			lap("seal")
			a.index.Seal(a.window).Encode("")
			lap("fingerprints")
			a.open()
			lap("pass")
		}
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/spans, "alloc-B")
		mergeChunks(b, f.cfg.Model, made, spans)
		for step, d := range spent {
			b.ReportMetric(float64(d)/spans, step+"-ns")
		}
		b.ReportMetric(bytes/spans, "chunk-B")
	}
}

// mergeChunks reports what it takes owners to make their offers of so many spans.
func mergeChunks(b *testing.B, cfg model.Config, made [][]*chunk, spans float64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began, hash, size := testenv.ThreadTime(), xxh3.New(), 0
	for _, chunks := range made {
		var parts [][]byte
		for _, c := range chunks {
			data, err := c.data.Bytes()
			check(b, err)
			parts = append(parts, data)
		}
		m := model.NewMerger(cfg)
		check(b, m.Add(parts...))
		plan, err := model.Plan([][]byte{m.Offer()}, model.Budget{})
		check(b, err)
		body, err := m.Encode(plan)
		check(b, err)
		for _, part := range body.Parts {
			_, _ = hash.Write(part)
			size += len(part)
		}
	}
	b.ReportMetric(float64(testenv.ThreadTime()-began)/spans, "merge-ns")
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/spans, "merge-alloc-B")
	b.Logf("the slots have %d bytes, with hash %016x", size, hash.Sum64())
}
