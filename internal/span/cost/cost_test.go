package cost

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// letters spells a number with nothing in it that looks like an id.
func letters(n int) string {
	return strings.Map(func(digit rune) rune { return digit - '0' + 'k' }, fmt.Sprint(n))
}

func TestKeysThatRunAwayAreNamedAsOne(t *testing.T) {
	for want, key := range map[string]func(i int) string{
		"cart.item.{id}": func(i int) string { return fmt.Sprint("cart.item.", i) },
		"header.*":       func(i int) string { return "header." + letters(i) },
		"flags.*":        func(i int) string { return "flags." + letters(i%manySiblings) },
		OtherKeys:        func(i int) string { return letters(i) + ".seen" },
	} {
		keys := Keys{}
		keys.Add("http.route", 1000)
		for i := range 10_000 {
			keys.Add(key(i), 1)
		}
		got := keys.Largest(2, 2)
		if got[0].Name != want || got[0].Bytes < 2*(10_000-2*mostKeys) || got[1] != (Key{"http.route", 2000}) || len(keys) > 2*mostKeys+1 {
			t.Errorf("keys like %s give %v, and %d are kept", key(99), got, len(keys))
		}
	}
}

func TestATallyKeepsItsSumPastItsLimits(t *testing.T) {
	var tally Tally
	const services, keys = mostServices + 100, 16
	for i := range services {
		tally.Add(letters(i), 100)
		for j := range keys {
			tally.AddKey(letters(j), 1)
		}
	}
	list := Choice{Limit: 1}.List(tally.Services(1, 1))
	if list.Bytes != 100*services || list.Services[0].Name != OtherServices || list.OtherServices != mostServices || tally.keys > allKeys+mostServices {
		t.Errorf("got %+v, with %d keys", list, tally.keys)
	}
}

func TestSharesAddUp(t *testing.T) {
	for _, c := range []struct {
		weights []float64
		want    []int64
	}{{[]float64{0.1, 0, 0.2}, []int64{33, 0, 67}}, {[]float64{0, 0, 0}, []int64{33, 34, 33}}} {
		if got := Divide(100, c.weights); !slices.Equal(got, c.want) {
			t.Errorf("the weights %v give %v, want %v", c.weights, got, c.want)
		}
	}
}
