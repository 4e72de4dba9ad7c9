package intake

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
	"tracefold/internal/span/redact"
	"tracefold/internal/span/redact/former"
)

// ingestDecoder reads the query of a request to Pyroscope's /ingest.
func ingestDecoder(r *http.Request) (decoder, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, malformed.errorf("the query is not valid: %v", err)
	}
	_, params, _ := mime.ParseMediaType(r.Header.Get("Content-Type")) // only multipart bodies need a type
	isForm := mediaType(r) == "multipart/form-data"
	format := query.Get("format")
	isPprof := format == "pprof" || format == "jfr" || format == "" && isForm
	u, err := parseIngestQuery(query, isPprof)
	switch {
	case err != nil:
		return nil, err
	case isPprof:
		u.compact, u.isJFR = stacks.Compact, format == "jfr"
	case format == "" || format == "folded" || format == "collapsed":
		u.compact = stacks.ParseFolded
	default:
		return nil, unsupported.errorf("format=%.40s is not supported: send pprof, jfr or folded stacks", format)
	}
	return func(c *call, body []byte) (_ *record.Batch, err error) {
		u.data = body
		if isForm {
			err = c.readForm(&u, body, params["boundary"])
			u.other = onlyOtherTypes(u.meta.SampleTypes)
		}
		g := gathered{call: c}
		if err == nil {
			err = g.add(u)
		}
		if err != nil {
			return nil, err
		}
		return g.batch()
	}, nil
}

// Senders put what they measured at the end of the application's name.
var (
	timeSuffixes  = []string{"cpu", "itimer", "wall"}
	otherSuffixes = []string{
		"alloc_objects", "alloc_space", "inuse_objects", "inuse_space", "goroutines",
		"mutex_count", "mutex_duration", "block_count", "block_duration", "lock_count", "lock_duration",
		"alloc_in_new_tlab_objects", "alloc_in_new_tlab_bytes", "alloc_outside_tlab_objects", "alloc_outside_tlab_bytes",
	}
	// A service's own name may end in one of these too.
	plainSuffixes = append([]string{"live", "exceptions", "heap", "alloc", "lock"}, stacks.OtherTypes...)
)

// splitSuffix returns an application's name, and what that says was measured. A pprof may say otherwise, so its name loses only a suffix of time.
func splitSuffix(name, service, units string) (app, measured string) {
	dot := strings.LastIndexByte(name, '.')
	switch suffix := name[dot+1:]; {
	case dot <= 0:
	case slices.Contains(timeSuffixes, suffix):
		return name[:dot], suffix
	case slices.Contains(otherSuffixes, suffix), slices.Contains(plainSuffixes, suffix) && (units == "" || suffix == "exceptions") && service == name[:dot]:
		return name, suffix
	}
	return name, ""
}

// parseIngestQuery leaves it to the profile's reader to say that it is not of time.
func parseIngestQuery(query url.Values, isPprof bool) (u upload, err error) {
	name, labels, err := parseName(query.Get("name"))
	if err != nil {
		return u, err
	}
	u.meta.Units = strings.ToLower(query.Get("units"))
	app, measured := splitSuffix(name, cmp.Or(labels["service_name"], labels["service.name"]), u.meta.Units)
	u.meta.Type = measured
	withService := func(labels map[string]string, blank blanker) map[string]string {
		kept := blanked(labels, blank)
		kept["service_name"] = cmp.Or(kept["service_name"], kept["service.name"], blank("service_name", app))
		return kept
	}
	cut := blanked(labels, cutAtComma)
	u.sentService = cmp.Or(cut["service_name"], cut["service.name"], app)
	u.meta.Labels, u.formerLabels = withService(labels, redact.Value), withService(cut, former.Value)
	if text := query.Get("sampleRate"); text != "" {
		hertz, err := strconv.ParseFloat(text, 64)
		switch {
		case err == nil && hertz >= 1e-3 && hertz <= 1e9:
			u.meta.Period = time.Duration(math.Round(1e9 / hertz))
		case isPprof: // Pyroscope ignores the parameter for a pprof, so its senders may put anything there
		case err != nil || hertz != 0:
			return u, malformed.errorf("sampleRate is %.40q: give the samples a second", text)
		}
	}
	if u.from, err = parseTime(query, "from"); err == nil {
		u.until, err = parseTime(query, "until")
	}
	u.sender = xxh3.HashStringSeed(name, hashLabels(labels))
	u.scopes = scopes(labels, cut, func(labels map[string]string, blank blanker) uint64 {
		return xxh3.HashStringSeed(fmt.Sprintln(blank("service_name", name), u.from, u.until), hashLabels(withService(labels, blank)))
	})
	return u, err
}

