package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/node/pki"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var errOdd = Sentinel("peer/odd", "odd\nnumber")

func startNode(t testing.TB, network Network, a *pki.Authority, region, addr string) *Node {
	n := New(network, must(a.Credentials(pki.Identity{Role: pki.Edge, Region: region, Name: "n"})))
	HandleJSON(n, "/half", func(_ context.Context, v int) (int, error) {
		if v%2 == 1 {
			return 0, fmt.Errorf("halving %d: %w", v, errOdd)
		}
		return v / 2, nil
	})
	HandleData(n, "/repeat", func(_ context.Context, count int, data []byte) ([]byte, error) { return bytes.Repeat(data, count), nil })
	n.HandleStream("/echo", func(_ context.Context, conn net.Conn) {
		_, _ = conn.Write([]byte("hi"))
		_, _ = io.Copy(conn, conn)
	})
	if err := n.Start(t.Context(), addr); err != nil {
		t.Fatal(err)
	}
	return n
}

func exercise(t *testing.T, from *Node, addr string) {
	ctx := t.Context()
	if got := must(CallJSON[int, int](ctx, from, addr, "/half", 8)); got != 4 {
		t.Errorf("half of 8 is %d", got)
	}
	if _, err := CallJSON[int, int](ctx, from, addr, "/half", 7); !errors.Is(err, errOdd) || errors.Is(err, io.EOF) {
		t.Errorf("the error lost its cause: %v", err)
	}
	if _, err := CallBytes(ctx, from, addr, "/absent", 0); !errors.As(err, new(*Error)) {
		t.Errorf("an unknown path gave %v", err)
	}
	big := bytes.Repeat([]byte("0123456"), 200_000)
	if got := must(CallData(ctx, from, addr, "/repeat", 2, big)); !bytes.Equal(got, bytes.Repeat(big, 2)) {
		t.Error("bulk bytes changed")
	}
	conn := must(from.DialStream(ctx, addr, "/echo")) // closed when the node stops
	go func() { _, _ = conn.Write(big) }()
	got := make([]byte, 2+len(big))
	if must(io.ReadFull(conn, got)); string(got) != "hi"+string(big) {
		t.Error("the stream changed")
	}
}

// Y92
func TestANodeOfTheLastReleaseIsRefused(t *testing.T) {
	n := New(NewMem().Host("a"), nil)
	HandleJSON(n, "/same", func(_ context.Context, v int) (int, error) { return v, nil })
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/same", nil)
	r.Header.Set(versionHeader, "5")
	if n.route(w, r); !bytes.Contains(w.Body.Bytes(), []byte("peer protocol")) {
		t.Errorf("it answers %d %q", w.Code, w.Body)
	}
}

func TestCallsAndStreams(t *testing.T) {
	run := func(t *testing.T, one, other Network, addrs ...string) {
		a := must(pki.NewAuthority())
		n, m := startNode(t, one, a, "r1", addrs[0]), startNode(t, other, a, "r1", addrs[1])
		exercise(t, n, m.Addr())
		exercise(t, n, n.Addr())
		stranger := startNode(t, other, a, "r2", addrs[2])
		if _, err := CallJSON[int, int](t.Context(), stranger, n.Addr(), "/half", 2); err == nil {
			t.Error("another region was served")
		}
	}
	run(t, TCP, TCP, "127.0.0.1:0", "127.0.0.1:0", "127.0.0.1:0")
	synctest.Test(t, func(t *testing.T) {
		m := NewMem()
		run(t, m.Host("a"), m.Host("b"), "a:1", "b", "c:1")
	})
}

func TestAnUploadMayBeRefusedUnreadAndFailsIfItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, a := NewMem(), must(pki.NewAuthority())
		n, other := startNode(t, m.Host("a"), a, "r1", "a:1"), startNode(t, m.Host("b"), a, "r1", "b:1")
		failed := make(chan error, 1)
		HandleUpload(other, "/put", func(_ context.Context, refuse bool, data io.Reader) ([]byte, error) {
			if !refuse {
				m.Cut("a", "b")
				_, err := io.Copy(io.Discard, data)
				failed <- err
			}
			return nil, errOdd
		})
		big := make([]byte, 8<<20)
		if _, err := CallData(t.Context(), n, "b:1", "/put", true, big); !errors.Is(err, errOdd) {
			t.Errorf("the refusal came as %v", err)
		}
		began := time.Now()
		go func() { _, _ = CallData(t.Context(), n, "b:1", "/put", false, big) }()
		if err := <-failed; err == nil || time.Since(began) > stalledFor+time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		m.Heal()
		time.Sleep(time.Minute) // net/http lingers on a connection that it closes
	})
}

func TestCutHoldsBytesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, a := NewMem(), must(pki.NewAuthority())
		n, other := startNode(t, m.Host("a"), a, "r1", "a:1"), startNode(t, m.Host("b"), a, "r1", "b:1")
		calls := make(chan int, 3)
		HandleJSON(other, "/note", func(_ context.Context, v int) (int, error) { calls <- v; return v, nil })
		must(CallJSON[int, int](t.Context(), n, "b:1", "/note", 1))
		conn := must(n.DialStream(t.Context(), "b:1", "/echo"))
		m.Cut("b", "a")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := CallJSON[int, int](ctx, n, "b:1", "/note", 2); !errors.Is(err, context.DeadlineExceeded) || len(calls) != 2 {
			t.Fatalf("with only answers cut: %v after %d calls", err, len(calls))
		}
		must(conn.Write([]byte("!")))
		time.AfterFunc(time.Minute, func() { m.Heal() })
		began, got := time.Now(), make([]byte, 3)
		if must(io.ReadFull(conn, got)); string(got) != "hi!" || time.Since(began) != time.Minute {
			t.Fatalf("read %q after %v", got, time.Since(began))
		}
	})
}

func FuzzCallBody(f *testing.F) {
	f.Add([]byte("\x011data"))
	echo := callHandler(func(_ context.Context, request []byte, data io.Reader, size int64) ([]byte, error) {
		rest, err := readBody(data, size)
		return append(request, rest...), err
	})
	f.Fuzz(func(t *testing.T, body []byte) {
		if got, err := echo.decode(t.Context(), bytes.NewReader(body), int64(len(body))); err == nil && !bytes.HasSuffix(body, got) {
			t.Fatalf("%q decoded as %q, %v", body, got, err)
		}
	})
}

func BenchmarkCall(b *testing.B) {
	a := must(pki.NewAuthority())
	n, m := startNode(b, TCP, a, "r1", "127.0.0.1:0"), startNode(b, TCP, a, "r1", "127.0.0.1:0")
	for _, size := range []int{100, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				must(CallData(b.Context(), n, m.Addr(), "/repeat", size, []byte{1}))
			}
		})
	}
}
