package cut

import "tracefold/internal/edge/segment"

// Held is the raw data of a committed model that the center has yet to decode. If that fails, the data is cut again.
type Held struct {
	Window int64                `json:"window"`
	Since  int64                `json:"since"` // the earliest that any of it can have been acknowledged
	From   map[segment.ID]int64 `json:"from"`
	// Doubted says that the leader could not decode the model either, so the data stays however long the center takes.
	Doubted bool `json:"doubted,omitempty"`
}
