package jaeger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/center/query"
)

// The parameters of the routes that have many. v3 also takes each in snake case.
var (
	legacySearchParams = []string{"service", "operation", "tag", "tags", "minDuration", "maxDuration", "start", "end", "lookback", "limit", "traceID", "raw"}
	monitorParams      = []string{"service", "spanKind", "groupByOperation", "endTs", "lookback", "step", "ratePer", "quantile", "filter", "tag", "tags"}
	v3SearchParams     = []string{
		"query.serviceName", "query.operationName", "query.spanName", "query.attributes", "query.startTimeMin", "query.startTimeMax",
		"query.durationMin", "query.durationMax", "query.searchDepth", "query.numTraces", "query.pagination.pageSize", "query.rawTraces", "rawTraces",
	}
)

// meaningful is the parameters by which a client could expect to narrow an answer: those of any of Jaeger's routes, or of the center's own.
// Clients also send others, such as Grafana's refId, which Jaeger ignores too.
var meaningful = plainNames(slices.Concat(legacySearchParams, monitorParams,
	[]string{"startTime", "endTime", "offset", "pageSize", "pageToken", "from", "to", "region", "where", "kind", "errors"}))

// plainName is equal for the spellings of a parameter in camel case and in snake case.
func plainName(name string) string { return strings.ToLower(strings.ReplaceAll(name, "_", "")) }

func plainNames(names []string) (plain []string) {
	for _, name := range names {
		plain = append(plain, plainName(name))
	}
	return plain
}

// only returns h, which refuses a meaningful parameter that it does not take. An answer that ignored a filter would mislead.
// It gives those that it takes the spelling that they have here.
func only(h handler, takes ...string) handler {
	plain := plainNames(takes)
	return func(r *request) (any, error) {
		for _, name := range slices.Sorted(maps.Keys(r.Form)) {
			base, _, keyed := strings.Cut(name, "[")
			switch i, value := slices.Index(plain, plainName(base)), strings.Join(r.Form[name], ""); {
			case i >= 0 && !keyed && name != takes[i]:
				r.Form[takes[i]] = append(r.Form[takes[i]], r.Form[name]...)
			case i >= 0 && (!keyed || base == v3Attributes), value == "", value == "0":
			case slices.Contains(meaningful, plainName(base)) || strings.HasPrefix(name, "query."):
				return nil, fmt.Errorf("%w: this route cannot obey the parameter %.80q; it takes [%s]", query.ErrInvalid, name, strings.Join(takes, ", "))
			}
		}
		return h(r)
	}
}

// refuse notes what is wrong with the request's parameters, unless something else already is.
func (r *request) refuse(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", query.ErrInvalid, fmt.Sprintf(format, args...))
	}
}

// param returns the value of a parameter that may have several names, read by parse.
func param[T any](r *request, otherwise T, want string, parse func(string) (T, error), names ...string) T {
	text, err := query.OneValue(r.Form, names...)
	if r.err = cmp.Or(r.err, err); text == "" {
		return otherwise
	}
	v, err := parse(text)
	if err != nil {
		r.refuse("%s must be %s", names[0], want)
	}
	return v
}

func (r *request) text(names ...string) string {
	return param(r, "", "", func(s string) (string, error) { return s, nil }, names...)
}

func (r *request) flag(names ...string) bool {
	return param(r, false, "true or false", strconv.ParseBool, names...)
}

func (r *request) number(otherwise int64, names ...string) int64 {
	return param(r, otherwise, "a whole number, 0 or more", func(s string) (int64, error) {
		n, err := strconv.ParseUint(s, 10, 63)
		return int64(n), err
	}, names...)
}

func (r *request) millis(otherwise time.Duration, name string) time.Duration {
	const century = 100 * 365 * 24 * time.Hour
	return time.Duration(min(r.number(otherwise.Milliseconds(), name), century.Milliseconds())) * time.Millisecond
}

func (r *request) duration(name string) time.Duration {
	d := param(r, 0, "like 250ms or 1.5s", time.ParseDuration, name)
	if d < 0 {
		r.refuse("%s is negative", name)
	}
	return d
}

func (r *request) time(name string) time.Time {
	return param(r, time.Time{}, "in RFC 3339", query.ParseTime, name)
}

// lookback reads the range of dependencies and metrics.
func (r *request) lookback(otherwise time.Duration) (from, to time.Time) {
	to = time.UnixMilli(r.number(time.Now().UnixMilli(), "endTs"))
	return to.Add(-r.millis(otherwise, "lookback")), to
}
