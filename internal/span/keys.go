package span

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// unseen reports whether a character of a typed key is a space, or cannot be seen at all.
func unseen(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) }

// parts reports whether a character may stand between two typed keys, or around one.
func parts(r rune) bool {
	return unseen(r) || unicode.Is(unicode.Quotation_Mark, r) || strings.ContainsRune(",;`，、[]", r)
}

// DroppedKeys returns the keys to drop, given the items that an operator typed. An item may be several
// keys, or have stray characters around it. So each of its words is dropped as well as the item itself.
// A scope's attribute may be named as it is shown, and is then dropped by its own key too.
func DroppedKeys(typed []string) (keys []string, _ error) {
	for _, item := range typed {
		for _, key := range append(strings.FieldsFunc(item, parts), strings.TrimFunc(item, parts), item) {
			switch {
			case strings.TrimPrefix(key, ScopePrefix) == "service.name":
				return nil, fmt.Errorf("%s cannot be dropped", key)
			case strings.Contains(key, "*"):
				return nil, fmt.Errorf("%.80q cannot be dropped: keys match exactly, so list each one", key)
			}
			for _, key := range []string{key, strings.TrimPrefix(key, ScopePrefix)} {
				if key != "" && !slices.Contains(keys, key) {
					keys = append(keys, key)
				}
			}
		}
	}
	return keys, nil
}

const maxAddedDimensions = 16

// CheckDimensions says what is wrong with the keys that an operator adds as dimensions, given those that are dropped.
func CheckDimensions(added, dropped []string) error {
	if len(added) > maxAddedDimensions {
		return fmt.Errorf("%d dimensions are added, and the most is %d", len(added), maxAddedDimensions)
	}
	for _, key := range added {
		stray := strings.ContainsFunc(key, func(r rune) bool { return parts(r) && r != ' ' && r != '[' && r != ']' || r == '*' })
		switch {
		case key == "" || key != strings.TrimSpace(key) || key != Shorten(key, MaxDimensionBytes):
			return fmt.Errorf("the dimension %.80q is not an attribute's key: use up to %d bytes, with no space at either end", key, MaxDimensionBytes)
		case stray || strings.Contains(key, " ") && strings.Contains(key, "."):
			return fmt.Errorf("the dimension %+.80q is not one attribute's key: give each as an item of its own, with no comma, quote, star or hidden character", key)
		case key == "service.name" || key == KeyEventName || key == KeyOmitted || key == DimAdded:
			return fmt.Errorf("%s cannot be added as a dimension", key)
		case slices.Contains(dropped, key):
			return fmt.Errorf("%q is both dropped and a dimension", key)
		}
	}
	return nil
}
