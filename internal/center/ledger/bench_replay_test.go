package ledger_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"flag"
	"fmt"
	"hash/crc32"
	"net"
	"net/http"
	httppprof "net/http/pprof"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/grafana/tempo"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/standing"
	"tracefold/internal/center/sums"
	"tracefold/internal/center/webui"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node"
)

var (
	listen  = flag.String("listen", "127.0.0.1:7400", "where BenchmarkReplayedHour answers")
	length  = flag.Duration("length", 5*time.Minute, "for how long")
	quiet   = flag.Bool("quiet", false, "have its node do nothing by itself: a minute arrives only at each request for /next")
	older   = flag.String("older", "", "the -models of another seed, whose first one stands for those of the earlier minutes in which a trace may go on")
	memory  = flag.Int64("memory", 8<<30, "its memory_bytes; the default is that of a machine with 4 cores and 16 GiB")
	remote  = flag.Duration("remote", 0, "how long a read of four files in seven takes, as if they were on other nodes")
	applied = flag.Int("applied", 3, "how many models its node decodes each minute; the busiest of five nodes has three of twelve regions")
)

// The hour that is asked for is not aligned to any block. It ends with the minutes of BenchmarkJoins, and later ones arrive meanwhile.
const regions, firstMinute, lastMinute = 12, -57, 2

// applyEachMinute does the work of applying models, from each seal on, and stores nothing.
func applyEachMinute(ctx context.Context, l *ledger.Ledger, now func() time.Time, must func(error)) {
	file, err := os.ReadFile(joinsFile(0, 0, "model"))
	must(err)
	entry := spool.Entry{Start: minuteAt(0), Length: time.Minute, ModelBytes: int64(len(file))}
	for minute := lastMinute + 2; clock.Sleep(ctx, minuteAt(minute).Add(20*time.Second).Sub(now())); minute++ {
		for range *applied {
			go pprof.Do(ctx, pprof.Labels("route", "applying"), func(context.Context) {
				began := time.Now()
				for ctx.Err() == nil && l.Prepare(ctx, "other", entry, sums.InMemory(file)) == nil {
					time.Sleep(100 * time.Millisecond) // for a free slot
				}
				if ctx.Err() == nil {
					fmt.Printf("a model of minute %d took %.1f s\n", minute, time.Since(began).Seconds())
				}
			})
		}
	}
}

// remoteDisk has the delay of -remote. The store opens a file for each read.
type remoteDisk struct{ vfs.FS }

func (d remoteDisk) Open(name string) (vfs.File, error) {
	if crc32.ChecksumIEEE([]byte(name))%7 < 4 {
		time.Sleep(*remote)
	}
	return d.FS.Open(name)
}

func save(path string, v any) error {
	var encoded bytes.Buffer
	return cmp.Or(gob.NewEncoder(&encoded).Encode(v), os.WriteFile(path, encoded.Bytes(), 0o644))
}

func load(path string, into any) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return gob.NewDecoder(f).Decode(into)
}

func saveMinutes(ctx context.Context, l *ledger.Ledger) error {
	for region, r := range l.Cached().Regions {
		for minute, rec := range r.Records {
			m, err := l.MinuteOf(ctx, rec)
			if err = cmp.Or(err, save(joinsFile(region, minute, "minute"), m)); err != nil {
				return err
			}
		}
	}
	return nil
}

// replayed returns what a region gets at each time, out of the minutes that BenchmarkJoins left, and the one block that all ten minutes then have.
// Each even region has the models of the first, and each odd one those of the second. All have the same sums of other minutes, in a cycle of five.
func replayed(must func(error)) (func(region int, t time.Time) ledger.Minute, sums.File) {
	var saved [2][lastMinute + 1]ledger.Minute
	for region := range saved {
		for minute := range saved[region] {
			must(load(joinsFile(region, minute, "minute"), &saved[region][minute]))
		}
	}
	var standIn ledger.Minute
	if *older != "" {
		must(load(filepath.Join(*older, filepath.Base(joinsFile(0, 0, "minute"))), &standIn))
	}
	inCycle := func(t time.Time) ledger.Minute { return saved[t.Minute()%5%2][1+t.Minute()%5/2%2] }
	var block sums.File
	if path := joinsFile(0, 0, "block"); load(path, &block) != nil {
		var err error
		block, err = ledger.BlockOf(minuteAt(0), inCycle)
		must(err)
		must(save(path, block))
	}
	return func(region int, t time.Time) ledger.Minute {
		if minute := int(t.Sub(minuteAt(0)) / time.Minute); minute >= 0 && minute <= lastMinute {
			return saved[region%2][minute]
		}
		m := inCycle(t)
		if t.Before(minuteAt(0)) && minuteAt(0).Sub(t) <= stitch.Reach {
			m.StandIn = &standIn
		}
		return m
	}, block
}

