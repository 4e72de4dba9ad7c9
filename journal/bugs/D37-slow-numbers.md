# D37: numbers with exponents made a small JSON request take minutes

**Status:** fixed.

**Found by** an independent test of the ways in, run by a model.

**How it showed.** 152 kB of gzip, full of `1e599999999`, took 25 s of CPU. Scaled to 64 MiB, `1e99` as an integer took 43 s, and `1.8e308` as a double 154 s.

**Cause.** Integers with a fraction or an exponent went through big floats. Doubles at the ends of their range take the standard library's slow path.

**Fix.** An integer's digits are shifted as text. A number with an exponent past 99 is read once in a request, which may have 50,000 different ones.

**Cost.** That limit. On a busy machine the same inputs now take up to 10 s for 64 MiB, about as other values of the wrong type do. An integer with a binary exponent, such as `"1p3"`, is no longer a number.

**Wrong at first.** Refusing only integers' long exponents left the short ones and the doubles, which were slower.

**Tests.** `number_test.go` in `internal/span/otlpfile`.
