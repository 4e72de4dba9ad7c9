package traceql

import (
	"strings"
	"testing"

	"tracefold/internal/span/search"
)

// What queries mean is tested through the API, in package tempo, and against a scan of what was sent, in package test.

var mistakes = map[string]string{
	`ORD-1234`: "needs a set of spans", `{ .a = 1`: "line 1, column 9: the query ends where it needs }", "{\n é.a = 1 }": "line 2, column 2: 'é' has no meaning",
	`{ .a = 'x' }`: "straight double quotes", `{ .a = “x” }`: "straight double quotes", `{ .a = "x }`: "no closing quote", `{ .a =~ "\d" }`: "backticks",
	`{ order.id = 1 }`: "like span.order.id", `{ tenant = "a" }`: "like span.tenant", `{ .tenant = acme }`: `like "acme"`, `{ .a = .b }`: "two fields", `{ .a = error }`: "needs quotes",
	`{ .a == 1 }`: "has = where it needs a field or a value", `{ .a = 1 and .b = 2 }`: "has and where it needs }", `{ name }`: "needs a comparison", `{ span."" = 1 }`: "needs a key",
	`{ .a =~ "(" }`: "regexp", `{ rootName =~ "(" }`: "regexp", `{ .a =~ 1 }`: "in quotes", `{ .a > nil }`: "nil takes", `{ 1 = 1 }`: "needs a field", `{ .id = 12ab }`: "a string needs quotes",
	`{ status = server }`: "one of unset, ok, error", `{ kind > client }`: "takes = or !=", `{ name = 1 }`: "with a string", `{ duration > "1s" }`: "like 250ms", `{ traceDuration > -1s }`: "like 250ms",
	`{ trace:id = "xyz" }`: "trace id", `{ span:id = "xyz" }`: "hex digits", `{ .a + 1 > 2 }`: "arithmetic", `{ parent.name = "a" }`: "scope parent", `{ nestedSetLeft > 1 }`: "support the field",
	`{ nestedSetParent = 4 }`: "for roots", "{}" + strings.Repeat(" &>> {}", 100): "count twice", `{} !> {}`: "the operator !>", `{} | by(name)`: "the function by", `{} | compare(({} > {}))`: "one set of spans", `{} | compare({}, 1, 5, 4)`: "ends before", `{} | compare({}, 0)`: "above 0",
	`({} | count() > 1) && {}`: "pipeline in parentheses", `{} | {}`: "after |", `{} | rate() | topk(3)`: "after a metrics function", `{} | count()`: "needs a comparison", `{} | avg(name) > 1`: "takes the duration",
	`{} | quantile_over_time(duration, 99)`: "from 0 to 1", `{} | quantile_over_time(duration)`: "needs ,", `{} | max_over_time(.size)`: "only of the duration", `{} {}`: "an operator", `{} with (a)`: "needs =",
	`{ link:traceID = "1" }`: "link:traceID. Besides attributes", `{ childCount > 1 }`: "childCount. Besides attributes", `{ span.link:traceID = "1" }`: "not an attribute",
	`{ .a =~ "(` + strings.Repeat("x", 100) + `){1000}" }`: "may add 20000",
	"{ .a = \"\xff\" }": "UTF-8", strings.Repeat("(", MaxBytes): "the query ends", "{" + strings.Repeat("!", MaxBytes-1): "the query ends", strings.Repeat(" ", MaxBytes+1): "may have 8192",
}

func TestAMistakeIsNamedWithItsPlace(t *testing.T) {
	for text, want := range mistakes {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "%!") {
			t.Errorf("%.80s: %v, want %q", text, err, want)
		}
	}
}

const large = `{ resource.service.name = "shop" && (.a.b =~ "x.*" || span."c d" >= -1.5e3) && !(status = error) && rootName != nil && .cloud.region != "r1" } >> ` +
	`{ duration > 1m30s && traceDuration < 1d || .tracefold.synthetic } | count() > 1 | select(.e) | quantile_over_time(duration, .5) by (name) with (a=1)`

// Whatever parses must compile, unless it is too large. And facts may only narrow a query.
func FuzzParse(f *testing.F) {
	f.Add(large)
	for text := range mistakes {
		f.Add(text[:min(len(text), 100)])
	}
	f.Fuzz(func(t *testing.T, text string) {
		ParseField(text)
		q, err := Parse(text)
		if err != nil {
			return
		}
		wide := Bind(q.Spans, nil)
		narrow := Bind(q.Spans, Facts{Region: "r1", Synthetic: "false", TraceID: "1", TraceDuration: "1", RootName: "", RootService: "shop"})
		for _, bound := range []*search.Query{wide, narrow} {
			if _, err := search.Compile(search.Sought{Query: bound}, nil); err != nil && !strings.Contains(err.Error(), " may ") {
				t.Errorf("%q parses, but: %v", text, err)
			}
		}
		if Prune(wide) == nil && Prune(narrow) != nil {
			t.Errorf("%q can match only once its facts are known", text)
		}
		for _, a := range q.Aggregates {
			if a.Passes("1"); a.Passes("") {
				t.Errorf("%q passes spans that lack its number", text)
			}
		}
	})
}

func BenchmarkParse(b *testing.B) {
	for name, text := range map[string]string{"small": `{ span.order.id = "ORD-1" }`, "large": large, "longest": "{" + strings.Repeat(".a=1||", MaxBytes/6-2) + ".a=1}"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Parse(text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
