package store

import (
	"encoding/binary"
	"strconv"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
)

const (
	keyPrefix    = "store/"
	filePrefix   = keyPrefix + "file/"
	ticketPrefix = keyPrefix + "ticket/"
)

var recordFormat = codec.Format{Name: "store record", Magic: "TFSR", Version: 1}

// Object is the content of one call of Stage.
type Object struct {
	ID   uint64 // random; names the copies on disk
	Size int64
	Sum  uint64 // XXH3 of the content
	// LabelSize is how much of the content, at its end, is the label and not the data.
	LabelSize int64 `json:",omitempty"`
}

// DataSize is the size of the file as its readers see it.
func (o Object) DataSize() int64 { return o.Size - o.LabelSize }

func (o Object) valid() bool { return 0 <= o.LabelSize && o.LabelSize <= o.Size && o.Size <= MaxSize }

// Ref is a staged file. It can travel as JSON.
type Ref struct {
	Name string
	Object
	Holders []string // the Member.IDs that have synced it
	Ticket  Ticket
}

// Op gives the file its name, inside the caller's transaction. That transaction's
// conditions fail if the file was staged so long ago that it may have been
// collected. A Ref must not be used again once its name was deleted.
func (r Ref) Op() coord.Op {
	return record{Object: r.Object, holders: r.Holders}.put(r.Name).If(r.Ticket.cond())
}

// DeleteOp removes a name, and so the file's copies.
func DeleteOp(name string) coord.Op { return coord.Delete(filePrefix + name) }

// record is what etcd holds for a name.
type record struct {
	Object
	holders []string
	rev     int64
}

func (r record) put(name string) coord.Op { return coord.Put(filePrefix+name, r.encode()) }

func (r record) encode() []byte {
	b := binary.LittleEndian.AppendUint64(nil, r.ID)
	b = binary.LittleEndian.AppendUint64(b, r.Sum)
	b = binary.AppendUvarint(b, uint64(r.Size))
	b = binary.AppendUvarint(b, uint64(r.LabelSize))
	b = binary.AppendUvarint(b, uint64(len(r.holders)))
	for _, id := range r.holders {
		b = codec.AppendBytes(b, id)
	}
	return recordFormat.Wrap(nil, b)
}

func decodeRecord(e coord.Entry) (record, error) {
	body, err := recordFormat.Unwrap(e.Value)
	if err != nil {
		return record{}, err
	}
	r := codec.NewReader(body)
	rec := record{Object: Object{ID: r.Uint64(), Sum: r.Uint64(), Size: int64(r.Uvarint()), LabelSize: int64(r.Uvarint())}, rev: e.Rev}
	if !rec.valid() {
		r.Fail("file size out of range")
	}
	rec.holders = make([]string, r.Count())
	for i := range rec.holders {
		rec.holders[i] = r.Text()
	}
	return rec, r.Err()
}

// Ticket is the right to name a staged file. It lasts until its slot, a key in etcd,
// is rewritten. A copy that has no name by then never will, and can be deleted
// whatever the clocks say and however long its stager was paused.
type Ticket struct {
	Slot int
	Rev  int64
}

func (t Ticket) key() string      { return ticketPrefix + strconv.Itoa(t.Slot) }
func (t Ticket) cond() coord.Cond { return coord.Unchanged(t.key(), t.Rev) }

// tickets holds the revision of each slot. The slots are rewritten in turn.
type tickets [3]int64

func (ts tickets) oldest() Ticket {
	slot := 0
	for i, rev := range ts {
		if rev < ts[slot] {
			slot = i
		}
	}
	return Ticket{slot, ts[slot]}
}

func (ts tickets) newest() Ticket {
	slot := (ts.oldest().Slot + len(ts) - 1) % len(ts)
	return Ticket{slot, ts[slot]}
}

func (ts tickets) expired(t Ticket) bool { return ts[uint(t.Slot)%uint(len(ts))] > t.Rev }
