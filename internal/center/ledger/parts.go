package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/node/coord"
)

// A block can be larger than a stored file may be, and take longer to make than a staged file may wait for its name.
// So it is stored in parts. Each but the first is named as soon as it is full, together with a key that says that no block has it yet.
// The transaction that adds the block deletes those keys. After a crash, the region's next owner deletes the parts that still have one.

// partBytes is the size of a part.
const partBytes = 64 << 20

// parts returns the names in the store of a file's parts.
func (f File) parts() (names []string) {
	if f.Name == "" {
		return nil
	}
	last, _ := f.partAt(f.Bytes - 1)
	for i := range last + 1 {
		names = append(names, f.partName(i))
	}
	return names
}

func (f File) partName(i int64) string {
	if i == 0 {
		return f.Name
	}
	return fmt.Sprint(f.Name, ".", i)
}

// partAt returns the part that has a byte, and the byte's offset there. The first part has the index too.
func (f File) partAt(offset int64) (part, within int64) {
	body := offset - int64(f.IndexBytes)
	if f.PartBytes == 0 || body < f.PartBytes {
		return 0, offset
	}
	return body / f.PartBytes, body % f.PartBytes
}

// ReadAt returns n bytes of a file, or fewer if it ends first. Its errors are those of the store.
func (l *Ledger) ReadAt(ctx context.Context, f File, offset, n int64) (data []byte, _ error) {
	for {
		part, within := f.partAt(offset)
		b, err := l.files.ReadAt(ctx, f.partName(part), within, n)
		if data == nil {
			data = slices.Clip(b)
		} else {
			data = append(data, b...)
		}
		offset, n = offset+int64(len(b)), n-int64(len(b))
		if err != nil || n == 0 || len(b) == 0 || offset >= f.Bytes {
			return data, err
		}
	}
}

// errOvertaken ends a step whose region has another owner by now, or whose sources were found lost.
var errOvertaken = errors.New("the ledger has changed")

// blockWriter stores the body of a block as it is written.
type blockWriter struct {
	*Ledger
	ctx    context.Context
	region string
	fence  coord.Cond
	block  *Block

	first, last []byte
	stored      int64 // how many parts after the first
}

func (w *blockWriter) Write(b []byte) (int, error) {
	f := &w.block.File
	n := min(int64(len(b)), f.PartBytes-int64(len(w.first)))
	w.first, w.last, f.Bytes = append(w.first, b[:n]...), append(w.last, b[n:]...), f.Bytes+int64(len(b))
	for int64(len(w.last)) >= f.PartBytes {
		if err := w.storePart(f.PartBytes); err != nil {
			return 0, err
		}
	}
	return len(b), w.ctx.Err()
}

func (w *blockWriter) storePart(bytes int64) error {
	w.stored++
	name := w.block.File.partName(w.stored)
	entry := *w.block
	entry.File = File{}
	ref, err := w.files.StageLabelled(w.ctx, name, w.last[:bytes], format.WrapJSON(historyLabel{Region: w.region, Block: &entry}))
	if err != nil {
		return fmt.Errorf("store %s: %w", name, err)
	}
	w.last = slices.Clone(w.last[bytes:])
	c := &change{w.region, []coord.Op{ref.Op()}}
	c.put(kindUnused, name, unusedFile{File{Name: name, Bytes: bytes}})
	done, err := w.commit(w.ctx, c, w.fence)
	if !done && err == nil {
		err = errOvertaken
	}
	return err
}

// finish stores the rest, and returns the change that completes the file.
func (w *blockWriter) finish(index []byte) (*change, error) {
	if len(w.last) > 0 {
		if err := w.storePart(int64(len(w.last))); err != nil {
			return nil, err
		}
	}
	f := &w.block.File
	if f.IndexBytes, f.Bytes = len(index), f.Bytes+int64(len(index)); w.stored == 0 {
		f.PartBytes = 0
	}
	ref, err := w.files.StageLabelled(w.ctx, f.Name, append(index, w.first...), format.WrapJSON(historyLabel{Region: w.region, Block: w.block}))
	if err != nil {
		return nil, fmt.Errorf("store %s: %w", f.Name, err)
	}
	f.LabelBytes = ref.LabelSize
	c := &change{w.region, []coord.Op{ref.Op()}}
	for _, name := range f.parts()[1:] {
		c.delete(kindUnused, name)
	}
	return c, nil
}

// unusedFile is the value of a key whose file is to be deleted: a part of a block that was never finished,
// or a roll-up of a release up to 0ab53f81, which has its file in the same field.
type unusedFile struct{ Sums File }

// deleteUnused deletes a batch of those, and of the records that a checkpoint has replaced. Only the region's owner may, and not while it makes a block.
func (l *Ledger) deleteUnused(ctx context.Context, r *Region, fence coord.Cond) (bool, error) {
	c := &change{region: r.Name}
	for key, unused := range r.unused {
		if coord.Fits(c.ops) {
			c.ops = append(c.ops, coord.Delete(key))
			c.deleteFile(unused.Sums)
		}
	}
	for _, rec := range r.leftover {
		if coord.Fits(c.ops) {
			c.replace(kindWindow, rec, nil)
		}
	}
	return l.edit(ctx, r, c, r.Horizon, fence)
}

func (l *Ledger) openModel(ctx context.Context, f File) (*model.Model, error) {
	return model.OpenAt(f.Bytes, l.reader(ctx, f))
}
