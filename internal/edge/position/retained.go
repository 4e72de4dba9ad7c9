package position

import (
	"tracefold/internal/edge/segment"
	"tracefold/internal/link/coverage"
)

// Retained is the raw data of a committed model that the center has yet to decode, or to judge. If either fails, the data is cut again.
type Retained struct {
	Window   int64                      `json:"window"`
	Segments map[segment.ID]UnreadRange `json:"segments"`
	// Doubted says that the leader could not decode the model either, so the data stays however long the center takes.
	Doubted bool `json:"doubted,omitempty"`
	// Coverage is the model's. Releases up to 1672ed94 have none.
	Coverage coverage.ID `json:"coverage,omitempty"`
	// Contested says that another model may have some of the data. It then stays until the center has said whether this one counts.
	Contested bool `json:"contested,omitempty"`
	// Resumed says that the model also has records that were set aside, so the segments cannot make up for all of it.
	Resumed bool `json:"resumed,omitempty"`
}
