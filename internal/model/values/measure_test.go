package values_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

var (
	rateFlag     = flag.Float64("rate", 10_000, "spans a second in the benchmarks' minute")
	servicesFlag = flag.Int("services", 200, "in the benchmarks' workload")
	shardsFlag   = flag.Int("shards", 3, "that the benchmarks fit on")
	seedFlag     = flag.Uint64("seed", 1, "of the benchmarks' workload")
)

// BenchmarkFidelity regenerates the incident workload, and prints what no gate measures.
func BenchmarkFidelity(b *testing.B) {
	g, sent := generate(workload.Config{Seed: *seedFlag, SpansPerSecond: *rateFlag, Variant: workload.Incident, Services: *servicesFlag})
	for b.Loop() {
		f := fit(b, sent, fitOptions{shards: *shardsFlag})
		assigned := f.export()
		for _, key := range []string{"tenant.id", "client.platform", "thread.name", "k8s.pod.name"} {
			local := key == "thread.name" || key == "k8s.pod.name"
			fmt.Printf("%s is the parent's: %.3f, really %.3f\n", key, agreement(assigned, key, local), agreement(sent, key, local))
		}
		for _, keys := range [][2]string{{"tenant.id", "tenant.plan"}, {"client.platform", "user_agent.original"}} {
			fmt.Printf("possible pairs of %v: %.3f\n", keys, possible(sent, assigned, pairOf(keys[0], keys[1])))
		}
		for _, c := range g.Causes() {
			has := func(s *span.Span) bool { return s.Op.Service == c.Service && valueOf(s, c.Key) == c.Value }
			_, want := outcome(sent, 0.99, has)
			_, got := outcome(assigned, 0.99, has)
			fmt.Printf("%v: p99 off by %.3f; %.3f octaves slower than its operations, really %.3f\n",
				c, got/want-1, slowdown(assigned, c.Service, has), slowdown(sent, c.Service, has))
			for _, f := range f.compare(nil, c.Service).Slow() {
				fmt.Printf("    %s=%s (%.0f)", f.Key, f.Value, f.Evidence)
			}
			fmt.Println()
		}
	}
}

// BenchmarkMinute takes a minute of the reference workload through the shards and the owners, and reports
// the owners' CPU time for a span, and the bytes of each column.
func BenchmarkMinute(b *testing.B) {
	const slots = 64
	g := workload.New(workload.Config{Seed: *seedFlag, SpansPerSecond: *rateFlag, Services: *servicesFlag})
	for b.Loop() {
		var logs []*values.Log
		for range *shardsFlag {
			logs = append(logs, values.NewLog(slots, 1<<30))
		}
		rows, spans := logMinute(g, logs)
		places, services := map[uint64]values.Place{}, map[uint64]int{}
		for _, row := range rows {
			places[row.Hash] = values.Place{Row: services[row.Op.ServiceHash], Op: row.Op}
			services[row.Op.ServiceHash]++
		}
		var spent time.Duration
		chunkBytes, bytes, usage := 0, 0, map[string]float64{}
		for slot := range uint64(slots) {
			start := testenv.CPUTime()
			var o values.Owner
			var counted []*values.Counted
			for _, l := range logs {
				chunk := slices.Concat(l.Take(int(slot))...)
				chunkBytes += len(chunk)
				check(b, o.Add([][]byte{chunk}))
			}
			for service := range services {
				if service%slots == slot {
					counted = append(counted, o.Count(service, 0, values.Services{}, func(row uint64) values.Place { return places[row] }))
				}
			}
			e := values.Encode(counted)
			o.Release()
			spent += testenv.CPUTime() - start
			words, err := text.Decode(e.Words)
			check(b, err)
			for _, block := range e.Blocks {
				_, err := values.Decode(block, values.Dialect{}, values.NewWords(words), usage)
				check(b, err)
				bytes += len(block)
			}
		}
		b.ReportMetric(float64(spent)/spans, "owner-ns")
		b.ReportMetric(float64(chunkBytes)/spans, "chunk-B")
		b.ReportMetric(float64(bytes)/1e6, "counts-MB")
		for _, column := range slices.Sorted(maps.Keys(usage)) {
			fmt.Printf("%s %.2f MB; ", strings.TrimPrefix(column, "values/"), usage[column]/1e6)
		}
		fmt.Println(len(rows), "rows")
	}
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// logMinute gives the logs runs of traces in turn.
func logMinute(g *workload.Generator, logs []*values.Log) (rows []*span.Row, spans float64) {
	numbers, traces := map[uint64]uint32{}, 0
	var batches []*span.Batch
	for range logs {
		batches = append(batches, span.NewBatch(1<<30))
	}
	for t := range g.Traces(0, minute, minute.Add(time.Minute)) {
		tr := trace(t.Clone().Spans)
		nodes := make([]values.Node, len(tr))
		for i, parent := range parents(tr) {
			s := &tr[i]
			if _, ok := numbers[s.Row.Hash]; !ok {
				numbers[s.Row.Hash], rows = uint32(len(rows)), append(rows, s.Row)
			}
			for j := range s.Attrs {
				s.Attrs[j].Digest = span.Digest((s.ID+uint64(j))*0x9e3779b97f4a7c15) * uint64(bit(s.Attrs[j].Opaque))
			}
			if nodes[i] = (values.Node{Service: s.Op.ServiceHash, Row: s.Row.Hash, Number: numbers[s.Row.Hash]}); parent >= 0 {
				nodes[i].Caller = values.CallerOf(tr[parent].Op.ServiceHash, tr[parent].Row.Hash)
			}
		}
		shard := traces / 100 % len(logs)
		logTrace(logs[shard], batches[shard], tr, nodes)
		traces, spans = traces+1, spans+float64(len(nodes))
	}
	for _, l := range logs {
		l.Flush()
	}
	slices.SortFunc(rows, func(x, y *span.Row) int { return strings.Compare(x.Op.Name, y.Op.Name) })
	return rows, spans
}
