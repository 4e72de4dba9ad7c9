package position

import "tracefold/internal/edge/segment"

// Retained is the raw data of a committed model that the center has yet to decode. If that fails, the data is cut again.
type Retained struct {
	Window   int64                      `json:"window"`
	Segments map[segment.ID]UnreadRange `json:"segments"`
	// Doubted says that the leader could not decode the model either, so the data stays however long the center takes.
	Doubted bool `json:"doubted,omitempty"`
}
