# E5: a replaced token worked again, and an emptied file withdrew nothing

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After a node joined its group again with its token file missing, the replaced token got 200 and the present one 401. Emptying the file left all tokens valid.

**Cause.** Each join made a new guard, which began with the tokens from the start of the process. Any failure to parse the file kept the last tokens.

**Fix.** The file is followed once for the process. A file that is empty or malformed for two reads in a row ends every token that is no longer in it.

**Cost.** One small read a second, off the path of requests.

**Considered, or wrong at first.** Acting on the first empty read would refuse senders while an editor rewrites the file, and they drop what gets 401.

**Tests.** `TestTokensFollowTheirFile` in `internal/node`, which needs the new function; the case `operator/token_comes_back`, which fails on 2416ff7.
