package http1

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/base/beat"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func start(t testing.TB, s *Server) (addr string, stop func()) {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { must(0, s.Serve(ctx, beat.Listener{Listener: ln})) })
	t.Cleanup(serving.Wait)
	return ln.Addr().String(), func() { cancel(); serving.Wait() }
}

// echo answers with the path and the body.
var echo = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/panic":
		panic(http.ErrAbortHandler)
	case "/unread":
		_, _ = io.WriteString(w, "unread")
		return
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
	}
	fmt.Fprintf(w, "%q %.100q", r.URL.Path, body)
})

// exchange sends text, and returns the bodies of the answers up to the first failure.
func exchange(addr, text string) (answers []string) {
	conn := must(net.Dial("tcp", addr)).(*net.TCPConn)
	defer conn.Close()
	_ = errors.Join(conn.SetLinger(0), conn.SetDeadline(time.Now().Add(time.Minute)))
	go func() {
		_, _ = io.WriteString(conn, text) // the server may close first
		_ = conn.CloseWrite()
	}()
	for in := bufio.NewReader(conn); ; {
		resp, err := http.ReadResponse(in, nil)
		if err != nil {
			return answers
		}
		body, _ := io.ReadAll(resp.Body)
		if resp.Body.Close(); resp.StatusCode >= http.StatusBadRequest {
			return append(answers, "failed")
		}
		answers = append(answers, fmt.Sprintf("%d %s", resp.StatusCode, body))
	}
}

const (
	post = "POST /a HTTP/1.1\r\nHost: h\r\n"
	get  = "GET /next HTTP/1.1\r\nHost: h\r\n\r\n"
)

var conversations = []string{
	post + "Content-Length: 3\r\n\r\nabc" + get,
	post + "Content-Length: 3\r\n\r\nabc\r\n" + get,
	post + "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1;x\r\nc\r\n0\r\nTrailer: 1\r\n\r\n" + get,
	post + "Transfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n0\r\n\r\n" + get,
	post + "Transfer-Encoding: chunked\r\n\r\nx\r\n" + get,
	post + "Transfer-Encoding: gzip\r\n\r\n" + get,
	post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab" + get,
	post + "Content-Length : 3\r\n\r\nabc" + get,
	post + "Content-Length: 300\r\n\r\nabc",
	post + "Expect: 100-continue\r\nContent-Length: 3\r\n\r\nabc" + get,
	post + "Expect: more\r\n\r\n" + get,
	post + "Connection: close\r\n\r\n" + get,
	post + "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n\r\n" + get,
	"POST /unread HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\n\r\nabc" + get,
	"POST /unread HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n" + get,
	"POST /a HTTP/1.0\r\nContent-Length: 3\r\n\r\nabc" + get,
	"POST /a HTTP/1.1\r\n\r\n" + get,
	"GET /panic HTTP/1.1\r\nHost: h\r\n\r\n" + get,
	"GET / HTTP/3.0\r\nHost: h\r\n\r\n",
	"nonsense\r\n\r\n" + get,
}

func TestAnswersAreThoseOfNetHTTP(t *testing.T) {
	ours, _ := start(t, &Server{Handler: echo})
	theirs := httptest.NewServer(echo)
	defer theirs.Close()
	large := strings.Repeat("x", 2<<20)
	for _, text := range append(slices.Clone(conversations),
		post+"Content-Length: 2097152\r\n\r\n"+large+get,
		"POST /unread HTTP/1.1\r\nHost: h\r\nContent-Length: 2097152\r\n\r\n"+large+get,
		"OPTIONS * HTTP/1.1\r\nHost: h\r\n\r\n"+get,
		post+"Long: "+large+"\r\n\r\n"+get,
	) {
		if got, want := exchange(ours, text), exchange(theirs.Listener.Addr().String(), text); !slices.Equal(got, want) {
			t.Errorf("%.200q: got %q, want %q", text, got, want)
		}
	}
}

// Where both servers take a request, they agree on its path and its body.
func FuzzAgainstNetHTTP(f *testing.F) {
	for _, text := range conversations {
		f.Add(text)
	}
	ours, _ := start(f, &Server{Handler: echo})
	theirs := httptest.NewUnstartedServer(echo)
	theirs.Config.DisableGeneralOptionsHandler = true
	theirs.Start()
	f.Cleanup(theirs.Close)
	f.Fuzz(func(t *testing.T, text string) {
		got, want := exchange(ours, text), exchange(theirs.Listener.Addr().String(), text)
		for i := range min(len(got), len(want)) {
			if got[i] != want[i] && got[i] != "failed" && want[i] != "failed" && !strings.Contains(text, "HEAD") {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	})
}

func TestAnOldConnectionIsClosedWithAnAnswer(t *testing.T) {
	addr, _ := start(t, &Server{Handler: echo, MaxAge: func() time.Duration { return 0 }})
	resp := must(http.Head("http://" + addr)) //nolint:bodyclose // it is, below
	if resp.Body.Close(); resp.StatusCode != http.StatusOK || !resp.Close {
		t.Errorf("got %+v", resp)
	}
}

func TestADismissedConnectionIsClosedWithAnAnswer(t *testing.T) {
	var dismissed atomic.Bool
	addr, _ := start(t, &Server{Handler: echo, Dismisses: func(time.Time) bool { return dismissed.Load() }})
	for _, want := range []bool{false, true} {
		dismissed.Store(want)
		resp := must(http.Head("http://" + addr)) //nolint:bodyclose // it is, below
		if resp.Body.Close(); resp.StatusCode != http.StatusOK || resp.Close != want {
			t.Errorf("got %+v", resp)
		}
	}
}

func TestStoppingFinishesTheRequestsInProgress(t *testing.T) {
	reading := make(chan struct{}, 2)
	addr, stop := start(t, &Server{StopWithin: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reading <- struct{}{}
		echo(w, r)
	})})
	idle, busy := must(net.Dial("tcp", addr)), must(net.Dial("tcp", addr))
	must(io.WriteString(idle, get))
	must(io.WriteString(busy, post+"Content-Length: 3\r\n\r\na"))
	<-reading
	<-reading
	go stop()
	must(io.ReadAll(idle))
	must(io.WriteString(busy, "bc"))
	if got := string(must(io.ReadAll(busy))); !strings.Contains(got, "Connection: close") || !strings.HasSuffix(got, `"abc"`) {
		t.Errorf("got %q", got)
	}
}

func TestTLS(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	addr, _ := start(t, &Server{TLS: certified.TLS, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.TLS.HandshakeComplete)
	})})
	for scheme, want := range map[string]string{"https://": "true", "http://": "to an HTTPS server"} {
		resp := must(certified.Client().Get(scheme + addr)) //nolint:bodyclose // it is, below
		got := string(must(io.ReadAll(resp.Body)))
		if resp.Body.Close(); !strings.Contains(got, want) {
			t.Errorf("%s gave %q", scheme, got)
		}
	}
}
