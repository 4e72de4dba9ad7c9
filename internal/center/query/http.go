package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// ParseTime reads a time in RFC 3339 or in Unix seconds, which may have a fraction.
func ParseTime(s string) (time.Time, error) {
	s = strings.TrimSpace(s)
	if seconds, err := strconv.ParseFloat(s, 64); err == nil {
		if !(math.Abs(seconds) < 1e12) {
			return time.Time{}, fmt.Errorf("%w: %.40q is too large for Unix seconds", ErrInvalid, s)
		}
		whole, fraction := math.Modf(seconds)
		return time.Unix(int64(whole), int64(math.Round(fraction*1e6))*1e3).UTC(), nil
	}
	// The plus sign of a zone becomes a space in a URL that was not escaped.
	if i := strings.LastIndexByte(s, ' '); i > len(time.DateOnly) {
		s = s[:i] + "+" + s[i+1:]
	}
	t, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(s), " ", "T", 1))
	if err != nil {
		return t, fmt.Errorf("%w: %.40q is not a time: write it like 2026-01-02T15:04:05Z, or as Unix seconds", ErrInvalid, s)
	}
	return t.UTC(), nil
}

// nameLimits has each parameter that names a service, an operation or a version, in any interface, with the length to which intake shortens that.
var nameLimits = map[string]int{
	"service": record.MaxKeyBytes, "query.serviceName": record.MaxKeyBytes, "query.service_name": record.MaxKeyBytes,
	"operation": record.MaxNameBytes, "query.operationName": record.MaxNameBytes, "query.operation_name": record.MaxNameBytes,
	"query.spanName": record.MaxNameBytes, "query.span_name": record.MaxNameBytes,
	"version": span.MaxDimensionBytes,
}

// ParseForm fills r.Form, with each parameter's empty values last. A name in it is the one that its spans are counted under, so a long one can be given as it was sent.
func ParseForm(r *http.Request) error {
	if err := r.ParseForm(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	for _, values := range r.Form {
		slices.SortStableFunc(values, func(a, b string) int { return min(len(b), 1) - min(len(a), 1) })
	}
	for param, limit := range nameLimits {
		for i, name := range r.Form[param] {
			r.Form[param][i] = span.Shorten(name, limit)
		}
	}
	return nil
}

// OneValue returns the value of a parameter that has some names, or "". It refuses two that differ, since one would be ignored.
func OneValue(v url.Values, names ...string) (one string, _ error) {
	for _, name := range names {
		for _, text := range v[name] {
			if one = cmp.Or(one, text); text != "" && text != one {
				return one, fmt.Errorf("%w: %.80s is given twice, with different values", ErrInvalid, name)
			}
		}
	}
	return one, nil
}

// ParseFilter reads the parameters from, to, service and kind; where, which is KEY=VALUE
// and may be repeated; and region, which may be repeated or hold a list with commas.
func ParseFilter(v url.Values) (f Filter, err error) {
	f.Service, f.Kind = v.Get("service"), strings.ToLower(v.Get("kind"))
	if f.Dimensions, err = parseWhere(v, nil); err != nil {
		return f, err
	}
	for _, list := range v["region"] {
		f.Regions = append(f.Regions, strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' })...)
	}
	for name, t := range map[string]*time.Time{"from": &f.From, "to": &f.To} {
		if s := v.Get(name); s != "" {
			if *t, err = ParseTime(s); err != nil {
				return f, fmt.Errorf("%w (in %s)", err, name)
			}
		}
	}
	return f, nil
}

// parseWhere reads the parameter where. A key that is not among some dimensions may stand for a default one, unless that is taken.
func parseWhere(v url.Values, dimensions []string) (where map[string]string, _ error) {
	for _, text := range v["where"] {
		if text == "" {
			continue
		}
		key, value, ok := strings.Cut(text, "=")
		if strings.HasSuffix(key, " ") { // as in "key = value"; otherwise a value's spaces are its own
			value = strings.TrimSpace(value)
		}
		key = strings.TrimSpace(key)
		if _, twice := where[key]; !ok || key == "" || twice {
			return nil, fmt.Errorf("%w: write where like %s=429, once for each key", ErrInvalid, span.DimHTTPStatus)
		}
		if where == nil {
			where = map[string]string{}
		}
		where[key] = span.Shorten(value, span.MaxDimensionBytes)
	}
	return asDimensions(where, dimensions), nil
}

// asDimensions returns a filter with each older name replaced by the default dimension's. It keeps those among own, and those whose dimension is taken.
func asDimensions(where map[string]string, own []string) map[string]string {
	renamed := maps.Clone(where)
	for _, name := range slices.Sorted(maps.Keys(where)) {
		key, value := span.AsDimension(name, where[name])
		if _, taken := renamed[key]; !slices.Contains(own, name) && (!taken || key == name) {
			delete(renamed, name)
			renamed[key] = value
		}
	}
	return renamed
}

// WithOwnKeys returns what ParseFilter gave for v, but with the keys that operators added read as themselves, even if they are other names of default ones.
func (e *Engine) WithOwnKeys(ctx context.Context, f Filter, v url.Values) (Filter, error) {
	if !slices.ContainsFunc(v["where"], func(text string) bool {
		key, _, _ := strings.Cut(text, "=")
		return DimensionKey(key, nil) != strings.TrimSpace(key)
	}) {
		return f, nil
	}
	dimensions, err := e.Dimensions(ctx, Filter{From: f.From, To: f.To})
	if err == nil {
		f.Dimensions, err = parseWhere(v, dimensions)
	}
	return f, err
}

// ErrForbidden is what a user who may not see real traces gets in their place.
var ErrForbidden = errors.New("real traces are only for the role investigator")

// HTTPStatus returns the status code for an error of this package.
func HTTPStatus(err error) int {
	switch {
	case errors.Is(err, ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, ErrForbidden):
		return http.StatusForbidden
	case errors.Is(err, ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, ErrLimit):
		return http.StatusUnprocessableEntity
	case errors.Is(err, ledger.ErrUnavailable), errors.Is(err, context.Canceled):
		return http.StatusServiceUnavailable
	}
	return http.StatusInternalServerError
}

// CutPair splits KEY=VALUE as a person types it, and reports whether it has the equals sign.
func CutPair(text string) (key, value string, ok bool) {
	key, value, ok = strings.Cut(text, "=")
	if strings.HasSuffix(key, " ") { // as in "key = value"; otherwise a value's spaces are its own
		value = strings.TrimSpace(value)
	}
	return strings.TrimSpace(key), value, ok
}
