package otlpfile

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestWholeNumbersAgreeWithExactArithmetic(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	digits := func() string {
		return strings.Repeat("0", r.IntN(2)) + fmt.Sprint(r.Uint64()>>r.IntN(65)) + strings.Repeat("0", r.IntN(3))
	}
	for range 20_000 {
		text := digits() + []string{"", ".0", "." + digits()}[r.IntN(3)] + []string{"", fmt.Sprint("e", r.IntN(50)-25), fmt.Sprint("E+", r.IntN(22))}[r.IntN(3)]
		want, _ := new(big.Rat).SetString(text)
		fits := want.IsInt() && want.Num().IsUint64()
		if got, ok := parseWhole([]byte(text)); ok != fits || ok && got != want.Num().Uint64() {
			t.Fatalf("%s gives %d, %v", text, got, ok)
		}
	}
	for _, text := range []string{"", ".", "e1", "1e", "x", "0x0", "1.2.3", "1e599999999", "1e-599999999", "1p599999999"} {
		if v, ok := parseWhole([]byte(text)); ok {
			t.Errorf("%q gives %d", text, v)
		}
	}
}

func TestNumbersWithLargeExponentsAreReadOnceAndLimited(t *testing.T) {
	for _, kind := range []string{"intValue", "doubleValue"} {
		for _, distinct := range []int{100, 60_000} {
			var values []byte
			for i := range 60_000 {
				values = fmt.Appendf(values, `{%q:%de200},`, kind, 1+i%distinct)
			}
			_, err := AppendProto(nil, fmt.Appendf(nil, `{"resourceSpans":[{"resource":{"attributes":[{"key":"a","value":{"arrayValue":{"values":[%s{}]}}}]}}]}`, values))
			if refused := strings.Contains(fmt.Sprint(err), "exponent past 99"); refused != (distinct > 100) || !refused && err != nil {
				t.Errorf("%d of %s: %v", distinct, kind, err)
			}
		}
	}
}

func TestOnlyNumbersCountForTheLimitOnExponents(t *testing.T) {
	for text, want := range map[string]bool{"1e100": true, "-.5E-0300": true, "1.8e308x": true, "1e99": false, "user-1": false, "node1234": false, "e1234": false, "12e-abcd": false} {
		if got := isExtreme([]byte(text)); got != want {
			t.Errorf("%s: %v", text, got)
		}
	}
}
