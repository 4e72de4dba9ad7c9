package sums_test

import (
	"bytes"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/background"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/testenv"
)

var modelFile = flag.String("model", "", "the model that BenchmarkOneModel takes")

// BenchmarkOneModel does all that the center does with a model, but for storing and joins. Each step needs the first.
// It logs hashes of what the steps make, by which two builds can be compared.
func BenchmarkOneModel(b *testing.B) {
	if *modelFile == "" {
		b.Skip("give -model")
	}
	file, err := os.ReadFile(*modelFile)
	if err != nil {
		b.Fatal(err)
	}
	step := func(name string, fn func() ([][]byte, error)) {
		b.Run(name, func(b *testing.B) {
			var made [][]byte
			b.ReportAllocs()
			cpu := testenv.CPUTime()
			for b.Loop() {
				if made, err = fn(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((testenv.CPUTime()-cpu).Seconds()/float64(b.N), "CPU-s/op")
			for _, part := range made {
				b.Logf("%d bytes, %x", len(part), xxh3.Hash(part))
			}
		})
	}
	var own sums.File
	var queryIndex, pools []byte
	var start time.Time
	step("apply", func() ([][]byte, error) {
		m, err := model.Open(file)
		if err != nil {
			return nil, err
		}
		start = m.Summary().Windows[0].Start
		err = background.All(func() (err error) { own, queryIndex, err = sums.FromModel(m, start); return err }, m.DecodeDetails)
		ends := int64(len(own.Data)) - own.Callees - own.Callers
		pools = own.Data[ends-own.Pools : ends] // which are in no order
		return [][]byte{own.Data[:ends-own.Pools], own.Data[ends:], queryIndex}, err
	})
	stored := slices.Concat(file, queryIndex)
	open := func() *model.Model {
		m, err := model.OpenAt(int64(len(stored)), sums.InMemory(stored))
		if err != nil {
			b.Fatal(err)
		}
		return m
	}
	source, err := own.Source(func(time.Time) bool { return true })
	catalog, failed := open().Catalog()
	if err != nil || failed != nil {
		b.Fatal(err, failed)
	}
	for name, n := range map[string]uint64{"small-answer": 30, "large-answer": 200_000} {
		anchors, pieces := make([]stitch.End, n), uint64(catalog.Groups[len(catalog.Groups)-1].End)
		for i := range n {
			anchors[i] = stitch.End{Key: stitch.KeyOf(i, i), Piece: uint32(stitch.Mix(i+1) % pieces), Node: uint32(i % 8)}
		}
		step(name, func() ([][]byte, error) {
			callers, err := open().Callers(anchors)
			if err != nil {
				return nil, err
			}
			list, err := sums.Answers{}.With(callers, 1, 0, pools)
			return [][]byte{list}, err
		})
	}
	var details sums.Source
	step("details", func() (_ [][]byte, err error) {
		details, err = sums.Details(open(), source)
		return nil, err
	})
	step("block-of-details", func() ([][]byte, error) {
		var body bytes.Buffer
		index, err := sums.CompactDetails([]sums.Source{details}, start, &body)
		if err != nil {
			return nil, err
		}
		x, err := sums.ReadIndex(index)
		if err != nil {
			return nil, err
		}
		from, to := x.Offset(sums.Values, 0), x.Offset(sums.Values, x.Len()) // its profiles are in no order
		return [][]byte{body.Bytes()[from-int64(len(index)) : to-int64(len(index))]}, nil
	})
	step("block-of-sums", func() ([][]byte, error) {
		var body bytes.Buffer
		index, err := sums.Compact([]sums.Source{source}, start, 1, &body)
		return [][]byte{index, body.Bytes()}, err
	})
}
