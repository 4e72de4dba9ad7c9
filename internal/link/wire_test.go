package link

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

func FuzzFrame(f *testing.F) {
	f.Add([]byte("\x02\x01a\x07body"))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = readFrame(bytes.NewReader(body))
		wrapped := frameFormat.Wrap(nil, body[:min(len(body), 200)])
		got, err := readFrame(bytes.NewReader(append([]byte{byte(len(wrapped)), 0, 0, 0}, wrapped...)))
		if err != nil {
			return
		}
		if again, err := readFrame(bytes.NewReader(got.encode())); err != nil || !reflect.DeepEqual(again, got) {
			t.Errorf("%v came back as %v, %v", got, again, err)
		}
	})
}

func FuzzDelivery(f *testing.F) {
	file, err := model.Finish(model.Config{}, model.Budget{}, model.NewFitter(model.Config{}).Seal())
	if err != nil {
		f.Fatal(err)
	}
	entry := spool.Entry{Length: time.Minute, ModelHash: spool.Hash(file)}
	seed, _ := packDelivery([]heading{{Entry: entry}, {Entry: entry, Lost: true}}, [][]byte{model.Diff(nil, file), nil})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, message []byte) {
		parcels, _ := unpackDelivery(message, func(string) ([]byte, error) { return nil, errors.New("none") },
			func(_ *SentWindow, _, names []byte, _ restRef) ([]byte, error) { return names, nil })
		for _, p := range parcels {
			if p.Model != nil && spool.Hash(p.Model) != p.ModelHash {
				t.Error("a model does not match its hash")
			}
		}
	})
}

func TestUploadsAreCheckedAndBoundedByRegion(t *testing.T) {
	var u uploads
	hash := spool.Hash([]byte("ab"))
	_ = u.add("r1", hash, 1, []byte("b"))
	if _, err := u.assemble("r1", hash, 2); err == nil {
		t.Error("half an upload was assembled")
	}
	_ = u.add("r1", hash, 0, []byte("a"))
	for i := range 3 * maxUploads {
		_ = u.add("r2", fmt.Sprint(i), 0, []byte("x"))
	}
	if body, err := u.assemble("r1", hash, 2); string(body) != "ab" {
		t.Errorf("another region's uploads left %q, %v", body, err)
	}
	if n := len(u.byRegion["r2"]); n != maxUploads {
		t.Errorf("a region has %d uploads", n)
	}
	_ = u.add("r2", hash, 0, []byte("ax"))
	if _, err := u.assemble("r2", hash, 1); err == nil || len(u.held("r2", hash)) > 0 {
		t.Error("a damaged upload was kept")
	}
}
