package otlpfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"

	"tracefold/internal/testenv"
)

const everyField = `{"resourceSpans":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"caf\u00e9 \ud83d\ude00\n"}}],"droppedAttributesCount":1,
"entityRefs":[{"type":"service","schemaUrl":"u","idKeys":["a","b"],"descriptionKeys":["c"]}]},"schemaUrl":"r",
"scopeSpans":[{"scope":{"name":"n","version":"v","attributes":[{"key":"k","value":{}}],"droppedAttributesCount":"2"},"schemaUrl":"s",
"spans":[{"traceId":"5B8EFFF798038103D269B633813FC60C","spanId":"eee19b7ec3c1b174","parentSpanId":"","traceState":"a=b","flags":769,"name":"op",
"kind":"SPAN_KIND_CLIENT","startTimeUnixNano":"18446744073709551615","end_time_unix_nano":1544712661000000001,"future":{"a":[1,null]},
"attributes":[{"key":"i","value":{"intValue":"-9223372036854775808"}},{"value":{"intValue":0},"key":"zero"},{"key":"b","value":{"boolValue":true}},
{"key":"d","value":{"doubleValue":-1.5e-3}},{"key":"inf","value":{"doubleValue":"-Infinity"}},{"key":"bytes","value":{"bytesValue":"+/8="}},
{"key":"a","value":{"arrayValue":{"values":[{"boolValue":false},{"kvlistValue":{"values":[{"key":"x","value":{"stringValue":""}}]}}]}}}],
"droppedAttributesCount":3,"events":[{"timeUnixNano":"5","name":"e","attributes":[],"droppedAttributesCount":4}],"droppedEventsCount":5,
"links":[{"traceId":"5b8efff798038103d269b633813fc60c","spanId":"eee19b7ec3c1b173","traceState":"t","flags":256}],"droppedLinksCount":6,
"status":{"message":"m","code":2}}]}]}]}`

// canonical is the same for any two encodings of one request.
func canonical(t *testing.T, td ptrace.Traces) string {
	t.Helper()
	var b strings.Builder
	if err := Write(&b, td); err != nil {
		t.Fatal(err)
	}
	return b.String()
}

func converted(t *testing.T, text string) (string, error) {
	t.Helper()
	b, err := AppendProto(nil, []byte(text))
	if err != nil {
		return "", err
	}
	request := ptraceotlp.NewExportRequest()
	if err := request.UnmarshalProto(b); err != nil || len(b) > len(text) {
		t.Fatalf("%d bytes of JSON became %d of protobuf: %v", len(text), len(b), err)
	}
	return canonical(t, request.Traces()), nil
}

func agreeWithPdata(t *testing.T, text string) {
	t.Helper()
	td, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := converted(t, text); got != canonical(t, td) {
		t.Fatalf("got %.2000s and %v, want %.2000s", got, err, canonical(t, td))
	}
}

func TestEveryFieldIsReadAsPdataReadsIt(t *testing.T) { agreeWithPdata(t, everyField) }

// JavaScript cuts a long value between the halves of a character, and escapes the half.
func TestBrokenTextIsPassedOnForIntakeToRepair(t *testing.T) {
	for _, text := range []string{`a\ud83d`, `\ud83dx`, `\ud83d\n`, `\ude00\ud83d\ude00`, `\ud83d\u0041`, `\ud83d\ud83d\ude00`, "caf\xe9"} {
		agreeWithPdata(t, inSpan(`"name":"`+text+`"`))
	}
}

func captureLines(t testing.TB, path string, size int64) []string {
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	r, _, _ := Open(f)
	text, _ := io.ReadAll(io.LimitReader(r, size))
	return strings.Split(string(text[:bytes.LastIndexByte(text, '\n')]), "\n")
}

func TestCapturesAreReadAsPdataReadsThem(t *testing.T) {
	paths := testenv.Captures(t, "traces/*.gz")
	for _, path := range paths {
		for _, line := range captureLines(t, path, 4<<20) {
			agreeWithPdata(t, line)
		}
	}
}

func inSpan(fields string) string {
	return `{"resourceSpans":[{"scopeSpans":[{"spans":[{` + fields + `}]}]}]}`
}

func inValue(fields string) string {
	return inSpan(`"attributes":[{"key":"k","value":{` + fields + `}}]`)
}

