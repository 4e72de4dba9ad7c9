package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span/redact"
	"tracefold/internal/tools/workload"
)

// plant puts a credential in one place of everything.
type plant func(td ptrace.Traces, credential string)

func firstScope(td ptrace.Traces) ptrace.ScopeSpans {
	return td.ResourceSpans().At(0).ScopeSpans().At(0)
}

func lastSpan(td ptrace.Traces) ptrace.Span { return firstScope(td).Spans().At(2) }

func plants() map[string]plant {
	url := func(credential string) string { return "GET /x?token=" + credential + "&page=2" }
	all := map[string]plant{
		"span's name":    func(td ptrace.Traces, c string) { lastSpan(td).SetName(url(c)) },
		"status message": func(td ptrace.Traces, c string) { lastSpan(td).Status().SetMessage(url(c)) },
		"event's name":   func(td ptrace.Traces, c string) { lastSpan(td).Events().At(3).SetName(url(c)) },
		"scope's name":   func(td ptrace.Traces, c string) { firstScope(td).Scope().SetName(url(c)) },
		"service's name": func(td ptrace.Traces, c string) { resourceOf(td).PutStr("service.name", url(c)) },
	}
	for place, attrs := range map[string]func(ptrace.Traces) pcommon.Map{
		"resource": resourceOf,
		"scope":    func(td ptrace.Traces) pcommon.Map { return firstScope(td).Scope().Attributes() },
		"span":     func(td ptrace.Traces) pcommon.Map { return lastSpan(td).Attributes() },
		"event":    func(td ptrace.Traces) pcommon.Map { return lastSpan(td).Events().At(1).Attributes() },
		"link":     func(td ptrace.Traces) pcommon.Map { return lastSpan(td).Links().At(0).Attributes() },
		"resource without spans": func(td ptrace.Traces) pcommon.Map {
			return td.ResourceSpans().AppendEmpty().Resource().Attributes()
		},
	} {
		for form, put := range map[string]func(pcommon.Map, string){
			"header":    func(m pcommon.Map, c string) { m.PutStr("http.request.header.authorization", c) },
			"short key": func(m pcommon.Map, c string) { m.PutStr("jwt", c) },
			"Redis":     func(m pcommon.Map, c string) { m.PutStr("db.statement", "AUTH "+c) },
			"array":     func(m pcommon.Map, c string) { must(0, m.PutEmptySlice("cookie").FromRaw([]any{c, 7, "", c})) },
			"bytes":     func(m pcommon.Map, c string) { m.PutEmptyBytes("private_key").FromRaw([]byte(c)) },
			"URL":       func(m pcommon.Map, c string) { m.PutStr("url.full", "https://"+c+":"+c+"@h/") },
			"long text": func(m pcommon.Map, c string) { m.PutStr("body", strings.Repeat("x ", 40<<10)+url(c)) },
			"map":       func(m pcommon.Map, c string) { m.PutEmptyMap("form").PutEmptyMap("user").PutStr("password", c) },
			"whole map": func(m pcommon.Map, c string) { m.PutEmptyMap("credentials").PutStr("user", c) },
			"arguments": func(m pcommon.Map, c string) {
				must(0, m.PutEmptySlice("process.command_args").FromRaw([]any{"app", "--password", c, "--port", "1"}))
			},
			"past the limit": func(m pcommon.Map, c string) {
				for i := range MaxSpanAttributes {
					m.PutInt(fmt.Sprint("k", i), 1)
				}
				m.PutStr("password", c)
			},
		} {
			all[form+" in "+place] = func(td ptrace.Traces, c string) { put(attrs(td), c) }
		}
	}
	return all
}

// inBothWays runs a test with a parser that looks for credentials itself, and with one that leaves most of that to an encoder.
func inBothWays(t *testing.T, test func(t *testing.T, parse func([]byte) (*Batch, error))) {
	parser, encoder := NewParser(nil), NewEncoder()
	t.Run("parsed", func(t *testing.T) { test(t, parser.Traces) })
	t.Run("encoded", func(t *testing.T) {
		test(t, func(request []byte) (*Batch, error) {
			return parser.Encoded(request, func(int) error { return nil }, encoder.Encode)
		})
	})
}

func TestACredentialIsBlankedWhereverItIs(t *testing.T) { inBothWays(t, testEveryPlace) }

func testEveryPlace(t *testing.T, parse func([]byte) (*Batch, error)) {
	for name, plant := range plants() {
		with := func(credential string) []byte {
			td := everything()
			plant(td, credential)
			return marshal(td)
		}
		want := with(redact.Blank)
		for _, credential := range []string{"s3cr3t", strings.Repeat("s3cr3t", 30), "s3cr3t"} { // the last has been seen before
			sent := with(credential)
			kept := slices.Clone(sent)
			b := must(parse(kept))
			if got, rewritten := b.Request(); !rewritten || !bytes.Equal(got, want) || !bytes.Equal(kept, sent) {
				t.Errorf("%s: the request is not as if it had been sent blank", name)
			}
			if bytes.Contains(NewEncoder().Append(nil, b, true), []byte("s3cr3t")) {
				t.Errorf("%s: the frame has the credential", name)
			}
		}
		if got, rewritten := must(parse(want)).Request(); rewritten || &got[0] != &want[0] {
			t.Errorf("%s: a request without credentials was copied", name)
		}
	}
}

