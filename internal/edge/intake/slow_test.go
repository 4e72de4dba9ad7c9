package intake

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tracefold/internal/base/memory"
	"tracefold/internal/testenv"
)

// stall sends the start of a request that announces size bytes, and returns a function that waits for its answer.
type stall func(t *testing.T, e *edge, size, sent int) (answer func() string)

func stallHTTP(t *testing.T, e *edge, size, sent int) func() string {
	conn := must(net.Dial("tcp", e.http.Listener.Addr().String())).(*net.TCPConn)
	t.Cleanup(func() { conn.Close() })
	must(fmt.Fprintf(conn, "POST /v1/traces HTTP/1.1\r\nHost: x\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", typeProtobuf, size, make([]byte, sent)))
	return func() string {
		_ = conn.CloseWrite() // the server may have closed it
		answer, _ := io.ReadAll(conn)
		return string(answer)
	}
}

func stallGRPC(t *testing.T, e *edge, size, sent int) func() string {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	body, rest := io.Pipe()
	answered := make(chan reply, 1)
	go func() {
		defer body.Close()
		answered <- post(&http.Client{Transport: transport}, "http://"+e.addr+exportMethod, body, "Content-Type", "application/grpc")
	}()
	t.Cleanup(func() { rest.Close(); transport.CloseIdleConnections() })
	_, _ = rest.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), make([]byte, sent)...)) // it may have been refused
	return func() string {
		rest.Close()
		return "status " + (<-answered).header.Get("Grpc-Status")
	}
}

// awaitStalls waits until the server reads or has refused each of n stalled requests. A request's time
// counts from then, which on a busy machine is well after it was sent.
func (e *edge) awaitStalls(t *testing.T, n int, busy *atomic.Int32) {
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		refused := int(busy.Load())
		e.budget.mu.Lock()
		reading := e.budget.reading.Len()
		e.budget.mu.Unlock()
		if refused+reading >= n {
			return
		}
	}
	t.Fatal("the server has not begun every slow request")
}

func TestSlowSendersLockNobodyOut(t *testing.T) {
	testenv.Long(t)
	const limit, size = 16 << 20, 3_400_000
	for protocol, c := range map[string]struct {
		stall     stall
		retryable string
	}{"HTTP": {stallHTTP, "HTTP/1.1 503"}, "gRPC": {stallGRPC, "status 14"}} {
		for _, sent := range []int{10, 100_000, 3_000_000} {
			t.Run(fmt.Sprint(protocol, sent), func(t *testing.T) {
				t.Parallel()
				var busy atomic.Int32
				e := start(t, Config{Memory: memory.Fixed(limit), OnBusy: func() { busy.Add(1) }}, newMemorySink())
				answers := []func() string{c.stall(t, e, size, sent)}
				for range min(4*limit/sent, 200) {
					answers = append(answers, c.stall(t, e, size, sent))
				}
				e.awaitStalls(t, len(answers), &busy)
				time.Sleep(2 * slowAfter)
				e.budget.stopClock()
				for _, spans := range []int{10, 1000, 8000} {
					request := asProtobuf(traces(spans, 400))
					if err := e.export(t.Context(), request); err != nil {
						t.Errorf("%d spans over gRPC: %v", spans, err)
					}
					if r := e.post("/v1/traces", typeProtobuf, request); r.code != http.StatusOK {
						t.Errorf("%d spans over HTTP: %+v", spans, r)
					}
				}
				for i, answer := range answers {
					if got := answer(); !strings.HasPrefix(got, c.retryable) {
						t.Errorf("slow sender %d got %.200q", i, got)
					}
				}
			})
		}
	}
}

// Like many clients, this sender reads no answer until it has written its whole body. Its pause is the fault.
func TestASenderThatIsCutOffGetsItsAnswerAfterAPause(t *testing.T) {
	t.Parallel()
	const size, sent = 15 << 20, 100
	e := start(t, Config{}, newMemorySink())
	conn := must(net.Dial("tcp", e.http.Listener.Addr().String()))
	defer conn.Close()
	must(fmt.Fprintf(conn, "POST /v1/traces HTTP/1.1\r\nHost: x\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", typeProtobuf, size, make([]byte, sent)))
	e.awaitStalls(t, 1, new(atomic.Int32))
	e.budget.mu.Lock()
	e.budget.evict(e.budget.reading.Front().Value.(*lease))
	e.budget.mu.Unlock()

	time.Sleep(2 * time.Second)
	if _, err := conn.Write(make([]byte, size-sent)); err != nil {
		t.Fatal(err)
	}
	if answer, err := io.ReadAll(conn); err != nil || !bytes.HasPrefix(answer, []byte("HTTP/1.1 503")) {
		t.Errorf("%v: %.200q", err, answer)
	}
}

func TestASlowSenderIsServedWhileThereIsRoom(t *testing.T) {
	t.Parallel()
	e, request := start(t, Config{}, newMemorySink()), asProtobuf(traces(1000, 400))
	body, rest := io.Pipe()
	go func() {
		time.Sleep(2 * slowAfter)
		_, err := rest.Write(request[100:])
		rest.CloseWithError(err)
	}()
	if r := post(e.http.Client(), e.http.URL+"/v1/traces", io.MultiReader(bytes.NewReader(request[:100]), body), "Content-Type", typeProtobuf); r.code != http.StatusOK {
		t.Errorf("%+v", r)
	}
}

// The handlers are held before they read, as on a node that is short of CPU.
func TestStreamsThatAreNotReadYetAreInsideTheBudget(t *testing.T) {
	const limit, streams = 4 << 20, 200
	var held, refused atomic.Int32
	sink, proceed := newMemorySink(), make(chan struct{})
	sink.admit = func() error {
		held.Add(1)
		<-proceed
		return nil
	}
	e, request := start(t, Config{Memory: memory.Fixed(limit)}, sink), asProtobuf(traces(1000, 400))
	go func() {
		defer close(proceed)
		for held.Load()+refused.Load() < streams {
			time.Sleep(time.Millisecond)
		}
	}()
	inParallel(streams, streams, func(int) {
		if err := e.export(t.Context(), request); status.Code(err) == codes.Unavailable {
			refused.Add(1)
		} else if err != nil {
			t.Error(err)
		}
	})
	if n := held.Load(); n == 0 || n*(64<<10) > limit {
		t.Errorf("%d streams could each buffer their window at once", n)
	}
	for deadline := time.Now().Add(10 * time.Second); e.budget.inUse(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the budget was not all given back")
		}
	}
}

func (b *budget) inUse() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used != 0 || b.outside != nil || b.reading.Len() > 0
}

// stopClock makes all later requests prompt, however long a busy machine takes to move their bytes.
func (b *budget) stopClock() {
	b.mu.Lock()
	defer b.mu.Unlock()
	stopped := time.Now()
	b.now = func() time.Time { return stopped }
}
