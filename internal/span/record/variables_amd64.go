//go:build !purego

package record

import "tracefold/internal/span"

// read is readGo in half the instructions, as the compiler runs out of registers there.
func (v *variableReader) read(in *variablesRoom, place int, out *[choicesAtOnce]span.Variable, known *usual) (used int) {
	return readVariables(v, in, place, out, known)
}

//go:noescape
func readVariables(v *variableReader, in *variablesRoom, place int, out *[choicesAtOnce]span.Variable, known *usual) (used int)
