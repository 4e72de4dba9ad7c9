# W214: names that a runtime generates in each process split one function into many

**Status:** fixed, for the runtimes that `internal/model/stacks/generated.go` lists.

**Found by** a model's reading of what users of other systems reported.

**How it showed.** `Pool$$Lambda$lambda$submit$3$1900000000.0x…` was another function in each of five processes, with 12% each in place of 60%.
The public Kafka profiles in our own tests had such a name, with 3.3% of their time. The test did not notice, as it named the true functions by the same rules.

**Cause.** Six patterns were known, all of the JVM.

**Fix.** There are about 30 more, for the JVM's frameworks, .NET, Ruby, Python, Perl, Julia and perf. Most are from memory of those runtimes, which were not run.

| Where to apply them | Outcome |
|---|---|
| With the first six | Names go into a profile's fingerprint, so a resend across the upgrade would count twice |
| Only in answers | Mends stored profiles. But an edge forgets functions with under 0.095% of the time, so a function that 100 pods each name differently would be lost first |
| **In an edge's merge, after the fingerprint, and in answers too** | Chosen. A profile's record and its fingerprint are what they were |

**What cannot be known.** A number in a name may be the program's own, as in `sha256_block` or Clojure's `fn__1234`. No rule about digits alone can tell, so a runtime that is not listed still splits its functions.

**Cost.** Sealing one of the public Java profiles took 362 µs against 273 µs, in one run each on a busy machine on which unchanged steps differed by up to 20%.

**Tests.** `TestAGeneratedNameIsOneFunction` in `internal/model/stacks` fails on 1672ed94. `TestFunctionsThatDifferInANumberStayApart` guards the other direction, and `TestGeneratedNamesKeepTheirStoredFingerprint` has the fingerprints that 1672ed94 gives.
