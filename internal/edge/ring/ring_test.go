package ring

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
)

// rig is a ring in a bubble. Request i holds one span, of trace i.
type rig struct {
	*Ring
	t        *testing.T
	disk     *vfs.Mem
	stop     func()
	payloads [][]byte
	times    []int64
	slim     bool // the region is overloaded
}

func withRing(t *testing.T, cfg Config, fn func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, disk: vfs.NewMem()}
		r.start(cfg)
		defer func() { r.stop() }()
		fn(r)
	})
}

func (r *rig) start(cfg Config) {
	ctx, cancel := context.WithCancel(context.Background())
	done, ring := make(chan struct{}), New(r.disk, cfg)
	go func() { ring.Run(ctx); close(done) }()
	r.Ring, r.stop = ring, func() { cancel(); <-done }
}

func idOf(i int) span.TraceID {
	return span.TraceID(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(i)))
}

func (r *rig) add(n, size int) {
	for range n {
		i, payload := len(r.payloads), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(payload)
		otlp := exacttest.Request("s", exacttest.Span{Trace: idOf(i), ID: 1, Payload: payload})
		b, err := record.NewParser(nil).Traces(otlp)
		if r.slim {
			b, err = record.NewParser(nil).Encoded(otlp, func(int) error { return nil }, func(b *record.Batch) error {
				b.Slim(func(span.TraceID) bool { return false })
				return record.NewEncoder().Encode(b)
			})
		}
		if err != nil {
			r.t.Fatal(err)
		}
		req := intake.Request{Body: otlp}
		if i%2 == 0 {
			req = intake.Request{Encoding: intake.Gzip, Body: exacttest.Gzip(otlp)}
		}
		time.Sleep(10 * time.Millisecond)
		r.payloads, r.times = append(r.payloads, payload), append(r.times, time.Now().UnixNano())
		r.Add(req, b)
	}
}

// check looks for every request, and returns how many it found. Each must be
// right, and each miss must be explained.
func (r *rig) check() int {
	r.t.Helper()
	s := Search{TraceBytes: 1 << 30, Bytes: 1 << 30}
	for i := range r.payloads {
		s.Traces = append(s.Traces, idOf(i))
	}
	found := r.Find(r.t.Context(), s)
	for i, payload := range r.payloads {
		j := slices.IndexFunc(found.Pieces, func(p exact.Piece) bool { return p.Trace == idOf(i) })
		at := r.times[i]
		if j >= 0 && !bytes.Contains(found.Pieces[j].OTLP, payload) {
			r.t.Fatalf("request %d came back changed", i)
		}
		if j < 0 && at > found.Since && !slices.ContainsFunc(found.Gaps, func(l exact.Gap) bool { return l.From <= at && at <= l.To }) {
			r.t.Fatalf("request %d at %d is missing, without a reason among %d, %v", i, at, found.Since, found.Gaps)
		}
	}
	return len(found.Pieces)
}

func (r *rig) used() (n int64) {
	infos, _ := r.disk.List(dir)
	for _, info := range infos {
		n += info.Size
	}
	return n
}

func TestALargeSpanCostsAsManyUsualOnes(t *testing.T) {
	withRing(t, Config{Bytes: 2 << 20}, func(r *rig) {
		r.add(1, 100*spanBytes)
		if found := r.Find(r.t.Context(), Search{Traces: []span.TraceID{idOf(0)}, TraceBytes: 1 << 30, Bytes: 1 << 30}); found.Walked != 100 {
			r.t.Errorf("it counts as %d", found.Walked)
		}
	})
}

func TestKeepsTheNewestWithinItsBound(t *testing.T) {
	withRing(t, Config{Bytes: 2 << 20}, func(r *rig) {
		for range 30 {
			if r.add(100, 2000); r.used() > 2<<20 {
				t.Fatalf("it takes %d bytes", r.used())
			}
		}
		if n := r.check(); n < 800 || n > 1050 {
			t.Errorf("it holds %d requests of 2 kB in 2 MiB", n)
		}
		r.add(1, 3<<20)
		if n := r.check(); n < 800 {
			t.Errorf("a request larger than the ring left only %d", n)
		}
	})
}

func TestSurvivesRestarts(t *testing.T) {
	cfg := Config{Bytes: 8 << 20}
	withRing(t, cfg, func(r *rig) {
		r.add(300, 1000)
		r.stop()
		r.start(cfg)
		r.add(300, 1000)
		time.Sleep(time.Second)
		killed := r.disk.Clone() // as when the process is killed
		r.add(5, 1000)
		r.stop()
		r.disk = killed
		r.start(cfg)
		if r.payloads = r.payloads[:600]; r.check() != 600 {
			t.Error("written requests were lost")
		}
		r.stop()
		r.start(Config{Bytes: 256 << 10})
		if r.check(); r.used() > 256<<10 {
			t.Errorf("it takes %d bytes after a restart with a smaller bound", r.used())
		}
	})
}

