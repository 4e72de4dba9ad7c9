package testenv

import "tracefold/internal/base/codec"

// ShiftVersion returns a wrapped value as a build would write it whose format is by versions later.
func ShiftVersion(wrapped []byte, by int) []byte {
	later := codec.Format{Magic: string(wrapped[:4]), Version: byte(int(wrapped[4]) + by)}
	return later.Wrap(nil, wrapped[5:len(wrapped)-4])
}
