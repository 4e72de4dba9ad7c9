package stacks

import (
	"bytes"
	"fmt"
	"testing"
)

func requireSameButForStacks(t *testing.T, name string, compact func([]byte, Meta) (Compacted, error), data []byte) {
	t.Helper()
	labels := map[string]string{"service_name": "shop", "version": "2"}
	whole, totals := must(compact(data, Meta{Labels: labels})), must(compact(data, Meta{Labels: labels, TotalsOnly: true}))
	if Fingerprint(1, 2, totals.Body) != Fingerprint(1, 2, whole.Body) || must(SamplesOf(totals.Body)) != must(SamplesOf(whole.Body)) ||
		must(ServiceOf(totals.Body)) != "shop" || !HasVersion(totals.Body) || len(totals.Body) > 200 || !HasOnlyTotals(totals.Body) || HasOnlyTotals(whole.Body) {
		t.Errorf("%s: the body of its totals differs, or has %d bytes", name, len(totals.Body))
	}
	asSent := must(compact(data, Meta{Labels: labels, WantsAsSent: alsoAsSent.WantsAsSent})).AsSent
	if Fingerprint(1, 2, asSent) != Fingerprint(1, 2, whole.Body) {
		t.Errorf("%s: its body states another content than its stacks have", name)
	}
	if !bytes.Equal(must(compact(data, Meta{Labels: labels, TotalsOnly: true, WantsAsSent: alsoAsSent.WantsAsSent})).AsSent, asSent) { // L1204
		t.Errorf("%s: its request would have another digest", name)
	}
	var nanos [2]uint64
	for i, body := range [][]byte{whole.Body, totals.Body} {
		table := NewTable(1 << 30)
		must(0, table.Add("shop", 0, body))
		for _, s := range must(Totals(table.Encode("shop", 0, Weight{}).Data)) {
			nanos[i] += s.Time()
		}
	}
	if nanos[0] != nanos[1] || nanos[0] == 0 {
		t.Errorf("%s: %d ns of %d", name, nanos[1], nanos[0])
	}
}

// Or a resend would count twice if one copy came while the region was overloaded.
func TestAProfileOfOnlyTotalsHasTheFingerprintOfTheWhole(t *testing.T) {
	for _, stacks := range []int{1, 500, maxNodes} { // the last is pruned
		var folded bytes.Buffer
		for i := range stacks {
			fmt.Fprintf(&folded, "main;f%d;main.handle.func%d;Foo$$Lambda$%d/0x00007f%d.run %d\n", i%50, i, i%7, i%3, 1+i%9)
		}
		requireSameButForStacks(t, fmt.Sprint(stacks, " stacks"), ParseFolded, folded.Bytes())
	}
	t.Run("captures", func(t *testing.T) {
		for _, pattern := range runtimes {
			raw, _ := realProfiles(t, pattern)
			requireSameButForStacks(t, pattern, Compact, raw[0])
		}
	})
}
