package stitch

import "tracefold/internal/base/codec"

// Stamp is when one end of a cut edge started by its own host's clock, in Ticks
// on a dial that goes round in 4.3 s. The two ends' stamps show whether their
// clocks disagree by more than a call takes, which neither model can know alone.
type Stamp uint8

const (
	// Tick is a Stamp's unit in nanoseconds, about 134 ms.
	Tick     = 1 << tickBits
	tickBits = 27
	// Dial is the number of different stamps.
	Dial      = 1 << stampBits
	stampBits = 5
)

// StampOf returns the stamp of a time in Unix nanoseconds.
func StampOf(start int64) Stamp { return Stamp(start>>tickBits) % Dial }

// ReadStamp reads a stamp that was appended as a byte.
func ReadStamp(r *codec.Reader) Stamp { return Stamp(r.Byte()) % Dial }

// Since returns the ticks from another stamp forwards to s.
func (s Stamp) Since(other Stamp) Stamp { return (s - other) % Dial }
