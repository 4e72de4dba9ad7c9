# X61: a word of SQL turned off the blanking of later credentials, and some listed forms were missed

**Status:** fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** After `where` or `UPDATE` anywhere in a text, even in JSON or a sentence, a `value` beside its `name` and `Password = x` reached the center.
So did a value with a field between it and its name, or under a name that is a path, or in a list, a printed struct or XML. So did the values of a lower-case `insert`, `docker login -px`, an argument after a line's continuation, and a value of YAML before a comment.

**Cause.** One flag said that a text is SQL, for good. It made the scanner look for more, and also pass over what may be columns. The pairs were known only in a few spellings.

**Fix.** A hint of SQL still makes it look for more. It passes over something only within a statement: the word must go on as SQL does, and that ends with the quotes and brackets around it (`redact/sql.go`). A part of a connection string is never a column.
One function finds a value beside its name in all those spellings. A value before its name is noted as it is read, so it is found through any escapes.

**Wrong at first.** A comparison with the former code on 400,000 mixed texts showed two new leaks: a pair within another value, and all that followed a lower-case `insert`. It now shows none.

An independent test of the fix, run by a model, then found a third: `insert into` in a sentence hid the pairs of headers after it. Only a table and its list of columns now count as an insert.
It also found harmless texts blanked, as any field passed for the `name`. The new spellings now need a key that ends in `name` or `key`.
We left two of its texts as they are blanked: `npm login && tsc -pretty`, since a password of lower-case letters looks the same, and `- token: ok`, since that line was always blanked without its dash.

**Limit.** The fields between a name and its value must fit in 96 characters, which keeps the time linear.

**Tests.** Those of `internal/span/redact/beside_test.go` failed before.
