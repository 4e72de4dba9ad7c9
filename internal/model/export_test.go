package model

import (
	"encoding/binary"

	"tracefold/internal/codec"
)

// Reseal gives a file's header and index valid checksums, so that damage to the index reaches its decoder.
func Reseal(file []byte) {
	size := min(int(binary.LittleEndian.Uint32(file[5:])), len(file)-headerBytes)
	header := binary.LittleEndian.AppendUint32(nil, uint32(size))
	copy(file, fileFormat.Wrap(nil, binary.LittleEndian.AppendUint32(header, codec.Checksum(file[headerBytes:][:size]))))
}