// pdata refuses or misreads most of these.
func TestEveryFormOfProtobufsJSONMapping(t *testing.T) {
	for text, same := range map[string]string{
		inSpan(`"name":null,"parentSpanId":null,"kind":null,"flags":null,"status":null,"events":null`): inSpan(""),
		inSpan(`"endTimeUnixNano":1.544712661000000001e18,"flags":"2.56e2"`):                           inSpan(`"endTimeUnixNano":"1544712661000000001","flags":256`),
		inSpan(`"kind":"2","":1,"n\u0061me":"x"`):                                                      inSpan(`"kind":2,"name":"x"`),
		inValue(`"intValue":-7.0`):                                                                     inValue(`"intValue":"-7"`),
		inValue(`"bytesValue":"-_8"`):                                                                  inValue(`"bytesValue":"+/8="`),
		inValue(`"bytesValue":"+\/8="`):                                                                inValue(`"bytesValue":"+/8="`),
		inValue(`"doubleValue":"1.5"`):                                                                 inValue(`"doubleValue":1.5`),
		`{"newField":{"a":[1]},"b":true}`:                                                              "",
		inSpan(`"traceId":"W47/95gDgQPSabYzgT/GDA==","spanId":"7uGbfsPBsXQ="`):                         inSpan(`"traceId":"5b8efff798038103d269b633813fc60c","spanId":"eee19b7ec3c1b174"`),
		inValue(`"intValue":18446744073709551616`):                                                     inValue(`"doubleValue":18446744073709551616`),
		inValue(`"intValue":"9223372036854775808"`):                                                    inValue(`"doubleValue":9223372036854775808`),
		inValue(`"intValue": 1.5`):                                                                     inValue(`"doubleValue":1.5`),
		inValue(`"intValue":"--1"`):                                                                    inValue(`"stringValue":"--1"`),
		inValue(`"intValue":1e999999999`):                                                              inValue(`"stringValue":"1e999999999"`),
		inValue(`"stringValue":7`):                                                                     inValue(`"stringValue":"7"`),
		inValue(`"boolValue":"true"`):                                                                  inValue(`"stringValue":"true"`),
		inValue(`"bytesValue":{"0":1}`):                                                                inValue(`"stringValue":"{\"0\":1}"`),
		`{"result":` + inSpan(`"name":"x"`) + `}`:                                                      inSpan(`"name":"x"`),
		"\ufeff [" + inSpan("") + "]\n":                                                                inSpan(""),
		`{"resourceSpans":[{"instrumentationLibrarySpans":[{"instrumentationLibrary":{"name":"l"},"spans":[{}]}]}]}`: `{"resourceSpans":[{"scopeSpans":[{"scope":{"name":"l"},"spans":[{}]}]}]}`,
	} {
		want, _ := converted(t, same)
		if got, err := converted(t, text); got != want || err != nil {
			t.Errorf("%s: got %s and %v, want %s", text, got, err, want)
		}
	}
}

func TestBadJSONNamesTheField(t *testing.T) {
	for text, want := range map[string]string{
		inSpan(`"spanId":"abcd"`):                                 "is not 16 hex digits",
		inSpan(`"endTimeUnixNano":"2027-01-09"`):                  `in "endTimeUnixNano": "2027-01-09" is not a valid fixed64`,
		inSpan(`"endTimeUnixNano":[1,2]`):                         "expected a number",
		inSpan(`"flags":"sampled"`):                               "not a valid fixed32",
		inSpan(`"name":"a",`):                                     "expected a string",
		inSpan(`"name":"a" "kind":1`):                             "expected , or }",
		inSpan(`"name":"a` + "\n" + `b"`):                         `in "name"`,
		inSpan("")[:30]:                                           "unexpected EOF",
		inSpan("") + " x":                                         "expected an OTLP/JSON object",
		inSpan("") + " 1":                                         "expected an OTLP/JSON object",
		inSpan("") + " t":                                         "expected an OTLP/JSON object",
		`{"data":` + inSpan("") + `}`:                             `it has "data"`,
		`{"body":"{\"resourceSpans\":[]}"}`:                       `it has "body"`,
		`{"traceId":"1","name":"bare"}`:                           `it has "traceId"`,
		`{"resourceSpans":[{"spans":[{"spanId":"1"}]}]}`:          `it has "spans"`,
		strings.Repeat(`{"result":`, 300):                         "nested more than 200 deep",
		`{"resourceLogs":[]}`:                                     `it has "resourceLogs"`,
		`[{"traceId":"1","name":"zipkin"}]`:                       `it has "traceId"`,
		inValue(strings.Repeat(`"arrayValue":{"values":[{`, 200)): "nested more than 200 deep",
	} {
		if _, err := converted(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.200s: got %v, want %s", text, err, want)
		}
	}
}

// FuzzAppendProto wants pdata's result wherever both take the input, and valid
// protobuf in any case. pdata stops at an empty name, sets a value that is null,
// and ignores the oldest name for scopes.
func FuzzAppendProto(f *testing.F) {
	f.Add(everyField)
	f.Add(first)
	f.Fuzz(func(t *testing.T, text string) {
		got, err := converted(t, text)
		if one := json.NewDecoder(strings.NewReader(strings.TrimPrefix(text, "\ufeff"))); err == nil {
			var err error
			for err == nil {
				err = one.Decode(new(json.RawMessage))
			}
			if !errors.Is(err, io.EOF) && !strings.Contains(err.Error(), "max depth") {
				t.Fatalf("took what is not JSON: %v", err)
			}
		}
		if err != nil || !json.Valid([]byte(text)) || strings.Contains(text, "null") && text != everyField || strings.Contains(text, `""`+":") || strings.Contains(text, "strumentation") {
			return
		}
		if td, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces([]byte(text)); err == nil && canonical(t, td) != got {
			t.Fatalf("got %s, want %s", got, canonical(t, td))
		}
	})
}

func BenchmarkAppendProto(b *testing.B) {
	paths := testenv.Captures(b, "traces/*.gz")
	for _, path := range paths {
		text := []byte(strings.Join(captureLines(b, path, 8<<20), "\n"))
		b.Run(filepath.Base(path), func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			var out []byte
			for b.Loop() {
				out, _ = AppendProto(out[:0], text)
			}
		})
	}
}
