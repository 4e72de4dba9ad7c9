package stacks

import (
	"cmp"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"tracefold/internal/workload"
)

// minute returns a minute of profiles of the reference workload's kind, by service.
func minute() (services [][][]byte) {
	byName := map[string][][]byte{}
	start := time.Unix(1_800_000_000, 0)
	for p := range workload.New(workload.Config{Services: workload.SmallServices}).Profiles(0, start, start.Add(time.Minute)) {
		byName[p.Service] = append(byName[p.Service], marshal(p.Build()))
	}
	for _, raw := range byName {
		services = append(services, raw)
	}
	return services
}

// BenchmarkStages times each stage for one service's minute, which is six profiles.
func BenchmarkStages(b *testing.B) {
	services := minute()
	var bodies [][][]byte
	var tables []*Table
	var blocks []Block
	for _, raw := range services {
		bodies = append(bodies, compactAll(raw))
		t := tableOf(b, 1<<30, bodies[len(bodies)-1]...)
		t.AppendPartial(nil, "s") // merges its parts
		tables, blocks = append(tables, t), append(blocks, t.Encode("s", 0, light))
	}
	stage := func(name string, fn func(service int) (bytes int)) {
		b.Run(name, func(b *testing.B) {
			bytes := 0
			for i := 0; b.Loop(); i++ {
				bytes += fn(i % len(services))
			}
			b.ReportMetric(float64(bytes)/float64(b.N), "bytes-out")
		})
	}
	stage("google-pprof", func(i int) int {
		for _, raw := range services[i] {
			must(profile.ParseUncompressed(raw))
		}
		return 0
	})
	stage("compact", func(i int) (bytes int) {
		for _, body := range compactAll(services[i]) {
			bytes += len(body)
		}
		return bytes
	})
	stage("shard", func(i int) int { return len(tableOf(b, 1<<30, bodies[i]...).AppendPartial(nil, "s")) })
	stage("cost-and-encode", func(i int) int {
		tables[i].Cost("s")
		block := tables[i].Encode("s", 0, light)
		return len(block.Symbols) + len(block.Data)
	})
	stage("decode", func(i int) int {
		must(Decode(blocks[i].Symbols, blocks[i].Data, nil))
		return 0
	})
}

// BenchmarkHour is a query for one service over an hour and 12 regions.
func BenchmarkHour(b *testing.B) {
	var blocks []Block
	start := time.Unix(1_800_000_000, 0)
	g := workload.New(workload.Config{Services: workload.SmallServices})
	var service string
	for range 60 {
		var raw [][]byte
		for p := range g.Profiles(0, start, start.Add(time.Minute)) {
			if service = cmp.Or(service, p.Service); p.Service == service {
				raw = append(raw, marshal(p.Build()))
			}
		}
		blocks, start = append(blocks, tableOf(b, 1<<30, compactAll(raw)...).Encode("s", 0, light)), start.Add(time.Minute)
	}
	for b.Loop() {
		m := NewMerger()
		for i := range 720 {
			m.Add("s", must(Decode(blocks[i%60].Symbols, blocks[i%60].Data, nil))[0])
		}
		must(m.Pprof())
	}
}
