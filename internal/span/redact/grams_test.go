package redact

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// Nodes with different processors must blank a span and its resend alike.
func TestScanningChangesNoResult(t *testing.T) {
	if !canScan {
		t.Skip("this processor has only the one way")
	}
	defer func() { canScan = true }()
	r, plain, changed := rand.New(rand.NewPCG(1, 2)), strings.NewReplacer("«", "", "»", ""), 0
	for i := range 130 * len(texts) {
		text := []byte(strings.Repeat(" ", 20+i/len(texts)) + plain.Replace(texts[i%len(texts)])) // at every place in a block, and at the very end
		for range r.IntN(3) {
			other := plain.Replace(texts[r.IntN(len(texts))])
			text = append(text, other[:r.IntN(len(other)+1)]...)
			text[r.IntN(len(text))] = ":\"'\\ /\xba"[r.IntN(7)]
		}
		canScan = false
		want := Text(string(text))
		canScan = true
		if got := Text(string(text)); got != want {
			t.Fatalf("%q\n became %q\n    not %q", text, got, want)
		} else if got != string(text) {
			changed++
		}
	}
	if changed < 30*len(texts) {
		t.Errorf("only %d texts had a credential", changed)
	}
}
