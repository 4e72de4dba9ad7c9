package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/workload"
)

const oneIn = 16

// realSystem is two regions, and a record of every span that they acknowledged.
type realSystem struct {
	*system
	sent exacttest.Sent
}

func upReal(t *testing.T) *realSystem {
	s := &realSystem{system: up(t, cluster.Local{Regions: 2, Edges: 3, Centers: 3, Delay: 50 * time.Millisecond, Settings: config.Node{SampleOneIn: oneIn}})}
	s.eventually("both regions answer recalls", func() error {
		if got, _ := s.real(0, span.TraceID{1}, true); strings.Count(got.Error, "recall reaches back to") != 2 {
			return errors.New(got.Error)
		}
		return nil
	})
	return s
}

// play sends d of traffic as it falls due. Every fifth request goes to two nodes.
func (s *realSystem) play(d time.Duration) {
	g := workload.New(workload.Config{Seed: 5, SpansPerSecond: 1500, Regions: 2, Services: workload.SmallServices})
	from := time.Now()
	var wg sync.WaitGroup
	for i, region := range []string{"r1", "r2"} {
		wg.Go(func() {
			n := 0
			for b := range g.Batches(i, from, from.Add(d)) {
				pace(time.Until(b.Due))
				request, node := new(workload.Encoder).Append(nil, b), n
				s.sent.Add(region, request)
				wg.Go(func() { s.post(region, node, request) })
				if n++; n%5 == 0 {
					wg.Go(func() { s.post(region, node+1, request) })
				}
			}
		})
	}
	wg.Wait()
}

// playNotable sends d of uniform traces that go on in r2, and near the end one
// of each kind of exemplar.
func (s *realSystem) playNotable(d time.Duration) map[string]span.TraceID {
	const beat, each = 250 * time.Millisecond, 40
	notable, beats := map[string]span.TraceID{}, int(d/beat)
	for i := range beats {
		pace(beat)
		var front, back []exacttest.Span
		for j := range each {
			id := span.TraceID{0: 1, 1: byte(i), 2: byte(j)} // never sampled
			root := exacttest.Span{Trace: id, ID: 1, Name: "GET /", End: time.Now(), Duration: time.Millisecond}
			child := exacttest.Span{Trace: id, ID: 2, Parent: 1, Name: "serve", End: root.End, Duration: time.Microsecond}
			switch i*each + j - (beats-2)*each {
			case 0:
				notable["error"], root.Failed = id, true
			case 1:
				notable["slow"], root.Duration = id, time.Second
			case 2:
				notable["shape"], front = id, append(front, exacttest.Span{Trace: id, ID: 3, Parent: 1, Name: "retry", End: root.End})
			}
			front, back = append(front, root), append(back, child)
		}
		for region, request := range map[string][]byte{"r1": exacttest.Request("front", front...), "r2": exacttest.Request("back", back...)} {
			s.sent.Add(region, request)
			s.post(region, i, request)
		}
	}
	return notable
}

// post tries one node after another until a request is acknowledged.
func (s *realSystem) post(region string, node int, request []byte) {
	edges := s.Select(pki.Edge, region)
	s.eventually("a request is acknowledged", func() error {
		node++
		req, _ := http.NewRequest(http.MethodPost, "http://"+edges[node%len(edges)].HTTP+"/v1/traces", bytes.NewReader(exacttest.Gzip(request)))
		req.Header.Set("Content-Type", "application/x-protobuf")
		req.Header.Set("Content-Encoding", "gzip")
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return err
		}
		if resp.Body.Close(); resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		return nil
	})
}

func (s *realSystem) eventually(what string, try func() error) {
	s.t.Helper()
	var err error
	if !comesTrue(90*time.Second, 300*time.Millisecond, func() bool { err = try(); return err == nil }) {
		s.t.Errorf("want that %s: %v", what, err)
	}
}

type realTrace struct {
	archive.Summary
	Parts []struct {
		Region string
		OTLP   json.RawMessage
	}
	Notes []string
	Error string
}

// real gets a trace from a center, and returns how many spans it lacks. The test fails
// if a span differs from what was sent.
func (s *realSystem) real(center int, id span.TraceID, recall bool) (got realTrace, missing int) {
	centers := s.Select(pki.Center, "")
	resp, err := http.Get(fmt.Sprintf("http://%s%s/%s?recall=%t", centers[center%len(centers)].HTTP, archive.Path, strings.ToUpper(id.String()), recall))
	if err == nil {
		defer resp.Body.Close()
		err = json.NewDecoder(resp.Body).Decode(&got)
	}
	s.must(err)
	parts := map[string]ptrace.Traces{}
	for _, p := range got.Parts {
		parts[p.Region], err = new(ptrace.JSONUnmarshaler).UnmarshalTraces(p.OTLP)
		s.must(err)
	}
	missing, err = s.sent.Compare(id, parts)
	if s.must(err); missing > 0 && len(got.Notes) == 0 && got.Error == "" {
		s.t.Errorf("trace %s lacks %d spans, and does not say so", id, missing)
	}
	return got, missing
}

