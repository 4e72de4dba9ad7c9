package api

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"tracefold/internal/center/query"
)

// Rule says when a parameter has an effect.
type Rule struct {
	Name   string
	Needs  string   // another parameter that must be given with it, if any
	Values []string // the values that it may have, or nil for any
}

// CheckParameters refuses a request in which a parameter breaks its rule, since an answer that ignored it would mislead.
func CheckParameters(form url.Values, rules []Rule) error {
	for _, rule := range rules {
		switch value := form.Get(rule.Name); {
		case value == "":
		case rule.Values != nil && !slices.Contains(rule.Values, value):
			return fmt.Errorf("%w: %s must be one of %s", query.ErrInvalid, rule.Name, strings.Join(rule.Values, ", "))
		case rule.Needs != "" && form.Get(rule.Needs) == "":
			return fmt.Errorf("%w: %s needs %s", query.ErrInvalid, rule.Name, rule.Needs)
		}
	}
	return nil
}

// CheckRange refuses a range that lacks an end, or is empty.
func CheckRange(f query.Filter) error {
	if f.From.IsZero() || !f.To.After(f.From) {
		return fmt.Errorf("%w: give a range, with from before to", query.ErrInvalid)
	}
	return nil
}
