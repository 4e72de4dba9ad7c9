package record

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// in returns a message as a field.
func in(number protowire.Number, body []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
}

// D160: these requests have a few megabytes, and their tables take tens.
func TestARequestPaysForItsTablesWhileTheyGrow(t *testing.T) {
	var withAttributes []byte
	for i := range 5000 {
		var attrs []byte
		for k := range 100 {
			attrs = append(attrs, in(9, in(1, fmt.Appendf(nil, "%x", 100*i+k)))...)
		}
		withAttributes = append(withAttributes, in(2, attrs)...)
	}
	for name, request := range map[string][]byte{
		"one scope":  in(1, in(2, bytes.Repeat(in(2, nil), MaxSpans))),
		"many":       in(1, bytes.Repeat(in(2, bytes.Repeat(in(2, nil), 10)), MaxSpans/10)),
		"attributes": in(1, in(2, withAttributes)),
	} {
		held, most := 0, 0
		b := must(NewParser(nil).TracesCharged(request, func(n int) error { held += n; most = max(most, held); return nil }))
		if held != 0 || most < b.Size()/2 {
			t.Errorf("%s: a batch of %d bytes paid for %d, and still holds %d", name, b.Size(), most, held)
		}
		errFull := errors.New("no memory")
		if _, err := NewParser(nil).TracesCharged(request, func(int) error { return errFull }); !errors.Is(err, errFull) {
			t.Errorf("%s: without memory: %v", name, err)
		}
	}
}

// D160: a walk pays after a span or a resource has ended, and these have a megabyte of attributes that count for nothing.
func TestOneSpansAttributesTakeLittleMemory(t *testing.T) {
	for name, request := range map[string][]byte{
		"span":     in(1, in(2, in(2, bytes.Repeat(in(9, nil), 500_000)))),
		"resource": in(1, append(in(1, bytes.Repeat(in(1, nil), 500_000)), in(2, in(2, nil))...)),
	} {
		if size := sizeOf(must(NewParser(nil).Traces(request)).waiting); size > unpaidBytes {
			t.Errorf("the attributes of a %s took %d bytes", name, size)
		}
	}
}
