package config

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// Bytes is a size, written as 1048576, 500MB or 2GiB.
type Bytes int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	share := n == 0 && strings.ContainsAny(string(text), "123456789") // such as 0.8, which would pass for the default
	if err != nil || share || n > math.MaxInt64 || strings.Contains(string(text), ",") {
		return fmt.Errorf("%q is not a size: write it like 1048576, 1.5GB or 2GiB", text)
	}
	*b = Bytes(n)
	return nil
}

// Rate is bits a second, written as 20mbit, 500kbit or 20Mbit/s.
type Rate int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) error {
	s := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(string(text))), "/s")
	s, ok := strings.CutSuffix(s, "bit")
	var n Bytes // the same prefixes
	if !ok || n.UnmarshalText([]byte(s)) != nil || n <= 0 {
		return fmt.Errorf("%q is not a rate: write it like 20mbit or 500kbit", text)
	}
	*r = Rate(n)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (r Rate) MarshalText() ([]byte, error) {
	if r%1e6 == 0 {
		return fmt.Appendf(nil, "%dmbit", r/1e6), nil
	}
	return fmt.Appendf(nil, "%dbit", r), nil
}
