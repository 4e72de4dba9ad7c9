# A guard on formats

**Problem.** A rolling upgrade is safe only if every change of a format waits for the group version. There are 55 `codec.Format`s, nearly 300 types that become JSON, and hashes that nodes must agree on. Nobody will remember them all, and two lines of work once raised the same three versions independently.

## Options

| Option | Verdict |
|---|---|
| A list of formats kept by hand, with golden bytes for each | It misses what nobody lists, which is the failure to guard against. Most encoders are private, so it would also need a test in each of some 30 packages |
| A digest of the source of every function that an encoder can reach | It misses nothing, but the model's encoders reach most of the model. Every refactoring would fail it, and people would learn to wave it through |
| Record the traffic of a simulated cluster | Times, ids and the order of maps differ in each run, and it sees only what that run happens to send |
| Find the formats with `go/types`, keep only the calls that write or hash, and add golden digests for the main path | Chosen. It takes about 6 s |

## What went wrong on the way

- Offers, plans, slots' bodies and sums differ from run to run, because they follow the order of maps. So they have no sample. The nine samples that are left were equal in 103 runs with 1 to 32 threads, three of them with the CPU's optional instructions turned off.
- A frame's encoder draws its dictionary at random, so the frames are stored and the samples begin after it.
- The first rule for a raised version was that a function must keep all its old calls. The worked example moves one into a new function, so the rule became that a changed function must look at a version.

## Mutations

Each was made on a copy whose version 1 was released.

| Change | The guard names |
|---|---|
| `TFDL` goes to version 2, even with `-record` | That format |
| A new `codec.Format` | That format |
| A JSON tag of a shard's request, a new field of a member in etcd, and a route's name | Two messages and a key |
| Files are placed by a member's name instead of its id | That hash |
| One word of a fingerprint block becomes big-endian | That writer |
| Services go to ranges by other bits of their hash | The samples of chunks and models |
| A constant of the entropy coder | The samples of models |
| A type, a function and a variable are renamed | Nothing |
| `test/testdata/next-release.patch` | Nothing, and `-record` takes it |
| The same, with new slices written at version 1, a `Since` left out, and that big-endian word | The sample of slices, the format and the writer |
