//go:build !amd64 || purego

package record

import "tracefold/internal/span"

func (v *variableReader) read(in *variablesRoom, place int, out *[choicesAtOnce]span.Variable, known *usual) (used int) {
	return v.readGo(in, place, out, known)
}
