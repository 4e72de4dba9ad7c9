package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/model/regen"
)

const (
	// WarningHeader is repeated for each thing that an answer which is not JSON lacks.
	WarningHeader = "Tracefold-Warning"
	// ResultTrailer ends an export, with ResultOK or an error. Without it the export was cut short.
	ResultTrailer = "Tracefold-Result"
	// ResultOK means that an export is whole.
	ResultOK = "ok"
	// ResultLineHeader asks for the result in a last line of the body, after ResultPrefix. Proxies
	// can drop a trailer, and can make a broken connection look like the end of an answer.
	ResultLineHeader = "Tracefold-Result-Line"
	// ResultPrefix begins that line, and no line of spans.
	ResultPrefix = "# " + ResultTrailer + ": "

	maxWarnings = 40
	// lineSpans keeps a usual line of an export well under the 4 MiB that gRPC servers take.
	lineSpans = 512
	// stallLimit is how long an export waits for a client that reads nothing.
	stallLimit = 5 * time.Minute
	// writeBytes is how much a client must read not to count as stalled.
	writeBytes = 256 << 10
)

// Warnings puts what an answer lacks into lines of ASCII.
func Warnings(c query.Coverage) (lines []string) {
	runs := slices.Concat(c.Gaps, c.Incomplete)
	for _, r := range runs[:min(len(runs), maxWarnings)] {
		state := string(r.State)
		if r.State == ledger.Applied {
			state = "incomplete"
		}
		line := fmt.Sprintf("%.80s from %s to %s is %s", r.Region, r.Start.Format(time.RFC3339), r.End.Format(time.RFC3339), state)
		if r.Reason.Code != "" {
			line += fmt.Sprintf(": %.150s", r.Reason)
		}
		lines = append(lines, Printable(line))
	}
	if more := len(runs) - maxWarnings; more > 0 {
		lines = append(lines, fmt.Sprintf("and %d more runs of windows; see /tracefold/v1/windows", more))
	}
	for _, r := range c.Notes[:min(len(c.Notes), maxWarnings)] {
		lines = append(lines, Printable(fmt.Sprintf("in %.80s from %s to %s, %s", r.Region, r.Start.Format(time.RFC3339), r.End.Format(time.RFC3339), r.Reason)))
	}
	for clocks := c.BadClocks; len(clocks) > 0; {
		n := 1
		for n < len(clocks) && clocks[n].Region == clocks[0].Region {
			n++
		}
		lines, clocks = append(lines, Printable(badClockWarning(clocks[:n]))), clocks[n:]
	}
	return lines
}

// badClockWarning is one line for a region's bad clocks, however many there are.
func badClockWarning(clocks []ledger.BadClock) string {
	const named = 5
	var names []string
	start, end := clocks[0].Start, clocks[0].End
	for _, b := range clocks {
		if start, end = clock.Earlier(start, b.Start), clock.Later(end, b.End); b.Service != "" && len(names) < named {
			names = append(names, fmt.Sprintf("%.80q", b.Service))
		}
	}
	if len(names) < len(clocks) {
		names = append(names, "services that are not named here")
	}
	return fmt.Sprintf("%.80s from %s to %s has data with a bad clock, which counts at its arrival though it may be far older, from %s",
		clocks[0].Region, start.Format(time.RFC3339), end.Format(time.RFC3339), strings.Join(names, ", "))
}

// Printable replaces what a header cannot hold.
func Printable(s string) string {
	return strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, s)
}

func (s server) profile(w http.ResponseWriter, r *http.Request, f query.Filter) error {
	result, err := s.Pprof(r.Context(), query.ProfileQuery{Filter: f, Type: r.Form.Get("type"), Version: r.Form.Get("version"), Operation: r.Form.Get("operation")}, Warnings)
	if err != nil {
		return err
	}
	w.Header()[WarningHeader] = append(Warnings(result.Coverage), result.Caveats...)
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Disposition", `attachment; filename="profile.pb.gz"`)
	_, _ = w.Write(result.File) // it fails only if the client has gone
	return nil
}

// TraceParameters is what a route with ParseTraceQuery takes.
var TraceParameters = []string{"operation", "errors", "min_duration", "max_duration", "kind", "where"}

// ParseTraceQuery reads the parameters operation, errors, min_duration and max_duration.
func ParseTraceQuery(r *http.Request, f query.Filter) (q query.TraceQuery, err error) {
	q = query.TraceQuery{Filter: f, Operation: r.Form.Get("operation")}
	for name, d := range map[string]*time.Duration{"min_duration": &q.MinDuration, "max_duration": &q.MaxDuration} {
		if s := r.Form.Get(name); s != "" {
			if *d, err = time.ParseDuration(s); err != nil || *d < 0 {
				return q, fmt.Errorf("%w: write %s like 250ms or 1.5s", query.ErrInvalid, name)
			}
		}
	}
	if r.Form.Get("max_duration") != "" {
		q.MaxDuration = max(q.MaxDuration, time.Nanosecond) // 0 would be no bound
	}
	q.Errors, err = boolParam(r, "errors")
	return q, err
}

func (s server) export(w http.ResponseWriter, r *http.Request, f query.Filter) error {
	q, err := ParseTraceQuery(r, f)
	if err != nil {
		return err
	}
	// The answer begins with its first line, so that a failure before that has a status of its own.
	var coverage query.Coverage
	begun := false
	begin := sync.OnceFunc(func() {
		begun = true
		w.Header()[WarningHeader] = Warnings(coverage)
		w.Header().Set("Content-Type", "application/x-ndjson")
		w.Header().Set("Trailer", ResultTrailer)
		w.WriteHeader(http.StatusOK)
	})
	out := regen.NewBatcher(lineSpans, func(line []byte) error {
		begin()
		_, err := writeAll(w, line, stallLimit)
		return err
	})
	err = s.Export(r.Context(), q, func(c query.Coverage) { coverage = c }, out.Add)
	if err != nil && !begun {
		return err
	}
	begin()
	if err == nil {
		err = out.Flush()
	}
	if out.Unpaired() { // which shows only as the traces are made
		w.Header().Set(http.TrailerPrefix+WarningHeader, regen.UnpairedWarning)
	}
	result := ResultOK
	if err != nil {
		result = Printable(err.Error())
	}
	if r.Header.Get(ResultLineHeader) != "" {
		_, err = writeAll(w, []byte(ResultPrefix+result+"\n"), stallLimit)
	}
	if err != nil && r.Header.Get("TE") != "trailers" {
		panic(http.ErrAbortHandler) // the only way to tell a client that reads no trailers
	}
	w.Header().Set(ResultTrailer, result)
	return nil
}

// writeAll writes b, unless the client stops reading for as long as stall. What was written before
// may still be in the socket's buffer, so the client has as long again for each such part, up to stallLimit.
func writeAll(w http.ResponseWriter, b []byte, stall time.Duration) (written int, err error) {
	control := http.NewResponseController(w)
	defer control.SetWriteDeadline(time.Time{}) //nolint:errcheck // not every writer has deadlines
	for written < len(b) && err == nil {
		_ = control.SetWriteDeadline(time.Now().Add(min(stall*time.Duration(1+written/writeBytes), stallLimit)))
		var n int
		n, err = w.Write(b[written:min(written+writeBytes, len(b))])
		written += n
	}
	return written, err
}
