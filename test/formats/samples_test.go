package formats

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/version"
	"tracefold/internal/link/live"
	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// framesFile has the frames of one segment, each as bytes: 4 s of the workload fleet with 25 services and 1,000 spans/s, and a few profiles.
// They are stored, since an encoder draws its dictionary at random, and so that a change to the workload changes no sample.
const framesFile = "testdata/frames"

// samples returns digests of what this build makes of framesFile, at each group version that it supports.
func samples(t *testing.T) (all facts) {
	defer version.Set(0)
	for n := version.Oldest; n <= version.Newest; n++ {
		version.Set(n)
		s := sampler{t, map[string][]byte{}}
		s.region()
		for name, data := range s.written {
			all = append(all, fact{kind: sample, name: fmt.Sprint(name, " at ", n), items: []string{fmt.Sprintf("%d bytes", len(data)), fmt.Sprintf("%.8x", sha256.Sum256(data))}})
		}
	}
	return all
}

func isSampleAt(f fact, n int) bool { return strings.HasSuffix(f.name, fmt.Sprint(" at ", n)) }

// config is that of a region, in which only the slowest trees are timed, as in a large window.
var config = model.Config{CrossRegion: true, Withhold: true, TimedSpans: 500}

type sampler struct {
	*testing.T
	written map[string][]byte
}

func (s sampler) add(name string, data ...[]byte) {
	for _, part := range data {
		s.written[name] = codec.AppendBytes(s.written[name], part)
	}
}

func (s sampler) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// region takes the frames through two shards, and on to the center.
func (s sampler) region() {
	stored, err := os.ReadFile(framesFile)
	s.must(err)
	frames := func(yield func([]byte, error) bool) {
		for in := codec.NewReader(stored); in.Len() > 0; {
			if !yield(in.Bytes(), in.Err()) {
				return
			}
		}
	}
	var chunks [][model.Ranges][]byte
	for shard := range 2 {
		var partitions record.PartitionSet
		for p := shard; p < record.Partitions; p += 2 {
			partitions.Add(p)
		}
		slice, err := record.AppendSlice(nil, frames, partitions, nil)
		s.must(err)
		s.add("slices", slice)
		chunks = append(chunks, s.shard(slice))
	}
	// The offers, the plan and the bodies are left out, as their order differs from run to run. So does that of a model's sums.
	file, spanIndex, err := new(model.Link).Finish(config, model.Budget{}, chunks...)
	s.must(err)
	coarse, err := model.Finish(config, model.Budget{Soft: int64(len(file) / 4), Hard: int64(len(file) / 2)}, chunks...)
	s.must(err)
	m, err := model.Open(file)
	s.must(err)
	index, err := m.QueryIndex()
	s.must(err)
	s.add("model", file)
	s.add("span index", spanIndex)
	s.add("query index", index)
	s.add("coarsened model", coarse)
	s.add("model diff", model.Diff(coarse, file))
}

func (s sampler) shard(slice []byte) [model.Ranges][]byte {
	type run struct {
		dict *record.Dict
		data []byte
	}
	fitter, traces := model.NewFitter(config), map[span.TraceID][]run{}
	s.must(record.NewDecoder().Runs(slice, func(dict *record.Dict, runs []record.Run) {
		for _, r := range runs {
			traces[r.Trace] = append(traces[r.Trace], run{dict, bytes.Clone(r.Data)})
		}
	}, func(_ uint64, end int64, body []byte) { s.must(fitter.AddProfile(body, end)) }))
	var unpacker record.Unpacker
	b := span.NewBatch(64 << 20)
	for _, id := range slices.SortedFunc(maps.Keys(traces), func(a, b span.TraceID) int { return bytes.Compare(a[:], b[:]) }) {
		from := len(b.Spans)
		for _, r := range traces[id] {
			unpacker.Add(b, r.dict, r.data)
		}
		b.Traces = append(b.Traces, span.Trace{ID: id, From: from, To: len(b.Spans)})
	}
	unpacker.Finish(b)

	var table live.Table
	for _, t := range b.Traces {
		for i := t.From; i < t.To; i++ {
			sp := b.Expand(&b.Spans[i])
			s.add("hashes of spans and rows", fmt.Append(nil, b.Spans[i].Fingerprint(t.ID, b.Content(i)), sp.Op.Hash, sp.Op.ServiceHash, sp.Row.Hash))
			table.Add(table.Service([]byte(sp.Op.Service)), live.TickOf(sp.End), sp.Status, live.BucketOf(sp.Duration()), 1)
		}
	}
	s.add("live report", table.Report(live.Heading{Tick: live.TickOf(b.Spans[0].End)}).EncodePlain())
	fitter.Add(b, nil)
	chunks := fitter.Seal()
	s.add("chunks", chunks[:]...)
	return chunks
}
