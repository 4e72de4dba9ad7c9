package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/span"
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

// ParseFilter reads the parameters from, to, service and kind; where, which is KEY=VALUE
// and may be repeated; and region, which may be repeated or hold a list with commas.
func ParseFilter(v url.Values) (f Filter, err error) {
	f.Service, f.Kind = v.Get("service"), strings.ToLower(v.Get("kind"))
	for _, text := range v["where"] {
		if text == "" {
			continue
		}
		key, value, ok := strings.Cut(text, "=")
		key, value = span.AsDimension(strings.TrimSpace(key), strings.TrimSpace(value))
		if _, twice := f.Dimensions[key]; !ok || key == "" || twice {
			return f, fmt.Errorf("%w: write where like %s=429, once for each key", ErrInvalid, span.DimHTTPStatus)
		}
		if f.Dimensions == nil {
			f.Dimensions = map[string]string{}
		}
		f.Dimensions[key] = value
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

// HTTPStatus returns the status code for an error of this package.
func HTTPStatus(err error) int {
	switch {
	case errors.Is(err, ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, ErrLimit):
		return http.StatusUnprocessableEntity
	case errors.Is(err, ledger.ErrUnavailable), errors.Is(err, context.Canceled):
		return http.StatusServiceUnavailable
	}
	return http.StatusInternalServerError
}
