package model

// Diff returns what Patch needs to rebuild file from base, which may be nil.
func Diff(_, file []byte) []byte { return file }

// Patch returns the file that Diff was given.
func Patch(_, diff []byte) ([]byte, error) { return diff, nil }