// W1200: each miss must still be explained.
func TestARestartRemembersWhatAnOverloadLeftOut(t *testing.T) {
	cfg := Config{Bytes: 64 << 20}
	withRing(t, cfg, func(r *rig) {
		for _, r.slim = range []bool{false, true, false} {
			r.add(30, 100)
		}
		r.stop()
		if r.start(cfg); r.check() != 60 {
			t.Errorf("it has %d requests", r.check())
		}
	})
}

// L1323: requests with a credential are kept whole in an overload, between the others.
func TestAnOverloadThatKeepsSomeRequestsMakesFewFiles(t *testing.T) {
	cfg := Config{Bytes: 64 << 20}
	withRing(t, cfg, func(r *rig) {
		for i := range 2000 {
			r.slim = i%2 == 1
			r.add(1, 10)
		}
		r.slim = false
		time.Sleep(time.Minute)
		r.add(1, 10)
		r.stop()
		if r.start(cfg); r.check() != 1001 || len(listFiles(r.disk)) > 6 {
			t.Errorf("it has %d requests, in %d files", r.check(), len(listFiles(r.disk)))
		}
	})
}

func TestPowerLossAndDamageAreExplained(t *testing.T) {
	cfg := Config{Bytes: 4 << 20}
	for seed := range uint64(30) {
		withRing(t, cfg, func(r *rig) {
			r.add(300, 1000)
			time.Sleep(time.Second)
			if seed%2 == 0 {
				r.disk.SetFault(func(vfs.Op, string) error { return errors.New("off") })
			}
			r.stop()
			if r.disk.SetFault(nil); seed%2 == 0 {
				r.disk.Crash(seed)
			} else {
				rng, names := rand.New(rand.NewPCG(seed, 0)), r.disk.Files()
				for range 6 {
					r.disk.Flip(names[rng.IntN(len(names))], rng.Int64N(2500))
				}
			}
			r.start(cfg)
			r.add(10, 1000)
			if r.check() < 10 {
				t.Error("it does not go on")
			}
		})
	}
}

func TestGivesWayOnAFullDisk(t *testing.T) {
	withRing(t, Config{Bytes: 8 << 20, KeepFree: 1 << 20}, func(r *rig) {
		r.add(500, 2000)
		r.disk.SetCapacity(1<<20 + 300<<10)
		if time.Sleep(2 * time.Second); r.used() > 300<<10 || r.check() == 0 {
			t.Errorf("it takes %d bytes, of the 300 KiB that are spare", r.used())
		}
		r.disk.SetCapacity(1 << 20)
		if r.add(50, 2000); r.check() > 0 || r.used() > 0 {
			t.Errorf("it takes %d bytes, with none spare", r.used())
		}
		r.disk.SetCapacity(1 << 30)
		if r.add(50, 2000); r.check() != 50 {
			t.Error("it does not go on once there is room")
		}
	})
}

func TestAStuckDiskDoesNotHoldUpAdd(t *testing.T) {
	withRing(t, Config{Bytes: 1 << 30}, func(r *rig) {
		stuck := make(chan struct{})
		r.disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpWrite {
				<-stuck
			}
			return nil
		})
		r.add(50, 1<<20)
		close(stuck)
		if n := r.check(); n < 30 || n == 50 {
			t.Errorf("%d of 50 MiB waited in memory", n)
		}
		r.add(1, 10)
		r.stop()
		r.start(Config{Bytes: 1 << 30})
		r.check() // the next run knows of the gap too
	})
}

func TestKeysDroppedLaterDoNotComeOut(t *testing.T) {
	withRing(t, Config{Bytes: 1 << 20}, func(r *rig) {
		r.add(1, 100)
		r.stop()
		r.start(Config{Bytes: 1 << 20, DropKeys: []string{"payload"}})
		found := r.Find(r.t.Context(), Search{Traces: []span.TraceID{idOf(0)}, TraceBytes: 1000, Bytes: 1000})
		if len(found.Pieces) != 1 || !strings.Contains(string(found.Pieces[0].OTLP), "exacttest") || bytes.Contains(found.Pieces[0].OTLP, r.payloads[0][:8]) {
			t.Errorf("got %v", found)
		}
	})
}

func FuzzFiles(f *testing.F) {
	body := append(make([]byte, bodyHead), exacttest.Request("s", exacttest.Span{Trace: idOf(1)})...)
	f.Add(body, make([]byte, headerBytes-9), []byte("rest"))
	f.Fuzz(func(t *testing.T, body, header, rest []byte) {
		withRing(t, Config{Bytes: 1 << 20}, func(r *rig) {
			r.stop()
			data := append(recordFormat.Wrap(le.AppendUint32(nil, uint32(len(body)+9)), body), rest...)
			file := new(file)
			if err := errors.Join(r.disk.MkdirAll(dir), vfs.WriteAtomic(r.disk, file.name(dataSuffix), data),
				vfs.WriteAtomic(r.disk, file.name(indexSuffix), indexFormat.Wrap(nil, header), rest)); err != nil {
				t.Fatal(err)
			}
			r.start(Config{Bytes: 1 << 20})
			if r.add(2, 10); r.check() < 2 {
				t.Error("it does not go on")
			}
		})
	})
}
