package sums

import (
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/redact"
)

// blank returns some of the file's rows without any credentials that an earlier release left in their names and dimensions.
func (x *Index) blank(t Table, rows []byte) ([]byte, error) {
	if !x.unblanked || t != Operations && t != Rows && t != Suspects {
		return rows, nil
	}
	out := make([]byte, 0, len(rows))
	err := x.Scan(rows, new(Row), everyWindow, func(r *Row) {
		if t != Suspects {
			out = x.appendRow(out, r, r.Key().blanked())
		} else if key, value := SuspectOf(string(r.Name)); redact.Stored(key, value) == value {
			out = x.appendRow(out, r, r.Key())
		}
	})
	return out, err
}

func (k Key) blanked() Key {
	var dimensions []byte
	for key, value := range k.Dimensions.All() {
		dimensions = appendDimension(dimensions, key, redact.Stored(key, value))
	}
	k.Name, k.Dimensions = redact.Name.Redact(k.Name), Dimensions(dimensions)
	return k
}

// A service's name is a key for joins and blocks of history, so those keep it as it was stored, and only queries blank it.
// Both ends of a call are in the index, which therefore tells whether any row needs that.

func hasCredential(service string) bool { return redact.Name.Redact(service) != service }

func (x *Index) findCredentials() {
	for i := range x.Len() {
		if hasCredential(x.Service(i)) {
			x.renamed = append(x.renamed, i)
		}
	}
}

// Renames reports whether any service is shown under another name than it was stored with.
func (x *Index) Renames() bool { return len(x.renamed) > 0 }

// Shown is Service without any credential. Several services may have the same result.
func (x *Index) Shown(i int) string {
	if _, ok := slices.BinarySearch(x.renamed, i); ok {
		return redact.Name.Redact(x.Service(i))
	}
	return x.Service(i)
}

// HasShown is Has for a name that Shown returns.
func (x *Index) HasShown(service string) bool {
	return x.Has(service) || redact.HasBlank(service) && slices.ContainsFunc(x.renamed, func(i int) bool { return x.Shown(i) == service && x.Has(x.Service(i)) })
}

// Renamed returns a block without credentials in the names of its service, and of the other ends of its calls.
func (x *Index) Renamed(t Table, b Block) (Block, error) {
	shown := Block{Service: redact.Name.Redact(b.Service)}
	if t != Calls && t != Callers && t != Deployments {
		return Block{shown.Service, b.Rows}, nil
	}
	err := x.Scan(b.Rows, new(Row), everyWindow, func(r *Row) { shown.Rows = x.appendRow(shown.Rows, r, r.Key().blanked()) })
	return shown, err
}

// appendRow appends one of the file's rows under another key, as its version has it.
func (x *Index) appendRow(dst []byte, r *Row, k Key) []byte {
	if x.old { // which has neither marks nor dimensions
		dst = append(codec.AppendBytes(binary.AppendVarint(dst, r.Window.Sub(x.base).Milliseconds()), k.Name), byte(k.Kind), byte(k.Status))
	} else {
		dst = appendKey(dst, r.Window.Sub(x.base), k)
	}
	return codec.AppendBytes(dst, r.block[r.encoded:r.end])
}
