package topprof

import (
	"bytes"
	"errors"
	"testing"
	"unsafe"
)

func TestTheDictionarysTablesAreReservedBeforeTheyAreMade(t *testing.T) {
	const entries = 100_000
	request := appendBytes(nil, 2, bytes.Repeat(appendBytes(nil, otlpStacks, nil), entries))
	errNoRoom, reserved := errors.New("no room"), 0
	err := OTLP(request, func(n int) error { reserved = n; return errNoRoom }, nil)
	if least := entries * int(unsafe.Sizeof([]byte{})+unsafe.Sizeof(written{})); !errors.Is(err, errNoRoom) || reserved < least {
		t.Errorf("a request of %d bytes reserved %d for tables of %d, and ended with %v", len(request), reserved, least, err)
	}
}
