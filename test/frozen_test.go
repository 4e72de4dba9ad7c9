package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/pprof/profile"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/node/config"
	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/tools/cluster"
)

// frozen holds data that the first release wrote.
const frozen = "testdata/frozen/"

// eachFrozen runs a test on the data of each release. Every build must read it alike, on any date.
func eachFrozen(t *testing.T, test func(t *testing.T, dir string)) {
	t.Parallel()
	dirs := []string{frozen, "testdata/frozen-2416ff7/", "testdata/frozen-732badbd/", "testdata/frozen-c298602d/", "testdata/frozen-1672ed94/", "testdata/frozen-0ab53f81/"}
	if *freeze != "" {
		dirs = []string{freezeDir()}
	}
	for _, dir := range dirs {
		t.Run(path.Base(dir), func(t *testing.T) {
			t.Parallel()
			test(t, dir)
		})
	}
}

const frozenWindow = 20 * time.Second

// inRing is a trace that only the frozen edge's recall ring holds.
var inRing = span.TraceID{0: 1, 1: 37}

// period is the windows that have the frozen data, in Unix seconds.
type period struct{ From, To int64 }

func (p period) query() string { return fmt.Sprintf("from=%d&to=%d", p.From, p.To) }

// upFrozen starts a cluster with the settings of the frozen one, and new ports and certificates.
func upFrozen(t *testing.T, edges int) *system {
	const forever = 200 * 365 * 24 * time.Hour
	return start(t, cluster.Local{Regions: 1, Edges: edges, Centers: 1, Settings: config.Node{
		Window: frozenWindow, Grace: grace, SampleOneIn: oneIn, RetainModels: forever, RetainSums: forever,
		Installation: "frozen",
	}})
}

// thaw returns a cluster whose edge and center are stopped, with the frozen data directories.
func thaw(t *testing.T, dir string) (*system, period) {
	return thawFrom(t, dir, 1, func(n cluster.Process) string { return n.Role })
}

func thawFrom(t *testing.T, dir string, edges int, file func(cluster.Process) string) (s *system, p period) {
	s = upFrozen(t, edges)
	for _, n := range slices.Concat(s.edges(), s.centers()) {
		s.kill(n)
		s.must(os.RemoveAll(n.DataDir))
		s.must(unpack(dir+file(n)+".tar.zst", n.DataDir))
	}
	text, err := os.ReadFile(dir + "period.json")
	s.must(err)
	s.must(json.Unmarshal(text, &p))
	return s, p
}

func TestFrozenDirectories(t *testing.T) { eachFrozen(t, testFrozenDirectories) }

func testFrozenDirectories(t *testing.T, dir string) {
	s, p := thaw(t, dir)
	s.restart(s.centers()...)
	s.golden(dir+"center.golden", *freeze != "", func() string { return s.answers(p) + s.realTraces(p) })
	if hasExactCounts(dir) {
		s.golden(dir+"exact.golden", *freeze != "", func() string { return s.exactCounts(p) })
		s.countsRoots(p)
	} else {
		s.showsNoExactCounts(p)
	}
	var stored archive.List
	s.get(archive.Path+"?limit=1000&"+p.query(), &stored)

	// The edge delivers its spool, counts what was not sealed, and passes the time since.
	s.restart(s.edges()...)
	s.awaitRecall(inRing)

	// Only the frozen fingerprints can tell that these were counted.
	since := time.Now()
	for _, trace := range append(stored.Traces, archive.Listed{Summary: archive.Summary{ID: inRing.String()}}) {
		s.ingest([]byte(fetch(t, fmt.Sprintf("%s%s/%s?format=protobuf", s.center, archive.Path, trace.ID))))
	}
	s.ingest(exacttest.Request("today", exacttest.Span{Trace: span.TraceID{2}, ID: 1, Name: "new", End: time.Now()}))
	today := period{since.Unix(), time.Now().Unix() + 1}
	s.awaitApplied(today)
	if got := s.rows("operations", today, "service", "operation", "count"); got != "operations today new 1\n" {
		t.Errorf("want only the new span today, got:\n%s", got)
	}
	s.golden(dir+"region.golden", false, func() string { return s.answers(p) })
	if hasExactCounts(dir) {
		s.countsRoots(p)
	}
	s.besideNew(p)
}

func TestFrozenModel(t *testing.T) { eachFrozen(t, testFrozenModel) }

func testFrozenModel(t *testing.T, dir string) {
	s := &system{t: t}
	s.golden(dir+"model.golden", *freeze != "", func() string {
		var inspected struct{ Windows json.RawMessage }
		s.must(json.Unmarshal([]byte(s.run("inspect", "--json", dir+"file.model")), &inspected))
		return fmt.Sprintf("%s\n%s", bytes.Join(bytes.Fields(inspected.Windows), nil), s.census([]byte(s.run("regenerate", dir+"file.model"))))
	})
}

