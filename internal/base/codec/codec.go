// Package codec holds what every binary format shares: a versioned, checksummed
// wrapper, and a reader of varints and strings that keeps its first error.
// Writers use encoding/binary's Append functions.
package codec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tracefold/internal/base/crc"
	"tracefold/internal/base/version"
)

// ErrCorrupt marks every error that comes from damaged bytes.
var ErrCorrupt = errors.New("corrupt data")

// ErrVersion marks bytes of a format version that this build does not know.
var ErrVersion = errors.New("unknown format version")

// Checksum is the CRC-32C of some bytes, one part after another.
func Checksum(parts ...[]byte) (sum uint32) {
	for _, b := range parts {
		sum = ExtendChecksum(sum, b)
	}
	return sum
}

// ExtendChecksum returns the Checksum of the bytes that have that sum, followed by b.
func ExtendChecksum(sum uint32, b []byte) uint32 { return crc.Castagnoli.Update(sum, b) }

// Format names one format, and the versions of it that this build reads.
type Format struct {
	Name    string // for messages
	Magic   string // 4 bytes
	Version byte   // the newest
	Oldest  byte   // the first that is still read; 0 stands for Version
	// Since is the group version from which Version is written. An older group gets the version before it.
	Since version.Number
}

// At returns the format as a group of version n writes it.
func (f Format) At(n version.Number) Format {
	if n < f.Since {
		return f.As(f.Version - 1)
	}
	return f.As(f.Version)
}

// Now is At for this node's group. The group's version may rise while a body is being encoded. So a writer
// whose body depends on the version calls Now once, looks at the Version of the result, and wraps with that result.
func (f Format) Now() Format { return f.At(version.Group()) }

// As returns a format that writes version v in any group, as is needed to rewrite bytes that already have it.
func (f Format) As(v byte) Format {
	f.Version, f.Since = v, 0
	return f
}

// Overhead is how many bytes Wrap adds.
const Overhead = 9

// Wrap appends the magic, the version that Now gives, the parts of a body and a checksum of those to dst.
func (f Format) Wrap(dst []byte, body ...[]byte) []byte {
	start := len(dst)
	dst = append(append(dst, f.Magic...), f.Now().Version)
	for _, part := range body {
		dst = append(dst, part...)
	}
	return binary.LittleEndian.AppendUint32(dst, Checksum(dst[start:]))
}

// Join is Wrap for a body in parts, which it copies once, to new memory.
func (f Format) Join(body ...[]byte) []byte {
	var sum [4]byte
	b := bytes.Join(slices.Concat([][]byte{[]byte(f.Magic), {f.Now().Version}}, body, [][]byte{sum[:]}), nil)
	return binary.LittleEndian.AppendUint32(b[:len(b)-len(sum)], Checksum(b[:len(b)-len(sum)]))
}

// Unwrap checks what Wrap made and returns the body, which aliases b.
func (f Format) Unwrap(b []byte) ([]byte, error) {
	if len(b) < Overhead || string(b[:4]) != f.Magic {
		return nil, fmt.Errorf("%w: not a tracefold %s", ErrCorrupt, f.Name)
	}
	end := len(b) - 4
	if Checksum(b[:end]) != binary.LittleEndian.Uint32(b[end:]) {
		return nil, fmt.Errorf("%w: the %s's checksum does not match", ErrCorrupt, f.Name)
	}
	if v := VersionOf(b); v > f.Version || v < cmp.Or(f.Oldest, f.Version) {
		return nil, fmt.Errorf("%w: the %s has version %d and this build reads version %d", ErrVersion, f.Name, b[4], f.Version)
	}
	return b[5:end], nil
}

// VersionOf returns the version of bytes that Unwrap accepts.
func VersionOf(wrapped []byte) byte { return wrapped[4] }

// AppendBytes appends b's length as a varint, then b.
func AppendBytes[T string | []byte](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}
