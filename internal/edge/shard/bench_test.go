package shard

import (
	"encoding/gob"
	"flag"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/position"
	"tracefold/internal/model"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

var (
	slicesFlag  = flag.String("slices", "", "a file in which BenchmarkWindow keeps its input for the next run")
	variantFlag = flag.String("variant", string(workload.Reference), "the workload of BenchmarkWindow")
	seedFlag    = flag.Uint64("workload-seed", 1, "the seed of that workload")
	profileFlag = flag.String("window-profile", "", "where BenchmarkWindow writes a CPU profile of the window that it times")
)

const benchRate, benchWriters = 500_000, 3

// benchSlices is what one of the three shards of a reference region reads: a slice for each second and writer.
func benchSlices(b *testing.B, seconds int) (all [][benchWriters][]byte) {
	if f, err := os.Open(*slicesFlag); err == nil {
		defer f.Close()
		check(b, gob.NewDecoder(f).Decode(&all))
		return all
	}
	parser, from := record.NewParser(nil), time.Unix(0, epoch)
	encoders := [benchWriters]*record.Encoder{record.NewEncoder(), record.NewEncoder(), record.NewEncoder()}
	var enc workload.Encoder
	var frames [benchWriters][][]byte
	var request []byte
	var third record.PartitionSet
	for p := range record.Partitions / benchWriters {
		third.Add(p)
	}
	requests := 0
	for batch := range workload.New(workload.Config{Seed: *seedFlag, Variant: workload.Variant(*variantFlag), SpansPerSecond: benchRate}).Batches(0, from, from.Add(time.Duration(seconds)*time.Second)) {
		for batch.Due.After(from.Add(time.Duration(len(all)+1) * time.Second)) {
			all = append(all, [benchWriters][]byte{})
			for w := range frames {
				slice, err := record.AppendSlice(nil, func(yield func([]byte, error) bool) {
					_ = slices.ContainsFunc(frames[w], func(f []byte) bool { return !yield(f, nil) })
				}, third, nil)
				check(b, err)
				all[len(all)-1][w], frames[w] = slice, nil
			}
		}
		request, requests = enc.Append(request[:0], batch), requests+1
		parsed, err := parser.Traces(request)
		check(b, err)
		w := requests % benchWriters
		frames[w] = append(frames[w], encoders[w].Append(nil, parsed, false))
		parsed.Release()
	}
	if f, err := os.Create(*slicesFlag); err == nil {
		check(b, gob.NewEncoder(f).Encode(all))
		check(b, f.Close())
	}
	return all
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// logOutput logs a hash of a window's chunks and one of its fingerprints, which show whether two builds make the same of the same slices.
func logOutput(b *testing.B, chunks [][]*chunk, fingerprints scratch.Content) {
	var all scratch.Content
	for _, c := range slices.Concat(chunks...) {
		all = append(all, c.data)
	}
	hash := func(content scratch.Content) uint64 {
		sum := xxh3.New()
		for _, piece := range content {
			data, err := piece.Bytes()
			check(b, err)
			_, _ = sum.Write(data)
		}
		return sum.Sum64()
	}
	b.Logf("chunks %016x, fingerprints %016x", hash(all), hash(fingerprints))
}

// BenchmarkWindow takes a shard's CPU time from slices to chunks and a file of fingerprints, over its second window.
// Run it with -benchtime 1x.
func BenchmarkWindow(b *testing.B) {
	const from, to = 80, 140 // the seconds of two seals
	all := benchSlices(b, to+1)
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
		for i, arrived := range all[:to] {
			if i == from {
				clear(spent)
				if file, err := os.Create(*profileFlag); err == nil {
					check(b, pprof.StartCPUProfile(file))
					defer pprof.StopCPUProfile()
				}
			}
			a.begin(&position.Position{Time: epoch + int64(i+1)*second})
			a.since = a.now - second
			for w, slice := range arrived {
				check(b, a.read(decoders[w], slice))
			}
			lap("gather")
			a.passIdle()
			f.drain(0)
			lap("pass")
			if !a.schedule.Seals(a.now, a.window) {
				continue
			}
			a.finish()
			a.batch.Prune(f.fitter.Values())
			spans, bytes = float64(f.result.Taken.Spans), 0
			made := f.chunks
			f.seal(func([][]*chunk, []int) {})
			for _, c := range slices.Concat(made...) {
				bytes += float64(c.data.Len())
			}
			lap("seal")
			file, _ := a.index.Seal(a.window).Encode("")
			lap("fingerprints")
			logOutput(b, made, file)
			last = testenv.ThreadTime()
			a.open()
			lap("pass")
		}
		for step, d := range spent {
			b.ReportMetric(float64(d)/spans, step+"-ns")
		}
		b.ReportMetric(bytes/spans, "chunk-B")
	}
}
