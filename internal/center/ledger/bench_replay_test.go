package ledger_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/node"
)

var applied = flag.Int("applied", 3, "how many models the node of BenchmarkReplayedSums decodes each minute; the busiest of five nodes has three of twelve regions")

// applyEachMinute does the work of applying models, from each seal on, and stores nothing.
func applyEachMinute(ctx context.Context, l *ledger.Ledger, now func() time.Time, must func(error)) {
	file, err := os.ReadFile(joinsFile(0, 0, "model"))
	must(err)
	entry := spool.Entry{Start: minuteAt(0), Length: time.Minute, ModelBytes: int64(len(file))}
	for minute := lastMinute + 2; clock.Sleep(ctx, minuteAt(minute).Add(20*time.Second).Sub(now())); minute++ {
		for range *applied {
			go func() {
				for ctx.Err() == nil && l.Prepare(ctx, "other", entry, func(offset, n int64) ([]byte, error) { return file[offset : offset+n], nil }) == nil {
					time.Sleep(100 * time.Millisecond) // for a free slot
				}
			}()
		}
	}
}

func writeJSON(path string, v any) error {
	encoded, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

func readJSON(path string, into any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, into)
}

// replayed returns the minutes that BenchmarkJoins left, in a cycle of five, and the one block that all ten minutes then have.
func replayed(must func(error)) (func(time.Time) ledger.Minute, sums.File) {
	var cycle [5]ledger.Minute
	for i := range cycle {
		must(readJSON(joinsFile(i%2, i/2%2, "sums"), &cycle[i]))
	}
	minuteOf := func(t time.Time) ledger.Minute { return cycle[t.Minute()%len(cycle)] }
	var block sums.File
	if path := joinsFile(0, 0, "block"); readJSON(path, &block) != nil {
		var err error
		block, err = ledger.BlockOf(minuteAt(0), minuteOf)
		must(err)
		must(writeJSON(path, block))
	}
	return minuteOf, block
}

// BenchmarkReplayedSums serves bench/operators an hour of every region, with no models. The node starts at the first request.
// From then on, all regions deliver each minute within ten seconds, and join their calls in the next ten.
func BenchmarkReplayedSums(b *testing.B) {
	if *modelDir == "" {
		b.Skip("it needs -models DIR, after BenchmarkJoins has run there")
	}
	background.Enable(background.Cores() + 4)
	var ahead atomic.Int64
	now := func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	setClock := func() { ahead.Store(int64(time.Until(minuteAt(lastMinute + 2)))) }
	setClock()
	c := querytest.OnDisk(b, vfs.OS(b.TempDir()), ledger.Config{Now: now})
	c.Ledger.StopCompacting()
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	minuteOf, block := replayed(must)
	replay := func(minute int, pause time.Duration) {
		apply, err := c.Ledger.Replay(b.Context(), minuteOf(minuteAt(minute)), minuteAt(minute))
		must(err)
		for i := range 2 * regions {
			must(apply(fmt.Sprint("r", i%regions), i >= regions))
			time.Sleep(pause)
		}
		if start := minute - 12; start%10 == 0 && start >= firstMinute {
			must(c.Ledger.ReplayBlock(b.Context(), block, minuteAt(start)))
		}
	}
	for minute := firstMinute; minute <= lastMinute; minute++ {
		replay(minute, 0)
	}

	public, err := net.Listen("tcp", *listen)
	must(err)
	ctx, stop := context.WithTimeout(b.Context(), *length)
	defer stop()
	asked := make(chan struct{})
	routes := sync.OnceValue(func() http.Handler { setClock(); close(asked); return newNode(ctx, c) })
	go func() {
		_ = node.ServeHTTP(ctx, public, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			pprof.Do(r.Context(), pprof.Labels("route", fmt.Sprint(r.URL.Path, " ", r.URL.Query().Has("service"))), func(context.Context) { routes().ServeHTTP(w, r) })
		}))
	}()
	fmt.Printf("serving http://%s\n", public.Addr())
	select {
	case <-asked:
	case <-ctx.Done():
	}
	go applyEachMinute(ctx, c.Ledger, now, must)
	for minute := lastMinute + 1; clock.Sleep(ctx, minuteAt(minute+1).Add(35*time.Second).Sub(now())); minute++ {
		if !*quiet {
			replay(minute, 800*time.Millisecond)
		}
	}
}
