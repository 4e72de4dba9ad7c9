package search

import (
	"cmp"
	"math"
	"math/big"
	"regexp"
	"strconv"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// idLike matches the texts that would parse as numbers, but that a person means as ids, such as 007 and 0e1234.
var idLike = regexp.MustCompile(`^[-+]?0([0-9xX]|[eE][0-9]{2})`)

// number is what a text such as 42, 0.1 or 1e21 stands for. An integer attribute is compared with exactly that.
// A double is compared with the nearest double, since the text that is printed for a double is seldom its exact value.
type number struct {
	double float64
	whole  int64 // the number rounded toward zero, or the nearest that fits
	off    int   // how whole compares with the number
}

func parseNumber(text string) (n number, ok bool) {
	var err error
	if n.double, err = strconv.ParseFloat(text, 64); err != nil || math.IsNaN(n.double) {
		return n, err == nil
	}
	exact := big.NewFloat(n.double)
	if n.double != 0 && math.Abs(n.double) <= 1<<63 { // from 2^53 on, many integers round to one double
		if exact, _, err = big.ParseFloat(text, 0, uint(64+4*len(text)), big.ToNearestEven); err != nil {
			return n, false
		}
	}
	n.whole, _ = exact.Int64()
	n.off = new(big.Float).SetInt64(n.whole).Cmp(exact)
	return n, true
}

func (n number) orderOf(s record.Scalar) (order int, ok bool) {
	if s.Type == span.TypeInt {
		return cmp.Or(cmp.Compare(s.Int, n.whole), n.off), !math.IsNaN(n.double)
	}
	return cmp.Compare(s.Float, n.double), s.Type == span.TypeDouble && math.IsNaN(s.Float) == math.IsNaN(n.double)
}

func (n number) equals() []record.Scalar {
	values := []record.Scalar{{Type: span.TypeDouble, Float: n.double}}
	if n.off == 0 && math.Abs(n.double) >= 1<<53 { // a smaller integer has its double's term
		values = append(values, record.Scalar{Type: span.TypeInt, Int: n.whole})
	}
	return values
}
