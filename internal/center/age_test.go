package center_test

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/center/ledger"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
)

var (
	modelFiles  = flag.String("models", "", "the files of consecutive 60 s models, with commas, for BenchmarkCommitToApplied")
	regionCount = flag.Int("regions", 1, "how many regions send them at once")
)

// BenchmarkCommitToApplied times the last model, over links of 20 Mbit/s and 150 ms to one node of three.
func BenchmarkCommitToApplied(b *testing.B) {
	if *modelFiles == "" {
		b.Skip("it needs -models")
	}
	background.Enable(2)
	slog.SetLogLoggerLevel(slog.LevelDebug) // with TRACEFOLD_TEST_LOG, it shows the steps
	w := linktest.NewWorld(b)
	centers := startCenters(w)
	var regions []linktest.Region
	for i := range *regionCount {
		cfg := link.Config{Centers: []string{centers.Names[0] + ":link"}, BitsPerSecond: 20e6}
		regions = append(regions, w.NewRegion(fmt.Sprint("r", i), 1, time.Minute, &linktest.WAN{Delay: 75 * time.Millisecond}, cfg))
	}
	var took []float64
	start := time.Now().Truncate(time.Minute)
	for name := range strings.SplitSeq(*modelFiles, ",") {
		file, err := os.ReadFile(name)
		if err != nil {
			b.Fatal(err)
		}
		time.Sleep(10 * time.Second) // for the pacer to forget the model before
		var committed []time.Time
		for _, r := range regions {
			if !r.Seal(spool.Window{Start: start, Model: file}) {
				b.Fatal("cannot seal")
			}
			committed = append(committed, time.Now())
		}
		for _, r := range regions {
			r.Drain(2 * time.Minute)
		}
		took = nil
		for i := range regions {
			rec := centers.Up(centers.Names[0]).Value.(*ledger.Ledger).Cached().Region(fmt.Sprint("r", i)).Record(start)
			took = append(took, rec.AppliedAt.Sub(committed[i]).Seconds())
			b.ReportMetric(float64(rec.LinkBytes)/1e6, "link-MB")
		}
		start = start.Add(time.Minute)
	}
	b.ReportMetric(slices.Min(took), "first-s")
	b.ReportMetric(slices.Max(took), "last-s")
}
