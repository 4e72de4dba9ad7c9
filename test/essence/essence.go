// Package essence sums up regenerated traces by what must stay the same when a later build reads a stored model:
// counts, percentiles, calls, shapes, values and the tenants of traces. Ids and times may differ.
package essence

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// Essence has some sections. Each maps a description to a number.
type Essence map[string]map[string]int64

// The sections.
const (
	Counts      = "counts"      // of spans, by operation, kind and status
	Percentiles = "percentiles" // by operation, in nanoseconds
	Calls       = "calls"       // by parent and child
	Shapes      = "shapes"      // by the hash of a whole tree
	Values      = "values"      // by row, key and value
	Marks       = "marks"       // the spans that are marked as coarsened, by operation
	Tenants     = "tenants"     // the trees whose spans have one tenant and are not coarsened, by shape and tenant
	Bursts      = "bursts"      // the same trees, by tenant and by the 5 s in which their tops ended
)

// dimensions are the keys that tell the rows of the tests' traffic apart.
var dimensions = []string{"service.namespace", "deployment.environment.name", "service.version", "http.route", "http.response.status_code"}

type spanID struct {
	trace pcommon.TraceID
	span  pcommon.SpanID
}

type node struct {
	operation, label, tenant string
	coarsened                bool
	end                      pcommon.Timestamp
	parent                   spanID
	children                 []*node
}

// Of reads OTLP/JSON lines.
func Of(lines []byte) (Essence, error) {
	e := Essence{Counts: {}, Percentiles: {}, Calls: {}, Shapes: {}, Values: {}, Marks: {}, Tenants: {}, Bursts: {}}
	nodes, durations := map[spanID]*node{}, map[string][]int64{}
	for line := range bytes.Lines(lines) {
		traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(line)
		if err != nil {
			return nil, err
		}
		for _, resource := range traces.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, s := range scope.Spans().All() {
					n := e.addSpan(resource.Resource(), s)
					nodes[spanID{s.TraceID(), s.SpanID()}] = n
					durations[n.operation] = append(durations[n.operation], int64(s.EndTimestamp()-s.StartTimestamp()))
				}
			}
		}
	}
	for operation, all := range durations {
		slices.Sort(all)
		for _, percent := range []int{50, 99} {
			e[Percentiles][fmt.Sprint(operation, " p", percent)] = all[(len(all)*percent+99)/100-1]
		}
	}
	e.addTrees(nodes)
	return e, nil
}

func (e Essence) addSpan(resource pcommon.Resource, s ptrace.Span) *node {
	values := map[string]string{}
	for _, attributes := range []pcommon.Map{resource.Attributes(), s.Attributes()} {
		for key, value := range attributes.All() {
			values[key] = value.AsString()
		}
	}
	for _, event := range s.Events().All() {
		values["event "+event.Name()] = ""
	}
	n := &node{
		operation: values["service.name"] + " " + s.Name(), tenant: values["tenant.id"], coarsened: values["tracefold.coarsened"] != "",
		end: s.EndTimestamp(), parent: spanID{s.TraceID(), s.ParentSpanID()},
	}
	n.label = fmt.Sprint(n.operation, " ", s.Kind(), " ", s.Status().Code())
	row := n.label
	for _, key := range dimensions {
		row += " " + values[key]
	}
	if e[Counts][n.label]++; n.coarsened {
		e[Marks][n.operation]++
	}
	for key, value := range values {
		if !strings.HasPrefix(key, "tracefold.") {
			e[Values][row+" "+key+"="+value]++
		}
	}
	return n
}

func (e Essence) addTrees(nodes map[spanID]*node) {
	var tops []*node
	for _, n := range nodes {
		if parent := nodes[n.parent]; parent != nil {
			parent.children = append(parent.children, n)
			e[Calls][parent.label+" -> "+n.label]++
		} else {
			tops = append(tops, n)
		}
	}
	for _, top := range tops {
		shape := fmt.Sprintf("%s %016x", top.label, top.shape())
		if e[Shapes][shape]++; top.allHave(top.tenant) {
			e[Tenants][shape+" "+top.tenant]++
			e[Bursts][fmt.Sprint(top.tenant, " ", top.end.AsTime().Truncate(5*time.Second))]++
		}
	}
}

// shape returns a hash of a tree, in which the order of children does not matter.
func (n *node) shape() uint64 {
	var sum uint64
	for _, child := range n.children {
		sum += child.shape()
	}
	return xxh3.HashStringSeed(n.label, sum)
}

func (n *node) allHave(tenant string) bool {
	return n.tenant == tenant && !n.coarsened && !slices.ContainsFunc(n.children, func(child *node) bool { return !child.allHave(tenant) })
}

// mayLose is the share of a section that a later build may lack. In these sections it may also have more, since it
// marks more spans, and mixes fewer tenants. A model does not always say which of some like trees a late span belongs to,
// so the fidelity gate allows for a hundredth of mixed tenants. A tree that is joined across models may move a little in time.
var mayLose = map[string]float64{Marks: 0, Tenants: 0.01, Bursts: 0.05}

// Compare returns an error unless some sections of what a later build regenerated agree with e.
// A duration may move within its bucket, so percentiles may differ by the error that the models state.
func (e Essence) Compare(later Essence, statedError float64, sections ...string) error {
	var problems []error
	for _, section := range sections {
		all := maps.Clone(e[section])
		maps.Copy(all, later[section])
		var lines []string
		var total, lost float64
		for _, what := range slices.Sorted(maps.Keys(all)) {
			was, is := float64(e[section][what]), float64(later[section][what])
			total, lost = total+was, lost+max(was-is, 0)
			if was != is && (section != Percentiles || max(was, is) > (1+statedError)*min(was, is)) {
				lines = append(lines, fmt.Sprintf("%s: was %.0f, is %.0f", what, was, is))
			}
		}
		switch share, loose := mayLose[section]; {
		case total == 0:
			problems = append(problems, fmt.Errorf("there are no %s to compare", section))
		case len(lines) > 0 && (!loose || lost > share*total):
			problems = append(problems, fmt.Errorf("%d of %d %s differ:\n%s", len(lines), len(all), section, strings.Join(lines[:min(len(lines), 6)], "\n")))
		}
	}
	return errors.Join(problems...)
}

// Total returns the sum of a section's numbers.
func (e Essence) Total(section string) (total int64) {
	for _, n := range e[section] {
		total += n
	}
	return total
}
