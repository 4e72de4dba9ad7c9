package names

import (
	"testing"

	"tracefold/internal/span"
)

func TestAValueThatADroppedKeyMayHaveFedIsUnknown(t *testing.T) {
	op, f := span.NewOp("shop", "POST", span.KindClient), &Folded{service: &Service{}}
	for _, peer := range []string{"", "adyen", "stripe"} {
		dimensions := []*span.Pair{span.NewPair(span.DimVersion, span.TypeString, "1.2")}
		if peer != "" {
			dimensions = append(dimensions, span.NewPair(span.DimPeer, span.TypeString, peer))
		}
		f.rows = append(f.rows, Counted{Row: span.NewRow(op, dimensions)})
	}
	stored, err := f.Store().Without(func(dimension, _ string) Blank {
		return map[string]Blank{span.DimPeer: MayBeDropped}[dimension]
	})
	if err != nil {
		t.Fatal(err)
	}
	rows, _, err := stored.Decode("shop", nil)
	if err != nil || len(rows) != 3 || rows[1].Hash == rows[2].Hash {
		t.Fatalf("the rows are %v; error: %v", rows, err)
	}
	for i, row := range rows {
		if row.Unknown != (i > 0) || row.Value(span.DimPeer) != "" || row.Value(span.DimVersion) != "1.2" {
			t.Errorf("row %d has peer %q, version %q and unknown %v", i, row.Value(span.DimPeer), row.Value(span.DimVersion), row.Unknown)
		}
	}
}
