package record

import "slices"

// Have lists the frames whose definitions a decoder holds, oldest first, so
// that it is not sent them again. An empty one is always safe.
type Have []Frames

// Frames is the frames numbered [From, To) in one generation of a writer's dictionary.
type Frames struct {
	Generation uint64 `json:"generation"`
	From       uint32 `json:"from"`
	To         uint32 `json:"to"`
}

func (h Have) covers(f Frames) bool {
	return f.From >= f.To || slices.ContainsFunc(h, func(g Frames) bool {
		return g.Generation == f.Generation && g.From <= f.From && f.To <= g.To
	})
}

// with returns h with f added, and joined to any run that it touches.
func (h Have) with(f Frames) Have {
	var out Have
	for _, g := range h {
		if g.Generation == f.Generation && g.From <= f.To && f.From <= g.To {
			f.From = min(f.From, g.From)
			f.To = max(f.To, g.To)
		} else {
			out = append(out, g)
		}
	}
	return append(out, f)
}
