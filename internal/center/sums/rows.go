package sums

import "tracefold/internal/span"

// RowDimensions returns the Dimensions that a row's spans have in the table Rows.
func RowDimensions(row *span.Row) Dimensions { return dimensionsOf(row) }

// IsRefused reports whether a row's requests were turned away. See Refused.
func IsRefused(row *span.Row) bool { return refused(row) }
