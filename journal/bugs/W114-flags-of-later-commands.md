# W114: a later command in a line can lose an argument

**Status:** open.

**Found by** an independent test of recent fixes, run by a model.

**How it shows.** `curl -s x | sort -u a:b` becomes `curl -s x | sort -u a:REDACTED`. Release c298602d keeps it.

**Cause.** A program's flags hold to the end of the text. To end them at `|` or `;` needs the shell's quoting, or `mysql -e "a; b" -pSECRET` would keep its password. That was not tried.

**Tests.** `TestALaterCommandKeepsItsArguments` in `internal/span/redact`.
