package prom

import (
	"net/http"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/jsonutil"
)

// reply is a successful answer.
type reply struct {
	Data            any
	Warnings, Infos []string
}

// result is the Data of a query.
type result struct {
	value any
	kind  parser.ValueType
}

// write streams the reply, since a matrix is several times larger as text.
func (r *reply) write(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/json")
	out := jsoniter.NewStream(jsoniter.ConfigCompatibleWithStandardLibrary, w, 4096)
	out.WriteRaw(`{"status":"success","data":`)
	if data, ok := r.Data.(result); ok {
		data.write(out)
	} else {
		out.WriteVal(r.Data)
	}
	for i, notes := range [][]string{r.Warnings, r.Infos} {
		if len(notes) > 0 {
			out.WriteRaw([]string{`,"warnings":`, `,"infos":`}[i])
			out.WriteVal(notes)
		}
	}
	out.WriteRaw("}")
	_ = out.Flush() // it fails only if the client has gone
}

func (r result) write(out *jsoniter.Stream) {
	out.WriteRaw(`{"resultType":"` + string(r.kind) + `","result":`)
	defer out.WriteRaw("}")
	switch value := r.value.(type) {
	case []promql.Series:
		writeMatrix(out, value)
	case []promql.Sample:
		writeVector(out, value)
	default:
		out.WriteVal(value)
	}
}

// beginSeries opens the object of a series, and writes its labels.
func beginSeries(out *jsoniter.Stream, metric labels.Labels) {
	out.WriteRaw(`{"metric":{`)
	separator := ""
	metric.Range(func(l labels.Label) {
		out.WriteRaw(separator)
		out.WriteStringWithHTMLEscaped(l.Name)
		out.WriteRaw(":")
		out.WriteStringWithHTMLEscaped(l.Value)
		separator = ","
	})
	out.WriteRaw("}")
}

func writeVector(out *jsoniter.Stream, vector []promql.Sample) {
	writeList(out, vector, func(s promql.Sample) {
		if beginSeries(out, s.Metric); s.H == nil {
			out.WriteRaw(`,"value":`)
			writePoint(out, s.T, s.F, jsonutil.MarshalFloat)
		} else {
			out.WriteRaw(`,"histogram":`)
			writePoint(out, s.T, s.H, jsonutil.MarshalHistogram)
		}
		out.WriteRaw("}")
	})
}

func writeMatrix(out *jsoniter.Stream, matrix []promql.Series) {
	writeList(out, matrix, func(s promql.Series) {
		beginSeries(out, s.Metric)
		if len(s.Floats) > 0 {
			out.WriteRaw(`,"values":`)
			writeList(out, s.Floats, func(p promql.FPoint) { writePoint(out, p.T, p.F, jsonutil.MarshalFloat) })
		}
		if len(s.Histograms) > 0 {
			out.WriteRaw(`,"histograms":`)
			writeList(out, s.Histograms, func(p promql.HPoint) { writePoint(out, p.T, p.H, jsonutil.MarshalHistogram) })
		}
		out.WriteRaw("}")
	})
}

func writeList[T any](out *jsoniter.Stream, items []T, write func(T)) {
	out.WriteRaw("[")
	for i := 0; i < len(items) && out.Error == nil; i++ {
		if i > 0 {
			out.WriteRaw(",")
		}
		write(items[i])
		if out.Buffered() > 32<<10 {
			_ = out.Flush() // sets out.Error
		}
	}
	out.WriteRaw("]")
}

func writePoint[T any](out *jsoniter.Stream, t int64, value T, write func(T, *jsoniter.Stream)) {
	out.WriteRaw("[")
	jsonutil.MarshalTimestamp(t, out)
	out.WriteRaw(",")
	write(value, out)
	out.WriteRaw("]")
}
