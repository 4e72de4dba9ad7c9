package otlpfile

import (
	"bytes"
	"testing"
)

// Node's exporter writes whatever a program gave it as a name, a message or a time.
func TestAnOddTextOrTimeDoesNotCostItsRequest(t *testing.T) {
	convert := func(fields string) ([]byte, error) {
		return AppendProto(nil, []byte(`{"resourceSpans":[{"scopeSpans":[{"spans":[{`+fields+`}]}]}]}`))
	}
	for odd, plain := range map[string]string{
		`"name":404`:                           `"name":"404"`,
		`"name": ["/a","/b"]`:                  `"name":"[\"/a\",\"/b\"]"`,
		`"events":[{"name":{}}]`:               `"events":[{"name":"{}"}]`,
		`"status":{"message":{"a":1}}`:         `"status":{"message":"{\"a\":1}"}`,
		`"attributes":[{"key":7}]`:             `"attributes":[{"key":"7"}]`,
		`"kind":{},"status":{"code":true}`:     `"status":{}`,
		`"startTimeUnixNano":"18e20"`:          ``,
		`"endTimeUnixNano":-1`:                 ``,
		`"events":[{"timeUnixNano":"NaN"}]`:    `"events":[{}]`,
		`"endTimeUnixNano":"1800000000000.25"`: `"endTimeUnixNano":"1800000000000"`,
	} {
		got, err := convert(odd)
		if want, _ := convert(plain); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s became %q, and not %q: %v", odd, got, want, err)
		}
	}
}
