# N11: a search of real spans missed some numbers

**Status:** fixed. No release had it.

**Found by** a model's [check from outside](../independent-check.md): the text `1e21` did not find the double 1e21.

**Cause.** We first took it for a wrong term in the index, but the index was right. A text stood for one integer or else one double, and only if it had plain digits. That failed in four ways:

| Search | What happened |
|---|---|
| `1e21`, `1.0E-7`, `.5`, `Infinity` | It was only a string |
| `1234567890123456800`, which is how the double 1234567890123456768 is printed | It was read as an integer, so neither its term nor its value was the double's |
| `9007199254740993.0`, or `-9223372036854775809` | It was rounded to a double, and found the integer next to it |
| A dimension with the value `NaN` or `+Inf` | The index was asked for a string. A NaN also had a term for each pattern of its bits |

**Fix.** A number's text is now kept both exactly and as the nearest double. Integers are compared with the first and doubles with the second, and the index is asked for both terms. Every NaN has one term, and equals `NaN`.
A text with a leading zero, such as `007` or `0e1234`, is still only a string, or a search for such an id would find every 7 or 0. `12e3` now finds 12000 as well as the string.

**Tests.** `TestANumberIsFoundHoweverItIsWritten` and `TestEveryNumberIsFoundByItsOwnText`, in `internal/span/search`.
