package tempo

import (
	"fmt"
	"maps"
	"slices"
)

// unifyColumns writes the values of a key as text wherever an answer has them with several types.
// Grafana makes each key a column of one type, and fails the query on a second.
func unifyColumns(traces []*foundTrace) {
	columns := map[string][]*keyValue{}
	for _, t := range traces {
		for i := range t.SpanSet.Attributes {
			columns[keyWarning] = append(columns[keyWarning], &t.SpanSet.Attributes[i])
		}
		for _, s := range t.SpanSet.Spans {
			for i, a := range s.Attributes {
				columns[a.Key] = append(columns[a.Key], &s.Attributes[i])
			}
		}
	}
	for key, cells := range columns {
		types := map[string]any{}
		for _, cell := range cells {
			maps.Copy(types, cell.Value)
		}
		for i := 0; len(types) > 1 && i < len(cells); i++ {
			*cells[i] = textPair(key, fmt.Sprint(slices.Collect(maps.Values(cells[i].Value))[0]))
		}
	}
}
