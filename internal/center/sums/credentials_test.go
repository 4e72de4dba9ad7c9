package sums

import (
	"bytes"
	"testing"
	"time"
)

func TestSumsOfAnEarlierReleaseLoseTheirCredentialsWhenReadOrRolledUp(t *testing.T) {
	w := newWriter(start)
	for _, table := range []Table{Operations, Rows} {
		w.add(table, "shop", start, Key{Name: "GET /a?token=s3cr3t", Dimensions: Dimensions("").With("api_key", "s3cr3t").With("token", "4711")}, &Value{Count: 3})
	}
	file := asVersion(t, w, 6)
	rolled := compacted(t, time.Hour, sourceOf(t, file, everyWindow))
	for _, f := range []File{file, rolled} {
		x, err := f.index()
		if err != nil {
			t.Fatal(err)
		}
		for _, table := range []Table{Operations, Rows} {
			rows, err := x.Unpack(table, f.Data[x.Offset(table, 0):x.Offset(table, 1)])
			if err != nil || bytes.Contains(rows, []byte("s3cr3t")) || !bytes.Contains(rows, []byte("GET /a?token=REDACTED")) || !bytes.Contains(rows, []byte("4711")) {
				t.Errorf("table %d has %q; error: %v", table, rows, err)
			}
		}
	}
}
