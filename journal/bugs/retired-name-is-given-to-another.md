# A retired member's name was given to another

An independent tester, a model, dropped a retired member's record, and approved a stranger under its name from a new machine.

The guards compared only records that were still held.

A machine that knows no key for a name now refuses it if the log shows its record dropped, unless given `--replace-key`. Keeping the key in the registry would not have covered earlier drops. `member join` still takes the name.

`TestAPeerThatAnotherAdminDroppedIsNotForgotten` in `internal/ops/cli` fails without the fix.
