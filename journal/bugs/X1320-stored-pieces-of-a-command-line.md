# X1320: a password still showed if a semicolon had cut its command line into frames

**Status:** fixed. It is what the fix of [X1022](X1022-credentials-in-frames.md) left.

**Found by** a model-run tester of that fix.

**How it showed.** 0ab53f81 had stored py-spy's folded text of `sh -c "cd /app; python app.py --password correcthorse"`. After the upgrade, the frame after the semicolon still had the password. So did a new thread's name with `;password=…` in it.

**Cause.** Only intake joined a command line's pieces, and only at the root of a stack. Any other piece was read as a function's name, which loses a value only if it looks like a key.

**Fix.** A frame that looks like a piece of text is read as ordinary text: it begins with a space or a setting, ends with a quote, or has a long flag.

**Tests.** `TestAPieceOfAFrameLosesItsCredential` in `internal/model/stacks`.
