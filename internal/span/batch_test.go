package span

import (
	"reflect"
	"strconv"
	"testing"
)

func TestABatchGivesBackItsSpansAcrossAPrune(t *testing.T) {
	op, b := NewOp("s", "op", KindClient), NewBatch(1<<30)
	made := func(i int) Span {
		return Span{ID: 1, End: 5, Op: op, Row: NewRow(op, nil), Resource: noResource, Attrs: []Attr{
			{NewOpaquePair("a", TypeInt), 1 << 40}, {Pair: NewPair("id", TypeString, strconv.Itoa(i))}, {NewOpaquePair("b", TypeInt), uint64(i)}}}
	}
	const ids = 100_000
	for i := range ids {
		b.Reset()
		b.AddTrace(TraceID{}, []Span{made(i)})
	}
	epoch := b.Epoch
	if b.Prune(ids); b.Epoch != epoch {
		t.Error("a catalog that was all used was pruned")
	}
	if b.Prune(10); b.Epoch == epoch || b.Values() != 1 {
		t.Errorf("%d values are kept for 10", b.Values())
	}
	if b.AddTrace(TraceID{}, []Span{made(7)}); !reflect.DeepEqual(b.Expand(&b.Spans[0]), made(7)) {
		t.Errorf("got %+v", b.Expand(&b.Spans[0]))
	}
}
