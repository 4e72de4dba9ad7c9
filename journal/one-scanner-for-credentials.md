# One scanner for credentials

Ten searches each had their own idea of a name, a separator and a value's end, and all read undecoded text ([X1](bugs/X1-credentials-in-listed-forms.md), [W1](bugs/W1-blanking-merges-operations.md)).
One scanner now reads a text from left to right, and keeps track of open quotes, brackets and the command that it is in.

## Decoding

A decoded copy would need memory for each layer, and a map back to the text that was sent. So each character is decoded where it is read, and knows how often it was escaped.
That number also says where a value ends: `%26` ends one that follows `%3D`, and is a part of one that follows `=`. No encoder escapes letters, so words need no decoding.

**A wrong guess.** The first version took every quote to open or close one. A comparison with the old rules on altered texts showed that an apostrophe in a message then hid a credential after it.
A quote's neighbours now say which it does (`TestAStrayQuoteOrWordHidesNoCredential`). [X11](bugs/X11-punctuation-ends-a-credential.md) has what else that comparison showed.

## What is kept of the old rules

Release c298602d hashed spans without ids, and profiles' labels, after blanking them. Its rules therefore define fingerprints that it stored, and they stay in `span/redact/former`, only to work those out ([L15](bugs/L15-resend-across-upgrade.md)).
Blanking by the new rules would give the same hash only where both agree, which leaves out every text of W1.

## Cost

These are the parser's nanoseconds for a span, in three alternating runs of `BenchmarkPath` (CPU time) and `BenchmarkCredentials` (wall time). The machine had three times as much work as cores.

| Workload | Before | After |
|---|---|---|
| Reference | 401; 362; 377 | 573; 623; 518 |
| The capture of the astronomy shop | 464; 603; 530 | 586; 600; 392 |
| Fat, with 3 KB of new JSON in each span | 3,904; 3,480; 3,638 | 17,548; 16,289; 16,637 |
| Reference, wall time | 1,913; 382; 462 | 920; 628; 695 |
| The same, with a credential in each request | 4,993; 868; 1,011 | 1,406; 1,126; 882 |
| The same, with one in each span | 2,285; 1,505; 1,448 | 1,854; 1,580; 1,652 |

A text that has no known word, no start of a token and no `@` is spared the scanner. Without that test, a payload of ordinary words took 5 ns a byte, against about 1 before.
The fat workload's payloads do have known words, and are scanned whole. The worst of 32 texts that repeat one mark for a megabyte is read at 4.6 MB/s, and was at 7.6. The first version read one at 0.7 MB/s, as it decoded every byte that it looked ahead at.

A profile of the fat workload later showed two wastes. The first test compared all prefixes of tokens wherever a known word's ending occurred, and a character had five fields, so the compiler copied it through memory.
In single runs side by side on the busy machine, removing the first gave 16,651 ns for 24,589, and removing both 15,895 for 20,585. So the second's gain is within the noise. The rest is the scan itself.

[A later change](what-an-edge-still-costs.md#the-fat-variant) spares those payloads the scanner.
