package model

import "unsafe"

// Bytes estimates the memory that a Merger keeps between Offer and Encode, without its Parts.
func (m *Merger) Bytes() int64 {
	// What is encoded is kept for each service and for the slot, and at several levels.
	const perRow, perEncoded = 200, 4
	encoded := len(m.offer) + len(m.encoded.Words)
	for _, block := range m.encoded.Blocks {
		encoded += len(block)
	}
	if m.finest != nil {
		encoded += len(m.finest.encoded.Report)
	}
	offered := 0 // which is kept only once
	for _, part := range m.Offered() {
		offered += len(part)
	}
	for _, s := range m.order {
		for _, rows := range s.stored {
			if rows != nil {
				encoded += rows.Bytes() + rows.Rows*perRow/perEncoded
			}
		}
	}
	return int64(len(m.offers)*int(unsafe.Sizeof(offer{}))+len(m.refs)*perRow+len(m.services)*nameCost+encoded*perEncoded+offered) + m.stacks.Bytes() + m.flat.Bytes()
}
