package otlpfile

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/text/encoding/unicode"
)

const (
	first  = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"5B8EFFF798038103D269B633813FC60C","name":"é}\"\\","endTimeUnixNano":1544712661000000001}]}]}]}`
	second = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"name":"b","endTimeUnixNano":"2","unknown":[{}]}]}]}]}`
	lines  = first + "\n" + second + "\n"
)

func rewrite(r io.Reader) (string, error) {
	var out bytes.Buffer
	for td, err := range Read(r) {
		if err == nil && td.SpanCount() > 0 {
			err = Write(&out, td)
		}
		if err != nil {
			return "", err
		}
	}
	return out.String(), nil
}

func zipped(s string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = io.WriteString(w, s)
	_ = w.Close()
	return b.String()
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	want, err := rewrite(strings.NewReader(lines))
	if err != nil || strings.Count(want, "\n") != 2 || !strings.Contains(want, `"1544712661000000001"`) || !strings.Contains(want, `"5b8efff798038103d269b633813fc60c"`) {
		t.Fatalf("got %s, %v", want, err)
	}
	var indented bytes.Buffer
	_ = json.Indent(&indented, []byte("["+first+","+second+"]"), "", "\t")
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(lines)
	for name, text := range map[string]string{
		"as written":           want,
		"CRLF and blank lines": "\r\n" + strings.ReplaceAll(lines, "\n", "\r\n \r\n"),
		"no newlines":          first + second,
		"two files with BOMs":  "\ufeff" + first + "\n\ufeff" + second,
		"UTF-16":               utf16,
		"an indented array":    indented.String(),
		"empty requests":       "{}\n" + lines + `{"resourceSpans":[]}`,
		"two gzip members":     zipped("\ufeff"+first) + zipped(second),
	} {
		for _, r := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			if got, err := rewrite(r); got != want {
				t.Errorf("%s: got %q, %v", name, got, err)
			}
		}
	}
}

func TestBadFilesNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		lines + first[:40]:                "line 3: the request that starts here is cut short",
		lines + "\nservice,span\n":        `line 4: expected an OTLP/JSON object, found "service,span\n"`,
		"{\n\"resourceSpans\":\n[NaN]\n}": "line 3: not an OTLP/JSON trace request",
		lines + `{"data":[]}`:             `line 3: not an OTLP/JSON trace request: it has "data" and no "resourceSpans"`,
		"\n" + `{"resourceSpans":7}`:      "line 2: not an OTLP/JSON trace request",
		strings.Repeat(`{"a":`, 1000):     "nested more than",
		zipped(lines)[:60]:                "data is cut short",
		"\x28\xb5\x2f\xfd" + second[:20]:  "the compressed data is damaged",
	} {
		if _, err := rewrite(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestRequestsGoThroughFilesInOrder(t *testing.T) {
	good, bad := filepath.Join(t.TempDir(), "good"), filepath.Join(t.TempDir(), "bad")
	_ = os.WriteFile(good, []byte(lines), 0o600)
	_ = os.WriteFile(bad, []byte("x"), 0o600)
	var joined []byte
	var errs []error
	for request, err := range Requests(good, bad, good) {
		if joined = append(joined, request...); err != nil {
			errs = append(errs, err)
		}
	}
	whole, err := AppendProto(nil, []byte(lines))
	if err != nil || !bytes.Equal(joined, whole) || len(errs) != 1 || !strings.HasPrefix(errs[0].Error(), bad+": line 1") {
		t.Errorf("got %q and %v, want %q and one error (%v)", joined, errs, whole, err)
	}
	if td, _ := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(whole); td.SpanCount() != 2 {
		t.Errorf("%d spans", td.SpanCount())
	}
}

// FuzzRead wants the same result however the bytes arrive.
func FuzzRead(f *testing.F) {
	f.Add(lines)
	f.Add("\ufeff[{}, " + second + "]")
	f.Fuzz(func(t *testing.T, text string) {
		whole, err := rewrite(strings.NewReader(text))
		if pieces, err2 := rewrite(iotest.OneByteReader(strings.NewReader(text))); whole != pieces || (err == nil) != (err2 == nil) {
			t.Fatalf("whole: %q, %v; in pieces: %q, %v", whole, err, pieces, err2)
		}
	})
}
