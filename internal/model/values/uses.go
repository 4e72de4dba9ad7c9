package values

import (
	"tracefold/internal/span"
)

// Uses returns the pairs of a block, and decodes nothing else of it. Blocks that share a word of words get the same *span.Pair.
func Uses(block []byte, d Dialect, words *Words) ([]*span.Pair, error) {
	c := &coder{t: d.emptyTable(block), words: words}
	if c.t.partial {
		return nil, nil
	}
	p, err := partsOf(block, !d.Plain)
	if err == nil {
		err = c.read(p.pairs, nil, c.readWords)
	}
	return c.t.pairs, err
}

// Weight is about what a word adds to the encoded list: the bytes in which it differs from the one before it, and their number.
func (w *Words) Weight(i int) float64 {
	word, same := w.words[i], 0
	for i > 0 && same < min(len(word), len(w.words[i-1])) && word[same] == w.words[i-1][same] {
		same++
	}
	return float64(1 + len(word) - same)
}
