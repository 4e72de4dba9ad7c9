package center_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node"
	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/span"
)

// serveWithClocks starts a center that has a node for each skew. Node i takes links at "ci:link".
func serveWithClocks(t *testing.T, w *linktest.World, skews ...time.Duration) []served {
	return serveWithSteps(t, w, len(skews), func(node int) time.Duration { return skews[node] })
}

// serveWithSteps is serveWithClocks, for skews that change.
func serveWithSteps(t *testing.T, w *linktest.World, size int, skew func(node int) time.Duration) (nodes []served) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	client := &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return w.Net.Host("user").Dial(ctx, addr) },
	}}
	t.Cleanup(func() { client.CloseIdleConnections(); stop(); running.Wait(); time.Sleep(10 * time.Minute) })
	etcd := coord.NewMem(size)
	for i := range size {
		name := fmt.Sprint("c", i)
		host := w.Net.Host(name)
		env := node.Env{
			Config: config.Node{Role: pki.Center, HTTP: name + ":80", Link: name + ":link", Token: "secret", Window: time.Minute, Grace: 20 * time.Second},
			FS:     vfs.NewMem(), Network: host, Cluster: etcd.Join(ctx, coord.Member{Name: name, Addr: name + ":1"}),
			Peer: peer.New(host, w.Credentials(pki.Identity{Role: pki.Center, Name: name})),
			Now:  func() time.Time { return time.Now().Add(skew(i)) },
		}
		if err := env.Peer.Start(ctx, name+":1"); err != nil {
			t.Fatal(err)
		}
		running.Go(func() {
			if err := env.Serve(center.Serve); err != nil {
				t.Error(err)
			}
		})
		nodes = append(nodes, served{t, etcd, access.Client{URL: "http://" + name + ":80", Token: "secret", HTTP: client}})
	}
	return nodes
}

// Each window comes 25 s after its end, but r2's third comes after 110 s, when it is not overdue yet. r2 delivers to the node whose clock is wrong.
func TestOneCenterNodesClockChangesNoAnswer(t *testing.T) {
	const minutes = 6
	run := func(skew time.Duration) (answers []string) {
		synctest.Test(t, func(t *testing.T) {
			w, start := linktest.NewWorld(t), time.Now().UTC()
			nodes := serveWithClocks(t, w, 0, skew, 0)
			var sealing sync.WaitGroup
			defer sealing.Wait()
			for i, name := range []string{"r1", "r2"} {
				region := w.NewRegion(name, 1, time.Minute, new(linktest.WAN), link.Config{Centers: []string{fmt.Sprint("c", i, ":link")}, BitsPerSecond: 20e6})
				sealing.Go(func() {
					for m := range minutes {
						window, delay := start.Add(time.Duration(m)*time.Minute), 25*time.Second
						if name == "r2" && m == 2 {
							delay = 110 * time.Second
						}
						time.Sleep(time.Until(window.Add(time.Minute + delay)))
						region.Seal(spool.Window{Start: window, Model: querytest.Fit(t, time.Minute, querytest.Call(uint64(m), "get", window.Add(time.Second), time.Millisecond, span.StatusOK))})
					}
				})
			}
			var drawn int
			for time.Sleep(100 * time.Second); time.Since(start) < minutes*time.Minute; time.Sleep(20 * time.Second) {
				for i, n := range nodes {
					expr, now := url.QueryEscape("sum(increase(traces_span_metrics_calls_total[1m]))"), time.Now().Unix()
					graph := n.get(fmt.Sprintf("/api/v1/query_range?query=%s&start=%d&end=%d&step=60", expr, start.Unix(), now), http.StatusOK)
					rule := n.get(fmt.Sprintf("/api/v1/query?query=%s&time=%d", expr, now), http.StatusOK)
					answers = append(answers, fmt.Sprintf("after %v at node %d: %s %s", time.Since(start), i, strings.TrimSpace(string(graph)), rule))
					var reply struct {
						Data struct{ Result []struct{ Values []any } }
					}
					if err := json.Unmarshal(graph, &reply); err != nil || len(reply.Data.Result) != 1 {
						t.Fatalf("%s: %v", graph, err)
					}
					points := len(reply.Data.Result[0].Values)
					if points < drawn {
						t.Errorf("with a skew of %v, node %d gives %d points after %v, where %d were given", skew, i, points, time.Since(start), drawn)
					}
					drawn = points
				}
			}
		})
		return answers
	}
	want := run(0)
	for _, skew := range []time.Duration{40 * time.Second, 7 * time.Minute, -7 * time.Minute} {
		for i, got := range run(skew) {
			if got != want[i] {
				t.Errorf("with a skew of %v:\n got %swant %s", skew, got, want[i])
				break
			}
		}
	}
}

// G38+.
func TestRegionsAreToldTheMedianOfTheCentersClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := linktest.NewWorld(t)
		serveWithClocks(t, w, 0, time.Hour, 0)
		region := w.NewRegion("r1", 1, time.Minute, new(linktest.WAN), link.Config{Centers: []string{"c1:link"}, BitsPerSecond: 20e6})
		if time.Sleep(time.Minute); time.Until(region.CenterClock()).Abs() > 2*time.Second {
			t.Errorf("the region is told a time that is %v ahead", time.Until(region.CenterClock()))
		}
	})
}
