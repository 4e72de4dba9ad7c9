# W1058: a `complete` search denies two kinds of array

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** `attr=KEY` and `!= nil` miss an empty array, since `exists` asks for a scalar. `[0.5, 1.0]` misses that array, since `isWhole` in `span/search/equal.go` compares numbers as text.

**Tests.** `queries/search_denies_some_arrays` is expected to fail.