func TestACredentialIsBlankedInTheOldFieldForScopes(t *testing.T) { inBothWays(t, testOldField) }

func testOldField(t *testing.T, parse func([]byte) (*Batch, error)) {
	request := func(credential string) []byte {
		scope := field(2, field(9, textField(1, "password"), field(2, textField(1, credential))))
		return field(1, field(2, scope), field(fieldOldScopeSpans, scope))
	}
	if got, _ := must(parse(request("s3cr3t"))).Request(); !bytes.Equal(got, request(redact.Blank)) {
		t.Errorf("the request is %q", got)
	}
}

func TestBlankingIsChargedAndBounded(t *testing.T) {
	logins := func(n int) []byte {
		td := everything()
		lastSpan(td).Attributes().PutStr("body", strings.Repeat("://a:b@", n))
		return marshal(td)
	}
	request, charged := logins(100_000), 0
	b := must(NewParser(nil).TracesCharged(request, func(n int) error { charged += n; return nil }))
	if copied, _ := b.Request(); len(copied) < 2*len(request) || charged < cap(copied) {
		t.Errorf("%d bytes were charged for a copy of %d", charged, cap(copied))
	}
	busy := errors.New("busy")
	if _, err := NewParser(nil).TracesCharged(request, func(int) error { return busy }); !errors.Is(err, busy) {
		t.Errorf("without memory, the error is %v", err)
	}
	b = must(NewParser(nil).Traces(logins(singleCredentials/2 + 1)))
	if copied, _ := b.Request(); bytes.Contains(copied, []byte("://")) {
		t.Error("a text with too many is not blanked whole")
	}
	if _, err := NewParser(nil).Traces(secrets(MaxCredentials + 1)); !errors.Is(err, ErrLimit) {
		t.Errorf("past the limit, the error is %v", err)
	}
}

// BenchmarkCredentials parses reference traffic in which no span, one of each request, or each span has a credential of its own.
func BenchmarkCredentials(b *testing.B) {
	plain := benchRequests(workload.Reference, 4)
	for _, c := range []struct {
		name  string
		every int
	}{{"none", 0}, {"one", MaxSpans}, {"all", 1}} {
		var requests [][]byte
		for i, request := range plain {
			td := must(new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request))
			n := 0
			for _, resource := range td.ResourceSpans().All() {
				for _, scope := range resource.ScopeSpans().All() {
					for _, s := range scope.Spans().All() {
						if c.every > 0 && n%c.every == 0 {
							s.Attributes().PutStr("http.request.header.authorization", fmt.Sprint("Bearer ", i, n))
						}
						n++
					}
				}
			}
			requests = append(requests, marshal(td))
		}
		b.Run(c.name, func(b *testing.B) {
			parser, spans := NewParser(nil), 0
			var cached []byte // as after decompression
			for b.Loop() {
				for _, request := range requests {
					cached = append(cached[:0], request...)
					batch := must(parser.Traces(cached))
					spans += batch.Spans()
					batch.Release()
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(spans), "ns/span")
		})
	}
}

func TestACredentialIsBlankedBesideItsName(t *testing.T) {
	for _, c := range []struct {
		entries [][2]string
		kept    bool
	}{
		{[][2]string{{"name", "X-Api-Key"}, {"value", "s3cr3t"}}, false},
		{[][2]string{{"Value", "s3cr3t"}, {"Key", "Authorization"}}, false},
		{[][2]string{{"name", "Accept"}, {"value", "s3cr3t"}}, true},
		{[][2]string{{"name", "token"}, {"type", "s3cr3t"}}, true},
	} {
		td := everything()
		header := lastSpan(td).Attributes().PutEmptySlice("headers").AppendEmpty().SetEmptyMap()
		for _, e := range c.entries {
			header.PutStr(e[0], e[1])
		}
		if got, _ := must(NewParser(nil).Traces(marshal(td))).Request(); bytes.Contains(got, []byte("s3cr3t")) != c.kept {
			t.Errorf("%+v is not so", c)
		}
	}
}

// A payload takes up to 5 ns a byte to screen. Within the encoder's lock, that would bound a node's rate whatever its cores.
func TestALongAttributeIsScreenedWhileTheEncoderIsBusy(t *testing.T) {
	var b builder
	request := marshal(b.traces("s", 1, func(_ int, s ptrace.Span) {
		s.Attributes().PutStr("body", strings.Repeat("x ", longText)+"password=a")
	}))
	batch, encoder := must(NewParser(nil).traces(request, screenLater, &budget{charge: anyMemory})), NewEncoder()
	defer batch.Release()
	encoder.mu.Lock()
	defer encoder.mu.Unlock()
	if err := encoder.Encode(batch); !errors.Is(err, errNeedsCare) {
		t.Errorf("got %v", err)
	}
}