// parseName reads app{key=value,...}.
func parseName(name string) (app string, labels map[string]string, err error) {
	app, list, hasLabels := strings.Cut(strings.TrimSpace(name), "{")
	list, closed := strings.CutSuffix(list, "}")
	if name == "" || hasLabels && !closed {
		return "", nil, malformed.errorf("name is %.100q: write it as name=app{key=value,...}", name)
	}
	labels = map[string]string{}
	var key string
	from, at := 0, 0 // of the last value, if any, and of the piece
	for piece := range strings.SplitSeq(list, ",") {
		// SDKs do not escape commas, so a piece with no "=" is the rest of a value.
		if before, _, ok := strings.Cut(piece, "="); ok {
			key, from = strings.TrimSpace(before), at+len(before)+1
		}
		if from > 0 && strings.TrimSpace(piece) != "" {
			labels[key] = list[from : at+len(piece)]
		}
		at += len(piece) + 1
		if len(labels) > MaxLabels {
			return "", nil, tooLarge.errorf("name has over %d labels", MaxLabels)
		}
	}
	for key, value := range labels {
		labels[key] = strings.Trim(value, aroundValue)
	}
	return strings.TrimSpace(app), labels, nil
}

const aroundValue = ` "`

// cutAtComma returns what releases up to c298602d kept of a label's value.
func cutAtComma(_, value string) string {
	value, _, _ = strings.Cut(value, ",")
	return strings.Trim(value, aroundValue)
}

// parseTime reads a Unix time, whose unit shows in its number of digits. An absent one
// is 0. A relative one, such as "now", is refused: a resend could not be told from the next profile.
func parseTime(query url.Values, field string) (int64, error) {
	text := query.Get(field)
	if text == "" {
		return 0, nil
	}
	whole, fraction, _ := strings.Cut(text, ".")
	shift := 9 // seconds
	switch {
	case len(whole) >= 18:
		shift = 0
	case len(whole) >= 15:
		shift = 3
	case len(whole) >= 12:
		shift = 6
	}
	nanos, err := strconv.ParseUint(whole+(fraction + "000000000")[:shift], 10, 63)
	if err != nil {
		return 0, malformed.errorf("%s is %.40q: give a Unix time in seconds, milliseconds, microseconds or nanoseconds", field, text)
	}
	return int64(nanos), nil
}

// readForm gives an upload the parts of a multipart body: "profile" and "sample_type_config", or else "jfr" and "labels".
func (c *call) readForm(u *upload, body []byte, boundary string) error {
	buf, err := c.buffer(len(body))
	if err != nil {
		return err
	}
	read := func(part io.Reader) ([]byte, error) {
		n, err := codec.ReadInto(buf, part)
		data := buf[:n]
		buf = buf[n:]
		return data, err
	}
	found := false
	for form := multipart.NewReader(bytes.NewReader(body), boundary); ; {
		part, err := form.NextPart()
		switch {
		case err == io.EOF && found: //nolint:errorlint // a wrapped EOF means that the form is cut short
			return nil
		case err == io.EOF: //nolint:errorlint // as above
			err = errors.New(`it has no part named "profile" or "jfr"`)
		case err != nil:
		case part.FormName() == "prev_profile":
			return unsupported.errorf("prev_profile is not supported: send each profile for its own period alone")
		case part.FormName() == "sample_type_config":
			u.meta.SampleTypes, err = readSampleTypes(part)
		case part.FormName() == "labels":
			u.jfrLabels, err = read(part)
		case part.FormName() != "profile" && part.FormName() != "jfr":
		case found:
			err = errors.New(`it has two parts named "profile" or "jfr"`)
		default:
			found, u.isJFR = true, u.isJFR || part.FormName() == "jfr"
			u.data, err = read(part)
		}
		if err != nil {
			return malformed.errorf("the multipart body is not valid: %v", err)
		}
	}
}

// readSampleTypes reads a sample_type_config. Without it a count of objects could pass for CPU time,
// so one that cannot be read is an error.
func readSampleTypes(part io.Reader) (types stacks.SampleTypes, _ error) {
	const most = 1 << 20
	err := json.NewDecoder(transform.NewReader(io.LimitReader(part, most), unicode.BOMOverride(transform.Nop))).Decode(&types)
	if err != nil && !errors.Is(err, io.EOF) { // an empty part says nothing
		return nil, fmt.Errorf("sample_type_config must be a JSON object of up to 1 MiB, with an object for each sample type: %w", err)
	}
	return types, nil
}

// onlyOtherTypes reports whether the names of some sample types show that their profile need not be read.
func onlyOtherTypes(types stacks.SampleTypes) bool {
	for name := range types {
		if !slices.Contains(stacks.OtherTypes, name) {
			return false
		}
	}
	return len(types) > 0
}
