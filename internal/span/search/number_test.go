package search

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

func double(f float64) record.Scalar { return record.Scalar{Type: span.TypeDouble, Float: f} }
func integer(n int64) record.Scalar  { return record.Scalar{Type: span.TypeInt, Int: n} }

// finds reports whether a search for a text finds an attribute, first in the index and then in its span.
func finds(t *testing.T, value record.Scalar, op Comparison, text string) bool {
	t.Helper()
	want, err := compare(Condition{Op: op, Value: text})
	if err != nil {
		t.Fatal(err)
	}
	plan := want.plan("key")
	indexed := slices.ContainsFunc(plan.Parts, func(p Plan) bool { return p.Term == record.TermOf("key", value) })
	return (plan.Op == PlanAll || indexed) && want.passes(value) != want.negated
}

func TestANumberIsFoundHoweverItIsWritten(t *testing.T) {
	for _, c := range []struct {
		value         record.Scalar
		found, others []string
	}{
		{double(1e21), []string{"1e21", "1e+21", "1.0E21", "1E+021", "10e20", "0.1e22", "1000000000000000000000"}, []string{"1e22", "01e21"}},
		{double(1e-7), []string{"1e-7", "1e-07", "1.0E-7", "0.0000001", ".0000001", "+1e-7"}, []string{"0"}},
		{double(1234567890123456768), []string{"1234567890123456800", "1234567890123456768", "1.2345678901234568e18"}, []string{"1234567890123457000"}},
		{double(math.Copysign(0, -1)), []string{"0", "-0", "-0.0"}, []string{"00", "0e1234", "NaN"}},
		{double(math.Inf(1)), []string{"Infinity", "+Inf", "inf"}, []string{"-Infinity", "123e4567"}},
		{double(math.Float64frombits(0xfff8 << 48)), []string{"NaN", "nan"}, []string{"0", "Inf"}},
		{integer(0), []string{"0", "-0", "0.0"}, []string{"0e1234", "0.1", "NaN"}},
		{integer(7), []string{"7", "7.", "7.00", "+7", "7e0", "70e-1"}, []string{"007", "7.000000000000000000001"}},
		{integer(1<<53 + 1), []string{"9007199254740993", "9007199254740993.0", "9.007199254740993e15"}, []string{"9007199254740992"}},
		{integer(1 << 53), []string{"9007199254740992"}, []string{"9007199254740993", "9007199254740993.0", "9007199254740992.5"}},
		{integer(math.MaxInt64), []string{"9223372036854775807"}, []string{"9223372036854775808", "Inf"}},
		{integer(math.MinInt64), []string{"-9223372036854775808"}, []string{"-9223372036854775809", "-Inf"}},
	} {
		for _, text := range slices.Concat(c.found, c.others) {
			if want := slices.Contains(c.found, text); finds(t, c.value, Equal, text) != want || finds(t, c.value, NotEqual, text) == want {
				t.Errorf("%+v = %s should be %v", c.value, text, want)
			}
		}
	}
}

func TestEveryNumberIsFoundByItsOwnText(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		n := int64(rng.Uint64()) >> rng.IntN(64)
		if text := strconv.FormatInt(n, 10); !finds(t, integer(n), Equal, text) || !finds(t, integer(n), Equal, text+".000") ||
			!finds(t, integer(n-1), Less, text) || finds(t, integer(n), Equal, text+".01") || finds(t, integer(n), Less, text+".5") != (n >= 0) {
			t.Errorf("the integer %d is compared wrongly", n)
		}
		for _, f := range []float64{float64(n), math.Float64frombits(rng.Uint64())} {
			for _, format := range []byte("fegE") {
				if text := strconv.FormatFloat(f, format, -1, 64); !finds(t, double(f), Equal, text) ||
					finds(t, double(f), Less, text) || finds(t, double(f), Greater, text) {
					t.Errorf("the double %s is compared wrongly", text)
				}
			}
		}
	}
}
