package shaper

import (
	"encoding/json"
	"net/http"
)

// State is the answer of every control route. Bytes include packet headers.
type State struct {
	Conditions
	BytesUp   int64 `json:"bytes_up"` // toward the targets
	BytesDown int64 `json:"bytes_down"`
}

// Handler serves GET /, POST /cut and POST /heal.
func (l *Link) Handler() http.Handler {
	mux := http.NewServeMux()
	route := func(pattern string, change func(*Conditions)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) {
			l.Update(change)
			c, _ := l.current()
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(State{c, l.up.bytes.Load(), l.down.bytes.Load()})
		})
	}
	route("GET /{$}", func(*Conditions) {})
	route("GET /readyz", func(*Conditions) {})
	route("POST /cut", func(c *Conditions) { c.Cut = true })
	route("POST /heal", func(c *Conditions) { c.Cut = false })
	return http.NewCrossOriginProtection().Handler(mux)
}
