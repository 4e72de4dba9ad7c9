package model

import (
	"encoding/binary"
	"sync/atomic"

	"tracefold/internal/model/stitch"
)

// A split trace's key is looked for in hundreds of models, and is in one or two. So a query index, and a file of answered anchors,
// each store a Bloom filter of their keys. It is read once, and spares the read of a page for all but about 2% of other keys.

// keyFilter is such a filter: words of 8 bytes, of which each key sets three bits in one. A file of an earlier release has none.
type keyFilter struct {
	blob
	words spare[[]byte]
}

// encodeKeyFilter returns nothing for ends that fit one page, which is as quick to read.
func encodeKeyFilter(lists ...[]stitch.End) []byte {
	const keysPerWord = 6
	n := 0
	for _, ends := range lists {
		n += len(ends)
	}
	if n < pageEnds {
		return nil
	}
	words := make([]byte, n/keysPerWord*8)
	for _, ends := range lists {
		for i := range ends {
			word, mask := placeKey(words, ends[i].Key)
			binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
		}
	}
	return words
}

func placeKey(words []byte, key stitch.Key) (word []byte, mask uint64) {
	hash := stitch.Mix(uint64(key))
	return words[hash>>32*uint64(len(words)/8)>>32*8:], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

// lacks reports whether the file surely has no end with a key.
func (k *keyFilter) lacks(f file, filters *spares, key stitch.Key) (bool, error) {
	words, err := k.load(f, filters)
	if err != nil || len(words) < 8 {
		return false, err
	}
	word, mask := placeKey(words, key)
	return binary.LittleEndian.Uint64(word)&mask != mask, nil
}

func (k *keyFilter) load(f file, filters *spares) ([]byte, error) {
	if k.size == 0 {
		return nil, nil
	}
	return k.words.get(filters, func(bytes *atomic.Int64) ([]byte, error) {
		bytes.Add(k.size)
		return f.load(k.blob)
	})
}

// LoadKeyFilter reads what every call of Ends needs, so that a caller can do that for many models at once.
func (m *Model) LoadKeyFilter() error {
	x, err := m.openQueryIndex()
	if err == nil {
		_, err = x.keys.load(x.file, &m.filters)
	}
	return err
}

// LoadKeyFilter is that of a Model, for WithKey.
func (a *Answered) LoadKeyFilter() error {
	_, err := a.fromLatest(func(f *answeredFile) ([]stitch.End, error) {
		_, err := f.keys.load(f.file, &f.filters)
		return nil, err
	})
	return err
}
