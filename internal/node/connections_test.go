package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"tracefold/internal/base/memory"
)

func TestConnectionsStayWithinTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := memory.NewBudget(100 * connectionBytes)
		set := publicConnections(budget)
		var last *connection
		for range 200 {
			conn, _ := net.Pipe()
			if last = (&connection{Conn: conn, set: set}); !set.add(last) {
				t.Fatal("idle connections kept a new one out")
			}
			time.Sleep(idleAfter)
		}
		if held := budget.Held()[memory.Connections]; len(set.open) != 40 || held != 40*connectionBytes {
			t.Errorf("%d connections are open, and hold %d bytes", len(set.open), held)
		}
		if last.Close(); budget.Held()[memory.Connections] != 39*connectionBytes {
			t.Error("a closed connection still counts")
		}
	})
}

func TestASenderThatHasJustConnectedOutlastsIdleOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := publicConnections(memory.NewBudget(100 * connectionBytes))
		connect := func() *connection {
			conn, _ := net.Pipe()
			c := &connection{Conn: conn, set: set}
			set.add(c)
			time.Sleep(idleAfter)
			return c
		}
		for range 100 {
			connect().NoteRequest()
		}
		slow := connect()
		for range 20 {
			connect().NoteRequest()
		}
		if !set.open[slow] {
			t.Error("it was closed, though others had been silent for longer")
		}
	})
}

func TestAnHTTPSenderDialsAgainEveryFewMinutesAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ln, dials := bufconn.Listen(1<<16), 0
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() { _ = ServeHTTP(ctx, ln, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})) }()
		client := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			dials++
			return ln.DialContext(ctx)
		}}}
		defer client.CloseIdleConnections()
		for range time.Hour / (5 * time.Second) {
			resp, err := client.Post("http://edge/", "", io.LimitReader(nil, 0)) // a body that cannot be sent twice
			if err != nil {
				t.Fatal(err)
			}
			resp.Body.Close()
			time.Sleep(5 * time.Second)
		}
		if dials < 9 || dials > 20 {
			t.Errorf("it dialled %d times in an hour", dials)
		}
	})
}
