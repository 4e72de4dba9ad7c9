package span

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var scientific = regexp.MustCompile(`^-?[1-9](\.[0-9]+)?[eE][-+]?[0-9]+$`)

// DimensionTexts returns the texts of a dimension that equal a value as a person typed it.
//
// Pages show a very large or small double with an exponent, but a dimension has all its digits, so such a value stands for both.
// No other notation does. A dimension has no type, and the version 1.10 is not the version 1.1.
func DimensionTexts(value string) []string {
	if strings.ContainsAny(value, "eE") && scientific.MatchString(value) {
		if f, err := strconv.ParseFloat(value, 64); err == nil {
			return []string{value, Shorten(strconv.FormatFloat(f, 'f', -1, 64), MaxDimensionBytes)}
		}
	}
	return []string{value}
}

// DimensionIs reports whether a dimension's text is among the DimensionTexts of a value.
func DimensionIs(text, value string) bool { return slices.Contains(DimensionTexts(value), text) }
