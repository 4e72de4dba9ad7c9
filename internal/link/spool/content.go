package spool

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// Part is a stretch of a model or a span index, and where it is stored.
type Part struct {
	File   string `json:",omitempty"` // a slot's file, or empty for the main file
	Offset int64  `json:",omitempty"`
	Bytes  int64
	Hash   string `json:",omitempty"` // only in a model
}

// Manifest lists the parts of a model or a span index, in order. It is empty if the main file is all of it.
type Manifest []Part

// Files returns the names of the slots' files.
func (m Manifest) Files() (names []string) {
	for _, p := range m {
		if p.File != "" {
			names = append(names, p.File)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// deletion returns the operations that delete a main file, if there is one, and the slots' files.
func (m Manifest) deletion(main string) (ops []coord.Op) {
	for _, name := range append(m.Files(), main) {
		if name != "" {
			ops = append(ops, store.DeleteOp(name))
		}
	}
	return ops
}

// Sizes returns what HashInParts needs of a model's manifest.
func (m Manifest) Sizes() (sizes []int64) {
	for _, p := range m {
		sizes = append(sizes, p.Bytes)
	}
	return sizes
}

// HashInParts returns the ModelHash of a file whose parts have some sizes, or "" if those do not add up.
func HashInParts(file []byte, sizes []int64) string {
	c, at := Content{Main: file}, int64(0)
	for _, size := range sizes {
		if size < 0 || size > int64(len(file))-at {
			return ""
		}
		c.Manifest, at = append(c.Manifest, Part{Offset: at, Bytes: size}), at+size
	}
	if len(sizes) > 0 && at != int64(len(file)) {
		return ""
	}
	return c.Hash()
}

// Content is a model or a span index that is not committed yet, or a stretch of one. Its large parts
// are in files that their slots' owners have staged. The rest is in memory, and becomes its main file.
type Content struct {
	Main     []byte      `json:",omitempty"`
	Manifest Manifest    `json:",omitempty"`
	Staged   []store.Ref `json:",omitempty"`
}

// Bytes is the size of the whole.
func (c *Content) Bytes() (size int64) {
	for _, p := range c.parts() {
		size += p.Bytes
	}
	return size
}

func (c *Content) parts() Manifest {
	if len(c.Manifest) == 0 && len(c.Main) > 0 {
		return Manifest{{Bytes: int64(len(c.Main))}}
	}
	return c.Manifest
}

// Append adds more to the end.
func (c *Content) Append(more Content) {
	parts := c.parts()
	for _, p := range more.parts() {
		last := len(parts) - 1
		if p.File == "" {
			p.Offset += int64(len(c.Main))
		}
		if p.File == "" && last >= 0 && parts[last].File == "" {
			parts[last].Bytes += p.Bytes
		} else {
			parts = append(parts, p)
		}
	}
	c.Main = append(c.Main, more.Main...)
	for _, ref := range more.Staged {
		if !slices.ContainsFunc(c.Staged, func(had store.Ref) bool { return had.ID == ref.ID }) {
			c.Staged = append(c.Staged, ref)
		}
	}
	if len(c.Staged) > 0 {
		c.Manifest = parts
	}
}

// Hash returns a model's hash, which is that of its parts' hashes if it has a manifest.
// Its first call fills in those of the main file's parts, and no Append may follow.
func (c *Content) Hash() string {
	if len(c.Manifest) == 0 {
		return Hash(c.Main)
	}
	var all strings.Builder
	for i := range c.Manifest {
		p := &c.Manifest[i]
		if p.Hash == "" {
			p.Hash = Hash(c.Main[p.Offset:][:p.Bytes])
		}
		all.WriteString(p.Hash)
	}
	return Hash([]byte(all.String()))
}

// naming returns the operations that name the slots' files.
func (c *Content) naming() (ops []coord.Op) {
	for _, ref := range c.Staged {
		ops = append(ops, ref.Op())
	}
	return ops
}

// Location says where every part of a model or a span index is, whether it is committed or not. It can travel as JSON.
type Location struct {
	Content
	File string `json:",omitempty"` // the main file, unless Main has its bytes
}

func located(main string, size int64, m Manifest) Location {
	if len(m) == 0 {
		m = Manifest{{Bytes: size}}
	}
	return Location{Content{Manifest: m}, main}
}

// Reader reads a model or a span index as if it were one file. It is safe for concurrent use.
type Reader struct {
	// Parts are those of the whole, and Starts has where each begins, and then the size of the whole.
	Parts  Manifest
	Starts []int64

	ctx   context.Context
	files *store.Store
	at    Location

	mu      sync.Mutex
	last    int // the part that is kept
	kept    []byte
	failure error
}

// keptBytes is the largest part that a Reader reads whole for the sake of a few bytes, as more are likely to follow.
const keptBytes = 8 << 20

// NewReader returns a Reader that reads under ctx.
func NewReader(ctx context.Context, files *store.Store, at Location) *Reader {
	r := &Reader{ctx: ctx, files: files, at: at, Parts: at.parts(), Starts: []int64{0}}
	for i, p := range r.Parts {
		r.Starts = append(r.Starts, r.Starts[i]+p.Bytes)
	}
	return r
}

// Size is that of the whole.
func (r *Reader) Size() int64 { return r.Starts[len(r.Parts)] }

// Err returns the first error in reading from the store. That tells a failure to read from a failure to decode.
func (r *Reader) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failure
}

// Part returns the ith part, and keeps it in place of the last. The error is store.ErrLost if no copy is left.
func (r *Reader) Part(i int) ([]byte, error) {
	if b := r.ifKept(i); b != nil {
		return b, nil
	}
	b, err := r.read(r.Parts[i], 0, r.Parts[i].Bytes)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last, r.kept = i, b
	return b, err
}

func (r *Reader) ifKept(i int) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last != i {
		return nil
	}
	return r.kept
}

// ReadAt returns the n bytes at an offset, which must not be changed.
func (r *Reader) ReadAt(offset, n int64) (all []byte, err error) {
	if offset < 0 || n < 0 || n > r.Size()-offset {
		return nil, fmt.Errorf("%w: a read past the end of a manifest", codec.ErrCorrupt)
	}
	for i := sort.Search(len(r.Parts), func(i int) bool { return r.Starts[i+1] > offset }); n > 0; i++ {
		from, size := offset-r.Starts[i], min(n, r.Starts[i+1]-offset)
		b := r.ifKept(i)
		if b == nil && r.Parts[i].Hash != "" && r.Parts[i].Bytes <= keptBytes { // a model is read in order, and a span index here and there
			b, err = r.Part(i)
		}
		if b != nil {
			b = b[from : from+size : from+size]
		} else if err == nil {
			b, err = r.read(r.Parts[i], from, size)
		}
		if err != nil || all == nil && size == n {
			return b, err
		}
		all, offset, n = append(slices.Grow(all, int(n)), b...), offset+size, n-size
	}
	return all, nil
}

func (r *Reader) read(p Part, from, n int64) (b []byte, err error) {
	from += p.Offset
	name := cmp.Or(p.File, r.at.File)
	if name == "" {
		return r.at.Main[from : from+n : from+n], nil
	}
	if i := slices.IndexFunc(r.at.Staged, func(ref store.Ref) bool { return ref.Name == name }); i >= 0 {
		b, err = r.files.ReadStaged(r.ctx, r.at.Staged[i], from, n)
	} else {
		b, err = r.files.ReadAt(r.ctx, name, from, n)
	}
	if err == nil && int64(len(b)) != n {
		err = fmt.Errorf("%w: %s is shorter than its manifest says", codec.ErrCorrupt, name)
	}
	if err == nil {
		return b, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = cmp.Or(r.failure, err)
	return nil, err
}
