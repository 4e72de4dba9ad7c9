package ledger

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// No edge paces these spans. The rows and the center's memory are both a hundredth of their real size.
func TestFifteenWindowsOfManyRowsFitASmallCenter(t *testing.T) {
	testenv.KnownBug(t, "Y20", `summing takes`)
	const rows, memory = 300_000 / 100, 512 << 20 / 100
	f := model.NewFitter(model.Config{})
	for row := range rows {
		op := span.NewOp(fmt.Sprint("shop", row/20), fmt.Sprintf("GET /%c", 'g'+row%20), span.KindServer)
		for w := range int64(15) {
			end := (1 + w) * int64(time.Minute)
			f.AddTrace(span.TraceID{1, byte(w), byte(row), byte(row >> 8)}, []span.Span{{ID: 1, Start: end, End: end, Op: op, Resource: span.NewResource(nil)}})
		}
	}
	if m := openFitted(t, f); m.TallyBytes() > memory {
		t.Errorf("summing takes %d bytes, and the center has %d", m.TallyBytes(), memory)
	}
}

func openFitted(t *testing.T, f *model.Fitter) *model.Model {
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	return m
}
