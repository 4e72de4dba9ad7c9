# W114: a later command in a line can lose an argument

**Status:** fixed.

**Found by** an independent test of recent fixes, run by a model.

**How it shows.** `curl -s x | sort -u a:b` becomes `curl -s x | sort -u a:REDACTED`. Release c298602d keeps it.

**Cause.** A program's flags held to the end of the text.

**Fix.** They end where a shell's separator, in the same quotes as the program's name, is followed by one of about 40 well-known commands.

**Wrong at first.** A pipe within `$(...)`, a continued line and SQL's `install` also ended the flags, so passwords leaked. An independent test of the fix, run by a model, found that.

**What was not done.** Ending them at every separator would leak. Senders join a process's arguments without their quotes, as in `mysql -e select 1; select 2 -pSECRET`, and that cannot be told from two commands. So an unknown command still loses the argument of such a flag, and the manual says so.

**Tests.** `TestALaterCommandKeepsItsArguments` in `internal/span/redact` failed before.
