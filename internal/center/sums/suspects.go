package sums

import (
	"tracefold/internal/base/background"
	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// addSuspects fills the table Suspects, so that a query over all services can find a failing value without reading any model.
// Its rows are in the model's own window. Versions are left out, since the table Brief counts them all.
func (w *writer) addSuspects(services []*model.Service) error {
	w.packed[Suspects] = true
	return background.Each(len(services), func(_, i int) error {
		// Suspects are only hints, so values that cannot be read must not keep a model's counts from showing.
		suspects, _ := services[i].Suspects()
		var rows []byte
		for _, s := range suspects {
			if s.Key != span.DimVersion {
				rows = appendRow(rows, 0, Key{Name: string(codec.AppendBytes(nil, s.Key)) + s.Value}, &Value{Count: s.Spans, Errors: s.Errors})
			}
		}
		w.services[services[i].Name][Suspects] = blockOf(Suspects, rows)
		return nil
	})
}

// SuspectOf returns the key and the value that the Name of a row of Suspects stands for.
func SuspectOf(name string) (key, value string) {
	in := codec.NewReader([]byte(name))
	key = string(in.Bytes())
	return key, name[len(name)-in.Len():]
}
