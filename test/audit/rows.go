package audit

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// The audit's traces obey three laws, and so must regenerated ones: a trace stays in
// one environment, a throttled span calls nothing, and a span's row decides its pool.
const (
	environmentKey = "deployment.environment.name"
	statusKey      = "http.response.status_code"
	poolKey        = "pool"
	throttled      = "429"
)

// dimensions split an operation into rows.
type dimensions struct{ Environment, Status string }

func (d dimensions) row(operation string) string {
	return fmt.Sprintf("%s (%s, %s)", operation, d.Environment, d.Status)
}

func (d dimensions) pool() string { return d.Environment + "-" + d.Status }

func drawStatus() string {
	if rand.IntN(10) == 0 {
		return throttled
	}
	return "200"
}

func (d dimensions) put(resource pcommon.Resource, sp ptrace.Span) {
	if d != (dimensions{}) {
		resource.Attributes().PutStr(environmentKey, d.Environment)
		sp.Attributes().PutStr(statusKey, d.Status)
		sp.Attributes().PutStr(poolKey, d.pool())
	}
}

func text(attrs pcommon.Map, key string) string {
	if value, ok := attrs.Get(key); ok {
		return value.AsString()
	}
	return ""
}

// readRows reads operations that are split by the dimensions.
func (a *Answer) readRows(body []byte) error {
	var split struct {
		Operations []struct{ Dimensions map[string]string }
	}
	if err := json.Unmarshal(body, &split); err != nil {
		return err
	}
	err := json.Unmarshal(body, a)
	for i, row := range a.Rows {
		values := split.Operations[i].Dimensions
		a.Rows[i].Operation = dimensions{values[environmentKey], values[statusKey]}.row(row.Operation)
	}
	return err
}

// regenerated is a span of an export.
type regenerated struct {
	Item
	trace      pcommon.TraceID
	id, parent pcommon.SpanID
	pool       string
	coarsened  bool // it says so, and may then withhold its pool
	// countedOnly says that an overloaded region kept only its row. It then has no pool, and the answer must say why.
	countedOnly bool
}

// inventions returns how spans break the laws, and how many only withhold their pool and say so.
func inventions(spans []regenerated) (broken []string, withheld int) {
	type place struct {
		trace pcommon.TraceID
		id    pcommon.SpanID
	}
	rows := map[place]dimensions{}
	for _, sp := range spans {
		rows[place{sp.trace, sp.id}] = sp.Dimensions
	}
	for _, sp := range spans {
		own := sp.Dimensions
		switch {
		case sp.pool == own.pool() || sp.pool == "" && own == dimensions{}:
		case sp.coarsened && (sp.pool == "" || sp.pool == "[tracefold: other string]"):
			withheld++
		default:
			broken = append(broken, fmt.Sprintf("%s has the pool %q", own.row(sp.Operation), sp.pool))
		}
		if caller, ok := rows[place{sp.trace, sp.parent}]; ok && (caller.Status == throttled || caller.Environment != own.Environment) {
			broken = append(broken, fmt.Sprintf("%s is called by %s", own.row(sp.Operation), caller.row("a span")))
		}
	}
	return broken, withheld
}
