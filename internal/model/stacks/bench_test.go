package stacks

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/gunzip"
	"tracefold/internal/tools/workload"
)

var benchStart = time.Unix(1_800_000_000, 0)

// minute returns a minute of generated profiles for each of a few services.
func minute(variant workload.Variant, services int, start time.Time) (all [][][]byte) {
	index := map[string]int{}
	g := workload.New(workload.Config{Services: workload.SmallServices, Variant: variant})
	for p := range g.Profiles(0, start, start.Add(time.Minute)) {
		if index[p.Service] == 0 && len(all) < services {
			all = append(all, nil)
			index[p.Service] = len(all)
		}
		if i := index[p.Service]; i > 0 {
			all[i-1] = append(all[i-1], marshal(p.Build()))
		}
	}
	return all
}

func zip(raw []byte) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	must(w.Write(raw))
	must(0, w.Close())
	return b.Bytes()
}

// BenchmarkProfile takes services' minutes from gzipped pprof to a model's
// blocks, and reports each stage's least time and its bytes, per profile.
func BenchmarkProfile(b *testing.B) {
	public := func(patterns ...string) (all [][][]byte) {
		for _, pattern := range patterns {
			raw, _ := realProfiles(b, pattern)
			all = append(all, slices.Repeat(raw, 6)[:6])
		}
		return all
	}
	b.Run("reference", func(b *testing.B) { benchMinutes(b, minute(workload.Reference, 24, benchStart)) })
	b.Run("many", func(b *testing.B) { benchMinutes(b, minute(workload.ManyProfiles, 4, benchStart)) })
	b.Run("go", func(b *testing.B) { benchMinutes(b, public("go-profefe-*", "go-webapp")) })
	b.Run("java", func(b *testing.B) { benchMinutes(b, public("java-kafka-*")) })
	b.Run("native", func(b *testing.B) { benchMinutes(b, public("ebpf-parca", "native-anonymized")) })
}

func benchMinutes(b *testing.B, services [][][]byte) {
	for _, raw := range services {
		for i := range raw {
			raw[i] = zip(raw[i])
		}
	}
	var stages []string
	var best []time.Duration // of each step of a round, which leaves out a busy machine's noise
	var step int
	var last time.Time
	lap := func(stage string) {
		took := time.Since(last)
		if step == len(best) {
			stages, best = append(stages, stage), append(best, took)
		}
		best[step], step, last = min(best[step], took), step+1, time.Now()
	}
	var sums map[string]int
	buf := make([]byte, 16<<20)
	for b.Loop() {
		sums, step, last = map[string]int{}, 0, time.Now()
		for _, zipped := range services {
			shard, merged := NewTable(1<<30), NewTable(1<<30)
			for _, z := range zipped {
				raw := buf[:must(gunzip.Into(buf, z))]
				lap("1:gunzip-ns")
				body := must(Compact(raw, Meta{})).Body
				lap("2:read-ns")
				Fingerprint(1, 2, body)
				lap("3:fingerprint-ns")
				must(0, shard.Add("s", 0, body))
				lap("4:shard-ns")
				sums["record-B"] += len(body)
			}
			shard.all = light // as among a region's other services
			partial := shard.AppendPartial(nil, "s")
			lap("5:seal-ns")
			must(0, merged.Merge("s", partial))
			merged.Cost("s")
			block := merged.Encode("s", 0, light)
			lap("6:model-ns")
			sums["partial-B"] += len(partial)
			sums["model-B"] += len(block.Symbols) + len(block.Data)
		}
	}
	for i, took := range best {
		sums[stages[i]] += int(took)
		sums["ns/op"] += int(took)
	}
	for name, sum := range sums {
		b.ReportMetric(float64(sum/len(slices.Concat(services...))), name)
	}
}

// BenchmarkHour is an uncached query for one service over an hour and 12 regions,
// from 720 models or from 60 roll-ups and 120 models.
func BenchmarkHour(b *testing.B) {
	var tables []*Table
	for i := range 20 {
		raw := minute(workload.Reference, 1, benchStart.Add(time.Duration(i)*time.Minute))[0]
		tables = append(tables, tableOf(b, 1<<30, compactAll(raw)...))
	}
	for name, region := range map[string]Weight{"light": light, "heavy": heavy} {
		var blocks []Block
		var packed [][]byte
		var rollups [2][]byte
		decode := func(i int) *Series { return must(Decode(blocks[i%20].Symbols, blocks[i%20].Data, nil))[0] }
		for i := range rollups {
			m := NewMerger()
			for _, t := range tables[10*i:][:10] {
				blocks = append(blocks, t.Encode("s", 0, region))
				s := decode(len(blocks) - 1)
				packed = append(packed, AppendSeries(nil, s))
				m.Add("s", s)
			}
			m.Sums(func(_ string, s *Series) { rollups[i] = AppendSeries(rollups[i], s) })
		}
		run := func(how string, rolled int, window func(i int) *Series) {
			b.Run(name+"/"+how, func(b *testing.B) {
				for b.Loop() {
					m := NewMerger()
					for i := range rolled {
						m.Add("s", ReadSeries(codec.NewReader(rollups[i%2])))
					}
					for i := range 720 - 10*rolled {
						m.Add("s", window(i))
					}
					must(m.Pprof())
				}
				b.ReportMetric(float64(len(blocks[0].Data)), "data-B")
				b.ReportMetric(float64(len(packed[0])), "packed-B")
			})
		}
		run("models", 0, decode)
		run("rollups", 60, decode)
		run("rollups-and-guides", 60, func(i int) *Series { return ReadSeries(codec.NewReader(packed[i%20])) })
	}
}
