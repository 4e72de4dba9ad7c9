package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/span/exact"
)

// Path lists real traces. With a slash and an id it gives one.
const Path = "/tracefold/v1/real/traces"

// Unheard returns a note for each time that a filter selects, and of which a region may not have sent its traces.
type Unheard func(context.Context, query.Filter) ([]string, error)

// Mount adds the routes to mux.
func (a *Archive) Mount(mux *http.ServeMux, e *query.Engine, unheard Unheard) {
	search := func(r *http.Request, f query.Filter) (any, error) {
		if err := e.CheckDimensions(r.Context(), f); err != nil {
			return nil, err
		}
		return a.serveSearch(r, f, unheard)
	}
	mux.Handle("GET "+Path, api.JSON(search).OwnKeys(e).Only(append([]string{"limit"}, api.TraceParameters...)...))
	mux.Handle("GET "+SearchPath, a.searchRoute(e))
	mux.Handle("GET "+Path+"/{id}", api.Answering(e, api.Handler(a.serveTrace).Taking("recall", "format")))
}

// Listed is a trace in a List.
type Listed struct {
	Summary
	Notes []string `json:"notes"`
}

// List is the answer of Path.
type List struct {
	Traces []Listed `json:"traces"`
	Notes  []string `json:"notes"`
}

// ParseQuery reads the parameters of api.ParseTraceQuery, and limit. Its kind is either a span's, or the reasons for which traces were kept.
func ParseQuery(r *http.Request, f query.Filter) (Query, error) {
	tq, err := api.ParseTraceQuery(r, f)
	if err != nil {
		return Query{}, err
	}
	q := QueryOf(tq)
	if !query.IsKind(q.Kind) {
		if q.Kinds, err = exact.ParseKinds(q.Kind); err != nil {
			return q, fmt.Errorf("%w: %w", query.ErrInvalid, err)
		}
		q.Kind = ""
	}
	if q.Limit, err = strconv.Atoi(cmp.Or(r.Form.Get("limit"), "0")); err != nil {
		return q, fmt.Errorf("%w: limit must be a whole number", query.ErrInvalid)
	}
	return q, nil
}

func (a *Archive) serveSearch(r *http.Request, f query.Filter, unheard Unheard) (any, error) {
	q, err := ParseQuery(r, f)
	if err != nil {
		return nil, err
	}
	q.Bare = true
	found, err := a.Search(r.Context(), q)
	if err != nil {
		return nil, err
	}
	gaps, err := unheard(r.Context(), f)
	if err != nil {
		return nil, err
	}
	list := List{[]Listed{}, append(append([]string{}, gaps...), found.Notes...)}
	for _, t := range found.Traces {
		list.Traces = append(list.Traces, Listed{t.Summary, t.Notes})
	}
	return list, nil
}

// MarshalJSON writes the region, and the spans as OTLP/JSON.
func (p Part) MarshalJSON() ([]byte, error) {
	text, err := new(ptrace.JSONMarshaler).MarshalTraces(p.Traces)
	if err != nil {
		return nil, err
	}
	return json.Marshal(map[string]any{"region": p.Region, "otlp": json.RawMessage(bytes.ToValidUTF8(text, []byte("\ufffd")))})
}

func (a *Archive) serveTrace(w http.ResponseWriter, r *http.Request, _ query.Filter) error {
	id, err := exact.ParseID(r.PathValue("id"))
	if err != nil {
		return fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	recall, err := strconv.ParseBool(cmp.Or(r.Form.Get("recall"), "true"))
	format := cmp.Or(r.Form.Get("format"), "json")
	if err != nil || format != "json" && format != "protobuf" {
		return fmt.Errorf("%w: recall must be true or false, and format json or protobuf", query.ErrInvalid)
	}
	get := a.Stored
	if recall {
		get = a.Get
	}
	t, err := get(r.Context(), id)
	if err == nil && format == "json" {
		err = t.Show(r.Context())
	} else if err == nil { // it takes less, and is how to get a trace of any size
		err = query.Show(r.Context(), min(t.ShownBytes()/2, query.Room(r.Context())))
	}
	var body []byte
	status, contentType := http.StatusOK, "application/json"
	switch m, missed := errors.AsType[*Miss](err); {
	case missed:
		status = http.StatusNotFound
		body, err = json.Marshal(map[string]any{"error": m.Error(), "reasons": m.Reasons})
	case err != nil:
	case format == "protobuf":
		contentType = "application/x-protobuf"
		for _, note := range t.Notes {
			w.Header().Add(api.WarningHeader, strconv.QuoteToASCII(note))
		}
		body = t.OTLP()
	default:
		body, err = json.Marshal(t)
	}
	if err == nil {
		w.Header().Set("Content-Type", contentType)
		w.Header().Set("Content-Length", strconv.Itoa(len(body))) // or a proxy could pass on a part of a protobuf as a whole one
		w.WriteHeader(status)
		_, _ = w.Write(body) // it fails only if the client has gone
	}
	return err
}