// whole waits until each of some traces is whole.
func (s *realSystem) whole(what string, ids []span.TraceID, recall bool, centers ...int) {
	s.t.Helper()
	if s.t.Logf("%d %s", len(ids), what); len(ids) == 0 {
		s.t.Errorf("there are no %s", what)
	}
	s.eventually("the "+what+" are whole", func() error {
		for ; len(ids) > 0; ids = ids[1:] {
			if got, missing := s.real(centers[len(ids)%len(centers)], ids[0], recall); missing > 0 {
				return fmt.Errorf("%s lacks %d spans: %s %q", ids[0], missing, got.Error, got.Notes)
			}
		}
		return nil
	})
}

func (s *realSystem) list(params string) (ids []span.TraceID) {
	var list archive.List
	s.get(archive.Path+"?limit=1000&"+params, &list)
	for _, t := range list.Traces {
		id, err := exact.ParseID(t.ID)
		s.must(err)
		ids = append(ids, id)
	}
	return ids
}

func sampled(ids []span.TraceID, want bool) []span.TraceID {
	return slices.DeleteFunc(ids, func(id span.TraceID) bool { return exact.LevelOf(oneIn).Keeps(id) != want })
}

func TestRealTracesAreWhatWasSent(t *testing.T) {
	s := upReal(t)
	var notable map[string]span.TraceID
	var wg sync.WaitGroup
	wg.Go(func() { notable = s.playNotable(4 * window) })
	s.play(4 * window)
	wg.Wait()

	crossing := slices.DeleteFunc(sampled(s.sent.IDs(2), false), func(id span.TraceID) bool { return id[0] == 1 })
	others, began := crossing[:12], time.Now()
	for i, id := range others {
		if got, missing := s.real(i, id, true); missing > 0 || len(got.Regions) != 2 {
			t.Errorf("recall of %s lacks %d spans: %s %q", id, missing, got.Error, got.Notes)
		}
	}
	t.Log("a recall took", time.Since(began)/time.Duration(len(others)))
	s.whole("recalled traces", others, false, 0, 1, 2)

	sample := sampled(s.sent.IDs(1), true)
	s.whole("sampled traces", sample, false, 0, 1, 2)
	if listed := s.list("kind=sample"); len(listed) != len(sample) {
		t.Errorf("the sample has %d traces, want %d", len(listed), len(sample))
	}
	for kind, id := range notable {
		s.eventually("the "+kind+" trace is an exemplar", func() error {
			if !slices.Contains(s.list("region=r1&service=front&kind="+kind), id) {
				return errors.New("it is not listed")
			}
			return nil
		})
		s.whole("exemplars of kind "+kind, s.list("kind="+kind), false, 0, 1, 2)
	}

	// Recall is all in the rings, which outlive a crash once they are written.
	edges := s.Select(pki.Edge, "r1")
	s.kill(edges...)
	s.restart(edges...)
	s.whole("traces recalled after a restart", crossing[12:24], true, 0, 1, 2)

	out, err := exec.Command(binary, "status", "--center", s.center).CombinedOutput()
	if s.must(err); strings.Count(string(out), "reaches back") != 2 {
		t.Errorf("status does not show the rings' reach:\n%s", out)
	}
}

func TestRealTracesThroughFaults(t *testing.T) {
	s := upReal(t)
	dead, center := s.Select(pki.Edge, "r1")[0], s.Select(pki.Center, "")[2]
	var wg sync.WaitGroup
	wg.Go(func() { s.play(5 * window) })
	trafficFlows(2 * window)
	s.link("r2", "cut")
	s.kill(dead, center)
	wg.Wait()

	if got, _ := s.real(0, span.TraceID{1}, true); !strings.Contains(got.Error, "r2: it did not answer") && !strings.Contains(got.Error, "r2: its link") ||
		!strings.Contains(got.Error, dead.Name+" did not answer") {
		t.Errorf("the miss does not name the cut link and the dead node: %s", got.Error)
	}
	crossing := s.sent.IDs(2)
	for i, id := range crossing[:20] {
		wg.Go(func() { s.real(i%2, id, true) })
	}
	wg.Wait()

	s.link("r2", "heal")
	s.restart(dead, center)
	s.eventually("the sample that waited in r2 comes", func() error {
		for i, id := range sampled(s.sent.IDs(1), true) {
			// Only the killed node may have lost any.
			if got, missing := s.real(i, id, false); missing > 0 && got.Error == "" && !strings.Contains(fmt.Sprint(got.Notes), dead.Name) {
				return fmt.Errorf("%s lacks %d spans: %q", id, missing, got.Notes)
			}
		}
		if n := len(s.list(fmt.Sprint("kind=sample&region=r2&from=", time.Now().Add(-time.Hour).Unix()))); n < len(sampled(s.sent.IDs(1), true))/3 {
			return fmt.Errorf("it has only %d traces", n)
		}
		return nil
	})
	s.eventually("recall is whole again, or names the node that lost its last requests", func() error {
		for i, id := range crossing[20:40] {
			if got, missing := s.real(i, id, true); missing > 0 && !strings.Contains(fmt.Sprint(got.Notes, got.Error), dead.Name+" restarted") {
				return fmt.Errorf("%s lacks %d spans: %s %q", id, missing, got.Error, got.Notes)
			}
		}
		return nil
	})
}
