# X1620: a credential was stored if a carriage return followed its name

**Status:** fixed. No release had it.

**Found by** a model-run tester of a span's path, in [the sieve](../from-bytes-to-records.md) that came before the search for credentials.

**How it showed.** On processors with AVX-512, in texts of 64 bytes or more, `- name: DB_PASSWORD\r\n  value: X` was stored, and came back in a recall and an export.

**Cause.** The sieve gave each byte the class of its lower case, which for a carriage return is `-`. So the word did not seem to end. Its test had no control characters.

**Fix.** Only a word's characters have a class. On 5.5 million texts the sieve and the plain search had differed 12,852 times, and now agree.

**Tests.** The sieve's test in `internal/span/redact/spare_test.go` now ends a name with each of the 256 bytes.
