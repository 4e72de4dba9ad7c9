package intake

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime/metrics"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/beat"
	"tracefold/internal/base/memory"
	"tracefold/internal/edge/intake/http1"
	"tracefold/internal/span/record"
)

// The tests of memory and the benchmarks run the server in a child process, so
// that the senders' costs are not counted.
const childVariable = "TRACEFOLD_TEST_INTAKE_CHILD"

func TestMain(m *testing.M) {
	if config := os.Getenv(childVariable); config != "" {
		var c childConfig
		must(0, json.Unmarshal([]byte(config), &c))
		c.serve()
		return
	}
	os.Exit(m.Run())
}

type childConfig struct {
	InFlightBytes int64
	Hold          time.Duration // how long the sink takes
	Profile       string        // a file for a CPU profile
}

// usage is what the child has used and stored so far.
type usage struct {
	CPU               time.Duration
	PeakBytes, Allocs uint64
	Spans             int64
}

// encodingSink writes frames and throws them away.
type encodingSink struct {
	hold    time.Duration
	spans   atomic.Int64
	mu      sync.Mutex
	encoder *record.Encoder
	frame   []byte
}

func (*encodingSink) Admit(*Ticket) error { return nil }

func (s *encodingSink) Encode(b *record.Batch) error { return s.encoder.Encode(b) }

func (s *encodingSink) Append(_ context.Context, _ *Ticket, b *record.Batch) error {
	s.mu.Lock()
	s.frame = s.encoder.Append(s.frame[:0], b, false)
	s.mu.Unlock()
	time.Sleep(s.hold)
	s.spans.Add(int64(b.Spans()))
	return nil
}

// serve prints its addresses, and then its usage for each line that it reads.
func (c childConfig) serve() {
	if c.Profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(c.Profile))))
		defer pprof.StopCPUProfile()
	}
	sink := &encodingSink{hold: c.Hold, encoder: record.NewEncoder()}
	s := New(Config{Memory: memory.Fixed(cmp.Or(c.InFlightBytes, 256<<20))}, sink)
	forGRPC, forHTTP := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = s.GRPC().Serve(context.Background(), beat.Listener{Listener: forGRPC}) }()
	go func() {
		_ = (&http1.Server{Handler: s.Handler()}).Serve(context.Background(), beat.Listener{Listener: forHTTP})
	}()
	fmt.Println(forGRPC.Addr(), forHTTP.Addr())
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		var u syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		// The runtime never unmaps its heap, so what it has mapped is the peak.
		samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/gc/heap/allocs:objects"}}
		metrics.Read(samples)
		must(0, json.NewEncoder(os.Stdout).Encode(usage{time.Duration(u.Utime.Nano() + u.Stime.Nano()), samples[0].Value.Uint64(), samples[1].Value.Uint64(), sink.spans.Load()}))
	}
}

type child struct {
	grpcAddr, url string
	in            io.Writer
	out           *bufio.Reader
}

func startChild(t testing.TB, c childConfig, env ...string) *child {
	cmd := exec.Command(must(os.Executable()))
	cmd.Env = append(append(os.Environ(), env...), childVariable+"="+string(must(json.Marshal(c))))
	in := must(cmd.StdinPipe())
	ch := &child{in: in, out: bufio.NewReader(must(cmd.StdoutPipe()))}
	must(0, cmd.Start())
	t.Cleanup(func() {
		if in.Close(); cmd.Wait() != nil {
			t.Errorf("the server ended with %v", cmd.ProcessState)
		}
	})
	must(fmt.Fscanln(ch.out, &ch.grpcAddr, &ch.url))
	ch.url = "http://" + ch.url + "/v1/traces"
	return ch
}

func (c *child) usage() (u usage) {
	must(fmt.Fprintln(c.in))
	must(0, json.Unmarshal(must(c.out.ReadBytes('\n')), &u))
	return u
}