func (s *system) ingest(request []byte) {
	s.accepted(http.Post("http://"+s.edges()[0].HTTP+"/v1/traces", "application/x-protobuf", bytes.NewReader(request)))
}

func (s *system) awaitRecall(trace span.TraceID) {
	eventually(s.t, "a trace is recalled from the earlier release's ring", func() bool {
		resp, err := http.Get(fmt.Sprintf("%s%s/%s", s.center, archive.Path, trace))
		s.must(err)
		return resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
	})
}

func (s *system) awaitApplied(p period) {
	eventually(s.t, "the windows are applied", func() bool {
		states := s.rows("windows", p, "state")
		return strings.Contains(states, "applied") && !strings.Contains(states, "pending")
	})
}

// golden compares an answer with a file, or writes the file. Calls that a seal cut are joined a moment late, so it asks again.
func (s *system) golden(name string, write bool, answer func() string) {
	s.t.Helper()
	if write {
		time.Sleep(5 * time.Second)
		s.must(os.WriteFile(name, []byte(answer()), 0o644))
	}
	want, err := os.ReadFile(name)
	s.must(err)
	var got string
	comesTrue(time.Minute, time.Second, func() bool { got = answer(); return got == string(want) })
	if diff := cmp.Diff(string(want), got); diff != "" {
		s.t.Errorf("%s differs (-want +got):\n%s", name, diff)
	}
}

func (s *system) answers(p period) string {
	return s.rows("windows", p, "start", "state", "spans", "coarsened") +
		s.rows("operations", p, "service", "operation", "count", "errors", "p50_ns", "p99_ns") +
		s.rows("edges", p, "caller", "callee", "count", "errors") +
		s.rows("profiles", p, "service", "type", "profiles", "samples", "nanos") +
		s.stacks(p) + s.census(s.export(p.From, p.To))
}

// rows returns some fields of a route's list, one line a row.
func (s *system) rows(route string, p period, fields ...string) string {
	var answer map[string]json.RawMessage
	s.get("/tracefold/v1/"+route+"?"+p.query(), &answer)
	var rows []map[string]json.RawMessage
	s.must(json.Unmarshal(answer[route], &rows))
	var lines []string
	for _, row := range rows {
		line := route
		for _, field := range fields {
			line += " " + strings.Trim(string(row[field]), `"`)
		}
		lines = append(lines, line)
	}
	return sortedLines(lines)
}

func (s *system) stacks(p period) string {
	merged, err := profile.ParseData([]byte(fetch(s.t, s.center+"/tracefold/v1/profile?"+p.query())))
	s.must(err)
	var lines []string
	for _, sample := range merged.Sample {
		line := "stack"
		for _, at := range slices.Backward(sample.Location) {
			line += " " + at.Line[0].Function.Name
		}
		lines = append(lines, fmt.Sprint(line, " ", sample.Value))
	}
	return sortedLines(lines)
}

func (s *system) realTraces(p period) string {
	var list archive.List
	s.get(archive.Path+"?limit=1000&"+p.query(), &list)
	var lines []string
	for _, t := range list.Traces {
		sent := fetch(s.t, fmt.Sprintf("%s%s/%s?recall=false&format=protobuf", s.center, archive.Path, t.ID))
		lines = append(lines, fmt.Sprintf("real %s %s %s %d spans, %d bytes", t.ID, t.Service, t.Operation, t.Spans, len(sent)))
	}
	return sortedLines(lines)
}

// census counts what a model fixes of regenerated traces. Ids and the order of dealing may change.
func (s *system) census(regenerated []byte) string {
	counts := map[string]int{}
	for line := range bytes.Lines(regenerated) {
		traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(line)
		s.must(err)
		for _, resource := range traces.ResourceSpans().All() {
			service, _ := resource.Resource().Attributes().Get("service.name")
			for _, scope := range resource.ScopeSpans().All() {
				for _, sp := range scope.Spans().All() {
					counts[fmt.Sprint("regenerated ", service.Str(), " ", sp.Name(), " ", sp.Kind(), " ", sp.Status().Code())]++
					for key, value := range sp.Attributes().All() {
						if counts["key "+key]++; strings.HasSuffix(key, "status_code") {
							counts["value "+key+"="+value.AsString()]++
						}
					}
				}
			}
		}
	}
	var lines []string
	for what, n := range counts {
		if what != "key tracefold.fragment" {
			lines = append(lines, fmt.Sprint(what, " ", n))
		}
	}
	return sortedLines(lines)
}

func sortedLines(lines []string) string {
	slices.Sort(lines)
	return strings.Join(append(lines, ""), "\n")
}
