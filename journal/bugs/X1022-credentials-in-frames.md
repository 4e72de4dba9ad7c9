# X1022: passwords in a command line reached the center in py-spy's frames

**Status:** fixed.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How it showed.** With `--subprocesses`, py-spy starts each stack with `process 2178:"python3 app.py --password …"`. The password showed in `profile` and in Grafana's flame graph, to viewers too.

**Cause.** Frames were taken for names of code, and never screened. Threads' names, scripts' URLs and mapped files had the same gap.

**Fix.** Intake blanks each function's name and file before it shortens or stores them. A command line is read as ordinary text, and anything else as a name, which loses only what is surely a credential.
In folded text a semicolon cuts a command line into frames, so the frames of processes are read together first. Names are blanked again as they are merged and shown, for what earlier releases stored.

**The hard part was the resend.** A profile's fingerprint covers its names, and a request's digest covers its stored body. So blanking alone would have counted a profile twice if its two tries straddled the upgrade.
A profile that lost anything is therefore read a second time, as it was sent. Its record keeps the sum that the fingerprint needs, as a record with only totals already did, and the digest covers the unblanked body, which is not stored.

**Considered.** To blank only where names are merged would have been one line, but the passwords would have stayed in the edges' segments. To skip names without a space, a colon, `=` or `@` would have been cheaper, but would have kept a bare token.

**What it costs.** In `BenchmarkProfile`, on one core of a busy machine, the steadiest pair of runs went from 876 to 984 µs for the public Go profiles, and from 760 to 902 µs for the Java ones. No name in the public profiles is changed.
A profile with a credential is read twice.

**Tests.** `TestNoFrameKeepsACredential` and `TestAStoredFrameShowsWithoutItsCredential` in `internal/model/stacks`. `TestFramesWithCredentialsKeepTheirStoredFingerprint` and `TestAProfileWithACredentialInAFrameHasTheDigestThat0ab53f81Stored` hold figures that 0ab53f81 gave.
`TestTheNamesOfCodeAreNotTakenForCredentials` guards the other side. The script is `intake/py_spy_command_line_kept`.
