# X30: twenty more spellings of listed credentials reached the center

**Status:** fixed. It is what the fix of [X1](X1-credentials-in-listed-forms.md) had missed.

**Found by** a second independent test of senders and clients, run by a model.

**How it showed.** Exports and real traces had secrets from maps as Node, Java and Go print them, from YAML's lists and blocks, from nested XML, from `INSERT` and `IN`, and from commands such as `curl -su`. Release c298602d leaks all twenty too.

**Cause.** The scanner read a structure only if its first item was in quotes, and YAML only within one line. A flag had to stand alone, and any word such as `login` replaced the program whose flags it knew.

**Fix.** A printed map, a block or an element under a credential's name goes whole. A value in an `INSERT` is known by its column. A line keeps the flags of its first program beside those of its latest, which replaced the special case for programs' names in URLs.

**Cost.** Such a structure loses its keys and numbers too. An element of XML with children is read for 1,024 bytes ([X31](X31-credentials-in-pairs.md)).

**What failed.** Indentation was first counted from the start of the text, so YAML within a URL or XML kept its secret. The generated encodings showed that.

**Tests.** `TestNoCredentialSurvivesInAnyNameSyntaxOrEncoding` in `internal/span/redact` has the new forms, and failed on them before.