// BenchmarkReplayedHour serves bench/operators an hour of every region, of which three minutes have models. The node starts at the first request.
// From then on, all regions deliver each minute within ten seconds, and join their calls in the next ten.
func BenchmarkReplayedHour(b *testing.B) {
	if *modelDir == "" {
		b.Skip("it needs -models DIR, after BenchmarkJoins has run there")
	}
	background.Enable(background.Cores() + 4)
	background.Favor()
	var ahead atomic.Int64
	now := func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	setClock := func() { ahead.Store(int64(time.Until(minuteAt(lastMinute + 2)))) }
	setClock()
	c := querytest.OnDisk(b, remoteDisk{vfs.OS(b.TempDir())}, ledger.Config{Now: now, MemoryBytes: *memory / 2})
	c.Ledger.StopCompacting()
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	minuteOf, block := replayed(must)
	replay := func(minute int, pause time.Duration) {
		stored := map[*ledger.Record]func(string, bool) error{}
		for i := range 2 * regions {
			m := minuteOf(i, minuteAt(minute))
			if stored[m.Record] == nil {
				var err error
				stored[m.Record], err = c.Ledger.Replay(b.Context(), m, minuteAt(minute))
				must(err)
			}
			must(stored[m.Record](fmt.Sprint("r", i%regions), i >= regions))
			time.Sleep(pause)
		}
		if start := minute - 12; start%10 == 0 && start >= firstMinute {
			must(c.Ledger.ReplayBlock(b.Context(), block, minuteAt(start)))
		}
	}
	for minute := firstMinute; minute <= lastMinute; minute++ {
		replay(minute, 0)
	}

	debug.SetMemoryLimit(*memory / 8 * 7) // as on a node
	public, err := net.Listen("tcp", *listen)
	must(err)
	ctx, stop := context.WithTimeout(b.Context(), *length)
	defer stop()
	asked, next := make(chan struct{}), lastMinute
	routes := sync.OnceValue(func() http.Handler { setClock(); close(asked); return newNode(ctx, c) })
	go func() {
		_ = node.ServeHTTP(ctx, public, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/next" {
				next++
				ahead.Store(int64(time.Until(minuteAt(next + 2))))
				replay(next, 0)
				return
			}
			pprof.Do(r.Context(), pprof.Labels("route", routeOf(r)), func(context.Context) { routes().ServeHTTP(w, r) })
		}))
	}()
	fmt.Printf("serving http://%s\n", public.Addr())
	select {
	case <-asked:
	case <-ctx.Done():
	}
	if *quiet {
		<-ctx.Done()
	}
	go applyEachMinute(ctx, c.Ledger, now, must)
	for minute := lastMinute + 1; clock.Sleep(ctx, minuteAt(minute+1).Add(35*time.Second).Sub(now())); minute++ {
		replay(minute, 800*time.Millisecond)
	}
}

// routeOf names a kind of request in a profile.
func routeOf(r *http.Request) string {
	q := r.URL.Query()
	name := fmt.Sprint(r.URL.Path, " ", q.Get("by"), quoted.ReplaceAllString(q.Get("query")+q.Get("q"), ""))
	if q.Has("service") {
		name += " of one"
	}
	return name
}

var quoted = regexp.MustCompile(`"[^"]*"|traces_(spanmetrics_)?`)

// newNode returns the routes with empty caches. It keeps the standing views up to date until ctx ends.
func newNode(ctx context.Context, c *querytest.Center) http.Handler {
	mux, e := http.NewServeMux(), query.New(c.Ledger, c.Store, query.Limits{MemoryBytes: *memory / 4, CacheBytes: *memory / 4})
	metrics := prom.New(e, prom.Config{Window: time.Minute, Grace: 20 * time.Second, MaxSamples: int(*memory / 512)})
	api.Mount(mux, e)
	mux.HandleFunc("/debug/pprof/", httppprof.Index)
	mux.HandleFunc("/debug/pprof/profile", httppprof.Profile)
	webui.Mount(mux, e, nil)
	metrics.Mount(mux)
	jaeger.Mount(mux, e, noRealTraces{}, metrics)
	tempo.Mount(mux, grafana.Source{Engine: e, Metrics: metrics}, noRealTraces{})
	var views standing.Views
	if !*quiet {
		go pprof.Do(ctx, pprof.Labels("route", "standing"), func(ctx context.Context) { views.Run(ctx, e, mux) })
	}
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := views.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	return api.Yielding(c.Ledger.Behind, background.Cores()/2, mux)
}

type noRealTraces struct{ tempo.Archive }

func (noRealTraces) Search(context.Context, archive.Query) (*archive.Results, error) {
	return &archive.Results{}, nil
}

func (noRealTraces) SearchRings(context.Context, archive.RingQuery) (*archive.RingResults, error) {
	return &archive.RingResults{}, nil
}

func (noRealTraces) Examples(context.Context, archive.ExampleQuery) ([]archive.Example, error) {
	return nil, nil
}
